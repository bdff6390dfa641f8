//! What a member does with what the organisation sends: a card once, and notices now and then.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use muster_node::{
    Card, Clearance, DeviceId, Entry, Held, Home, HomeError, Kept, Name, Notice, Notices, Out,
    PaperError, Store, read_setting,
};
use muster_session::failure::{Failure, Reason};
use muster_session::org::news::{Cardholder, Disowned, OrgReport};
use muster_session::report::Unsent;
use muster_session::session::ControlRequest;

use super::files;
use super::office::Office;
use crate::output::Printer;
use crate::process::NAME;
use crate::settings::Handsets;
use crate::settings::Loss;

/// How many notices one request takes to a running peer, whose audio waits while it checks them.
const AT_ONCE: usize = 32;
/// How long another command may keep the home.
const PATIENCE: Duration = Duration::from_secs(10);

pub fn init(
    path: &Path,
    words: &[String],
    replace: bool,
    discard: bool,
) -> Result<OrgReport, Failure> {
    let text = files::read_words(words, Reason::BadCard)?;
    crate::destination::conceal(words);
    let card = check_card(path, &text)?;
    let held = Home::peek_card(path).map(|held| held.map(|it| it.credential().name.clone()));
    if held.is_ok_and(|name| name.as_ref() != Some(&card.credential().name))
        && Handsets::are_in(path)
    {
        return Err(Reason::NotPossible.because(
            "this laptop has handsets, which bear its present name: remove them on the page first",
        ));
    }
    if !discard {
        spare_notes(path, &card)?;
    }
    take_card(path, &card, replace).map(|()| OrgReport::Initialised(Cardholder::of(&card)))
}

/// Refuses a card that would cut off an alert or a roll call that stands, or notes or orders that nobody else has.
fn spare_notes(path: &Path, card: &Card) -> Result<(), Failure> {
    let home = Home::open(path);
    let me = match &home {
        Ok(home) => Some(home.identity().device()),
        Err(HomeError::DamagedCard(_) | HomeError::DamagedIdentity(_)) => last_writer(path, card)?,
        Err(_) => None,
    };
    let Some(me) = me else { return Ok(()) };
    let mut store = Store::new(match &home {
        Ok(home) => home.calls()?,
        Err(_) => Home::calls_of(path)?,
    });
    let (board, records) = (store.peek_notes(me), store.load()?);
    let old = home.as_ref().ok().and_then(Home::card).map_or(&[][..], Card::channels);
    let is_lost = |held: &&Held| {
        let call_id = held.note.call_id;
        let mut given_up = old.iter().filter(|it| !card.channels().contains(it));
        me != card.credential().device
            || given_up.any(|channel| {
                let mut saved = records.iter().filter(|it| it.branch_id.call_id() == call_id);
                saved.any(|it| it.channel().is_some_and(|(_, it)| it == *channel))
                    || board
                        .title(call_id)
                        .is_some_and(|(_, title)| title == channel.name().as_str())
            })
    };
    let standing = board.all().filter(is_lost).filter(|it| it.stands() && it.note.author == me);
    let unsent = Unsent::of(board.unsent().filter(is_lost));
    let keeps_orders = me == card.credential().device;
    let loss = Loss {
        has_alert: standing.clone().any(Held::is_standing_alert),
        has_roll_call: !standing.clone().all(Held::is_standing_alert),
        unsent: if keeps_orders { unsent } else { unsent.and_orders(&store.peek_orders(me), me) },
    };
    loss.words().map_or(Ok(()), |words| {
        Err(Reason::NotPossible.because(format!(
            "that card would cut off this device's notes. {words} First start Muster in reach of the \
             others and end any alert or roll call, or add --discard-notes"
        )))
    })
}

/// Whose a damaged home's notes are: the device that last wrote one under the name that it last used.
fn last_writer(home: &Path, card: &Card) -> Result<Option<DeviceId>, Failure> {
    let board = Store::new(Home::calls_of(home)?).peek_notes(card.credential().device);
    let name = last_name(home);
    Ok(board.all().rfind(|it| Some(&it.note.name) == name.as_ref()).map(|it| it.note.author))
}

fn last_name(home: &Path) -> Option<Name> {
    read_setting(home, NAME).ok()??.parse().ok()
}

/// The card in `text`, unless the home at `path` knows it to be out.
pub fn check_card(path: &Path, text: &str) -> Result<Card, Failure> {
    let mut card: Card = text.parse().map_err(bad_card)?;
    // A QR code has only a part of a card with rights.
    if let Ok(Some(held)) = Home::peek_card(path) {
        card = card.completed_by(&held);
    }
    out(path, &card)?.map_or(Ok(card), |why| Err(why.into()))
}

/// Why the home's own card is out, if it has been told. It fails, as a peer would, if what says so cannot be read.
pub fn own_out(path: &Path) -> Result<Option<Out>, Failure> {
    Home::peek_card(path)?.map_or(Ok(None), |card| out(path, &card))
}

/// By all that the home holds, as a device and as an office.
fn out(path: &Path, card: &Card) -> Result<Option<Out>, Failure> {
    let mut notices = held(path, card)?;
    let office = Office::peek(path);
    let issued = office.as_ref().and_then(|it| it.notices().get(&card.credential().device));
    issued.into_iter().for_each(|notice| _ = notices.insert(notice.clone()));
    let is_erased =
        |it: &Card| it.credential().device == card.credential().device && it.is_erased();
    let erased = Home::peek_card(path).ok().flatten().filter(is_erased);
    let plan = Home::peek_plan(path, card.organisation())?;
    Ok(plan.read(&notices).holder_out(erased.as_ref().unwrap_or(card)))
}

/// Makes a home nobody's.
pub fn end_shift(path: &Path) -> Result<(), Failure> {
    Ok(Home::open(path)?.disown().map_err(|error| HomeError::Io(path.to_owned(), error))?)
}

pub fn take_card(path: &Path, card: &Card, replace: bool) -> Result<(), Failure> {
    let clearance = match Home::open(path) {
        Ok(home) if home.identity().device() != card.credential().device => {
            make_way(path, home.card(), card, replace)?
        }
        // A record that cannot be read refuses the card now, and not half way.
        Ok(home) => Store::new(home.calls()?).load().map(|_| Clearance::Channels)?,
        Err(HomeError::DamagedCard(_)) => mend(path, card, replace)?,
        Err(HomeError::DamagedIdentity(_)) => make_way(path, None, card, replace)?,
        Err(error @ HomeError::InUse(_)) => {
            return Err(Reason::HomeInUse.because(format!("{error}: stop that one first")));
        }
        Err(error) => return Err(error.into()),
    };
    // A peer cannot start without it, and the disk may be full by then.
    muster_node::Folder::open(path.join(muster_host::control::FOLDER))?;
    Home::hand_over(path, card, clearance)?;
    Ok(())
}

/// The home becomes another device, and its saved calls are of no use to that. A person's own
/// replacement card needs no leave, and nor does a home with nothing to lose.
fn make_way(
    home: &Path,
    old: Option<&Card>,
    card: &Card,
    replace: bool,
) -> Result<Clearance, Failure> {
    let calls = Store::new(Home::calls_of(home)?).load()?;
    let (held, new) = (old.map(Card::credential), card.credential());
    // A callsign may have passed to somebody else.
    let holder = |it: &Entry| (it.organisation, it.callsign.folded(), it.name.folded());
    let same_holder = held.filter(|held| holder(held) == holder(new));
    let loss = match (held, same_holder) {
        (_, Some(held)) if held.issue <= new.issue => None,
        (_, Some(_)) => Some("a newer card of the same callsign".to_owned()),
        (Some(held), _) => Some(format!("the card of {} ({})", held.name, held.callsign)),
        (None, _) => (!calls.is_empty()).then(|| "a saved call under its old identity".to_owned()),
    };
    if let Some(loss) = loss.filter(|_| !replace) {
        return Err(Reason::NotPossible.because(format!(
            "this home has {loss}: --replace gives that up, and --home makes a second device"
        )));
    }
    Ok(if replace && same_holder.is_none() { Clearance::Everything } else { Clearance::Calls })
}

/// With its card damaged, a home tells whose it is by the name that it last used, and by its calls
/// or notes. The calls alone would not do: they seat that person's colleagues too.
fn mend(home: &Path, card: &Card, replace: bool) -> Result<Clearance, Failure> {
    let Entry { name, device, .. } = &**card.credential();
    let calls = Store::new(Home::calls_of(home)?).load()?;
    let is_named = last_name(home).is_some_and(|last| last.folded() == name.folded());
    let is_seated = calls.iter().any(|record| record.seats(device));
    if is_named && (is_seated || last_writer(home, card)? == Some(*device)) {
        return Ok(Clearance::Channels);
    }
    let clearance = make_way(home, None, card, replace)?;
    Ok(if is_named { clearance } else { Clearance::Everything })
}

/// The whole ones are taken even if others are damaged, and the command then fails.
pub fn take_notices(path: &Path, words: &[String]) -> Result<OrgReport, Failure> {
    let card = own_card(path)?;
    let (mut notices, mut problems) = (Vec::new(), Vec::new());
    for found in Notice::find_all(&files::read_words(words, Reason::BadNotice)?) {
        match found {
            Ok(notice) if card.heeds(&notice) => notices.push(notice),
            Ok(_) => problems.push(format!("the notice is not from {}", card.organisation_name())),
            Err(error) => problems.push(error.to_string()),
        }
    }
    let new = hold(path, &notices)?;
    let (held, me) = (held(path, &card)?, card.credential().device);
    match (problems.first(), notices.len()) {
        (None, _) if notices.iter().any(|it| it.device != me) && held.revokes(&me) => {
            Err(Failure::revoked_messenger())
        }
        (None, _) => Ok(OrgReport::NoticesTaken { new, held: held.iter().count() }),
        (Some(problem), 0) => Err(Reason::BadNotice.because(problem)),
        (Some(problem), taken) => Err(Reason::BadNotice.because(format!(
            "{taken} of {} notices were taken; of the first that was not, {problem}",
            taken + problems.len()
        ))),
    }
}

pub fn list_notices(path: &Path) -> Result<OrgReport, Failure> {
    let notices = held(path, &own_card(path)?)?.iter().map(Disowned::of).collect();
    Ok(OrgReport::Notices { notices })
}

/// Has the home keep checked notices, and its peer act on them if it runs. Gives the new ones.
pub fn hold(path: &Path, notices: &[Notice]) -> Result<Vec<Disowned>, Failure> {
    let card = own_card(path)?;
    if notices.iter().any(|notice| notice.organisation != card.organisation()) {
        return Err(Reason::BadNotice.because("the notice is another organisation's"));
    }
    let mut all = held(path, &card)?;
    let new: Vec<_> = notices.iter().filter(|it| all.insert((*it).clone())).cloned().collect();
    // Even with none new: what an earlier try left may be readable, and yet not on the disk.
    let deadline = Instant::now() + PATIENCE;
    while let Err(failure) = save(path, &new) {
        // The home is with another command, or with a peer that is starting or stopping.
        if failure.reason != Reason::NoPeer || Instant::now() > deadline {
            return Err(failure);
        }
        thread::sleep(Duration::from_millis(20));
    }
    Ok(new.iter().map(Disowned::of).collect())
}

/// Returns once these notices, and all that the home had, are durable.
fn save(path: &Path, notices: &[Notice]) -> Result<(), Failure> {
    match Home::open(path) {
        Ok(home) => {
            let kept = Vec::from_iter(notices.iter().cloned().map(Kept::Notice));
            let saved = Store::new(home.calls()?).keep(&kept);
            let failed = |error| HomeError::Io(path.to_owned(), error);
            saved.map_err(failed)?;
            // As its peer would have, had that been running.
            if own_out(path)? == Some(Out::Noticed) {
                Home::erase_secrets(path).map_err(failed)?;
            }
            Ok(())
        }
        Err(HomeError::InUse(_)) => {
            let mut output = Printer::new(false, false);
            let mut ask = |request| crate::client::ask(path, &request, &mut output);
            notices
                .chunks(AT_ONCE)
                .try_for_each(|some| ask(ControlRequest::Notices(some.to_vec())))?;
            ask(ControlRequest::Sync).map_err(|failure| match failure.reason {
                Reason::Other => failure.reason.because(format!(
                    "the notices were handed over, but are not known to be on disk: {}. Restart \
                     it, and give them again",
                    failure.message
                )),
                _ => failure,
            })
        }
        Err(error) => Err(error.into()),
    }
}

pub(super) fn held(path: &Path, card: &Card) -> Result<Notices, Failure> {
    let saved = Home::peek_notices(path)?.into_iter();
    Ok(saved.filter(|it| it.organisation == card.organisation()).collect())
}

fn own_card(path: &Path) -> Result<Card, Failure> {
    let problem = "this device has no card, so it heeds no notice: `muster init CARD` comes first";
    Home::peek_card(path)?.ok_or(Reason::NoOrganisation.because(problem))
}

pub fn bad_card(error: PaperError) -> Failure {
    Reason::BadCard.because(error)
}
