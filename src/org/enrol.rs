//! From a roster to a folder of cards. A rerun writes only the files that would differ.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use muster_node::{
    Card, Channel, Credential, DeviceId, Entry, Folder, MAX_MEMBERS, Name, PaperError, Person,
    Register, Right, Rights, Teams,
};
use muster_session::failure::{Failure, Reason};
use muster_session::org::news::{
    CardHolder, EnrolReport, LeftOut, Leftover, OrgReport, Organisation, Overfull, Why,
};

use super::handed::{Drawn, Handed};
use super::office::Office;
use super::parallel::{beside, in_parallel, try_in_parallel};
use super::roster::Roster;
use super::{files, namesakes, roster, sheet};

const SHEET: &str = "cards.html";
/// Every notice so far. It is read back, so a key from an old backup revives no revoked card.
const NOTICES: &str = "revoked.notices";

/// What the folder and the office have of one card.
struct Standing {
    /// The card in its file, if the register lacks that.
    unrecorded: Option<Credential>,
    /// The rights of the card in its file, with its device.
    had: Option<(DeviceId, Rights)>,
    is_recorded: bool,
    is_new: bool,
    /// Its holder has another, and is owed this one.
    is_changed: bool,
    is_handed: bool,
    /// This home has it on the word of a backup, which knows of no later revocation.
    is_remade: bool,
    /// The mark of its picture, if both of its files are as they should be.
    finished: Option<String>,
}

/// Whoever is owed a card stays so until `print` has said it.
pub fn enrol(
    office: &mut Office,
    roster: &Path,
    out: &Path,
    print: impl FnOnce(OrgReport) -> Result<(), Failure>,
) -> Result<(), Failure> {
    let text = files::read(roster, Reason::BadRoster)?;
    let (register, folder) = (&office.register, office.folder());
    let ((given, mut handed, drawn), listed) = beside(
        || (by_callsign(register), Handed::read(folder), Drawn::read(folder)),
        || roster::parse(&text, register.channels(), register.taken_up()),
    );
    let listed = listed.and_then(|it| Ok((namesakes::check(&it.people, register)?, it)));
    let (namesakes, Roster { people, rights, left_out, other_statuses }) =
        listed.map_err(|problem| {
            Reason::BadRoster
                .because(format!("no card was written, because of {roster:?}:\n  {problem}"))
        })?;
    Folder::open(out).map_err(|error| files::unwritable(out, error))?;
    if files::is_there(&out.join(NOTICES))? {
        office.recall_from(&out.join(NOTICES))?;
    }
    ours_to_replace(&out.join(SHEET), sheet::HEAD.as_bytes())?;
    let is_restored = office.is_restored();
    let given_to = |card: &Card| given.get(&card.credential().callsign.folded());
    let lacks_a_channel = |card: &Card| {
        let new = card.credential();
        let gives_all = |old: &Entry| new.channels.iter().all(|it| old.channels.contains(it));
        given_to(card)
            .is_some_and(|all| !all.iter().any(|it| it.device == new.device && gives_all(it)))
    };
    let place = out.canonicalize().map_err(|error| files::unwritable(out, error))?;
    let look = |register: &Register,
                (listed, teams): &(Vec<(Entry, bool)>, Teams),
                person: &Person| {
        let rights = rights.get(&person.callsign).copied().unwrap_or_default();
        let card = register.authority().warrant(register.card(person), rights, teams);
        let card = match rights.has(Right::Deputy) {
            true => {
                let listed = listed.iter().map(|(entry, is_deputy)| (entry, *is_deputy));
                register.authority().commission(card, listed, register.channels())
            }
            false => card,
        };
        let held =
            fs::read_to_string(out.join(sheet::file_name(&card, "card"))).unwrap_or_default();
        let is_same = held == sheet::card_file(&card);
        let earlier = match is_same {
            true => Some(card.clone()),
            false => earlier_card(out, &card, &held)?,
        };
        let image = check_image(out, &card, given_to(&card).is_some())?;
        let finished =
            Some(Drawn::mark(&place, &card, &image)).filter(|it| is_same && drawn.has(it));
        // A card's file may be gone, as the folder should be once the cards are given out.
        let was_other = handed.differs(&card);
        let is_changed = match &earlier {
            Some(earlier) => !is_same && earlier.text() != card.text() || was_other == Some(true),
            None => was_other.unwrap_or_else(|| lacks_a_channel(&card)),
        };
        let is_new = earlier.is_none() && !is_changed;
        let had = earlier.as_ref().map(|it| (it.credential().device, it.rights()));
        let unrecorded = earlier.map(|it| it.credential().clone()).filter(|it| !register.has(it));
        let is_recorded = unrecorded.is_none() && register.has(card.credential());
        let is_handed = was_other == Some(false) && !is_changed;
        // With only its key, a backup lists no card.
        let may_have_had_it = register.has(card.credential()) || handed.is_empty();
        let is_remade = is_restored && was_other.is_none() && may_have_had_it;
        Ok((
            card,
            Standing {
                unrecorded,
                had,
                is_recorded,
                is_new,
                is_changed,
                is_handed,
                is_remade,
                finished,
            },
        ))
    };
    let look_at_all = |register: &Register| {
        let listed = for_rights(register, &people, &rights);
        try_in_parallel(&people, |person| look(register, &listed, person))
    };
    let mut found = look_at_all(&office.register)?;
    // The folder may hold a replacement that another copy of the key has made.
    let unrecorded = found.iter().filter_map(|(_, it)| it.unrecorded.as_ref());
    if unrecorded.filter(|it| office.register.recall_replaced(it)).count() > 0 {
        found = look_at_all(&office.register)?;
    }
    let (cards, standings): (Vec<_>, Vec<_>) = found.into_iter().unzip();
    let those = |are: fn(&Standing) -> bool| {
        cards.iter().zip(&standings).filter(move |(_, it)| are(it)).map(|(card, _)| card)
    };

    // The folder may know of cards that a restored register does not.
    let earlier = standings.iter().filter_map(|it| it.unrecorded.as_ref());
    earlier.for_each(|credential| office.register.record(credential));
    let had = standings.iter().filter_map(|it| it.had);
    had.for_each(|(device, rights)| office.register.record_rights(device, rights));
    let (still_valid, (page, (strays, channels))) = beside(
        || leftovers(&office.register, cards.iter(), &left_out),
        || beside(|| sheet::page(&cards), || (roster::strays(&people), head_counts(&cards))),
    );
    let new = those(|it| it.is_new).count();
    let changed =
        Vec::from_iter(those(|it| it.is_changed).map(|it| CardHolder::of(it.credential())));
    handed.owe(those(|it| it.is_changed)).map_err(|error| office.unusable(error))?;
    // A card is on record before it exists, so that every card can be revoked.
    those(|it| !it.is_recorded).for_each(|card| office.register.record(card.credential()));
    cards.iter().for_each(|it| office.register.record_rights(it.credential().device, it.rights()));
    office.save()?;

    let due = Vec::from_iter(those(|it| it.finished.is_none()));
    let finished = standings.iter().filter_map(|it| it.finished.as_ref());
    Drawn::save(office.folder(), finished.clone()).map_err(|error| office.unusable(error))?;
    let marks = try_in_parallel(&due, |card| {
        let (file, image) = (|kind| out.join(sheet::file_name(card, kind)), sheet::qr_code(card)?);
        files::refresh(&file("card"), sheet::card_file(card).as_bytes())?;
        files::refresh(&file("png"), &image)?;
        Ok(Drawn::mark(&place, card, &image))
    })?;
    files::refresh(&out.join(SHEET), page.as_bytes())?;
    let notices = office.register.notices();
    let is_there = || fs::read(out.join(NOTICES)).is_ok_and(|it| it == notices.text().as_bytes());
    if notices.summary().count > 0 && !is_there() {
        office.write_notices(&out.join(NOTICES))?;
    }
    // The folder may be a stick that is pulled out next. Syncs that follow all the writes share work.
    let names = due.iter().flat_map(|card| ["card", "png"].map(|it| sheet::file_name(card, it)));
    let written = Vec::from_iter(names.map(|name| out.join(name)).chain([out.join(SHEET)]));
    try_in_parallel(&written, |path| files::sync_or_remove(path))?;
    files::sync(out)?;
    Drawn::save(office.folder(), finished.chain(&marks)).map_err(|error| office.unusable(error))?;
    let report = EnrolReport {
        organisation: Organisation::of(&office.register),
        people: cards.len(),
        channels: channels.len(),
        new,
        unchanged: cards.len() - new - changed.len(),
        changed,
        still_valid,
        left_out,
        other_statuses,
        namesakes,
        from_backup: those(|it| it.is_remade).count(),
        strays,
        with_rights: BTreeMap::from_iter(
            rights.iter().map(|(who, it)| (who.to_string(), it.to_string())),
        ),
        without_channel: Vec::from_iter(
            people.iter().filter(|it| it.channels.is_empty()).map(|it| it.callsign.to_string()),
        ),
        overfull: (channels.into_iter().filter(|(_, people)| *people > MAX_MEMBERS))
            .map(|(channel, people)| Overfull { channel: channel.to_string(), people })
            .collect(),
        sheet: out.join(SHEET).display().to_string(),
    };
    print(OrgReport::Enrolled(report.into()))?;
    handed.give(those(|it| !it.is_handed)).map_err(|error| office.unusable(error))?;
    // Freeing these takes a tenth of a large run, and nobody need wait for it.
    std::thread::spawn(move || drop((people, cards, given, handed, drawn)));
    Ok(())
}

fn head_counts(cards: &[Card]) -> BTreeMap<&Channel, usize> {
    let mut counts = BTreeMap::new();
    for channel in cards.iter().flat_map(Card::channels) {
        *counts.entry(channel).or_default() += 1;
    }
    counts
}

/// Whom cards with rights list: all whom deputies can name, with whether each is one too, and the teams.
/// A roster may be only a part of the organisation, so earlier cards count as well.
fn for_rights(
    register: &Register,
    people: &[Person],
    rights: &BTreeMap<Name, Rights>,
) -> (Vec<(Entry, bool)>, Teams) {
    if rights.is_empty() {
        return Default::default();
    }
    let earlier = register.issued().filter(|it| !register.notices().revokes(&it.device));
    let earlier = earlier.map(|it| (it.clone(), Rights::default()));
    let now = in_parallel(people, |person| {
        let given = rights.get(&person.callsign).copied().unwrap_or_default();
        (Entry::clone(register.card(person).credential()), given)
    });
    let all = Vec::from_iter(earlier.chain(now));
    let latest = HashMap::<_, _>::from_iter(all.iter().map(|it| (it.0.callsign.folded(), &it.0)));
    let teams = latest.into_values().collect();
    let all = all.into_iter().map(|(entry, given)| {
        let is_deputy = given.union(register.rights(&entry.device)).has(Right::Deputy);
        (entry.device, (entry, is_deputy))
    });
    (BTreeMap::from_iter(all).into_values().collect(), teams)
}

fn by_callsign(register: &Register) -> HashMap<String, Vec<Entry>> {
    let mut given = HashMap::<_, Vec<Entry>>::new();
    register
        .issued()
        .for_each(|it| given.entry(it.callsign.folded()).or_default().push(it.clone()));
    given
}

/// The card in `text`, which is from the file of that callsign. Another organisation's card is never overwritten.
fn earlier_card(out: &Path, card: &Card, text: &str) -> Result<Option<Card>, Failure> {
    let path = out.join(sheet::file_name(card, "card"));
    match text.parse::<Card>() {
        Ok(earlier) if earlier.organisation() != card.organisation() => Err(Reason::NotPossible
            .because(format!("{path:?} is a card of another organisation: choose another --out"))),
        Ok(earlier) => Ok(Some(earlier)),
        Err(PaperError::Damaged(_)) => Ok(None),
        Err(_) => ours_to_replace(&path, card.text().as_bytes()).map(|()| None),
    }
}

/// Gives the QR code that is there, if any, and refuses a picture of the person's own. An earlier
/// card's need not be like today's.
fn check_image(out: &Path, card: &Card, had_one: bool) -> Result<Vec<u8>, Failure> {
    let [file, image] = ["card", "png"].map(|kind| out.join(sheet::file_name(card, kind)));
    match fs::read(&image) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        Ok(held) if sheet::is_qr_code(&held) && (had_one || file.exists()) => Ok(held),
        _ => ours_to_replace(&image, &sheet::qr_code(card)?).map(|()| Vec::new()),
    }
}

/// Refuses a file of the person's own. One of ours begins with `start`, as far as it was written.
fn ours_to_replace(path: &Path, start: &[u8]) -> Result<(), Failure> {
    let held = match fs::read(path) {
        Ok(held) => held,
        // A folder is never replaced: the write fails.
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::IsADirectory) => {
            return Ok(());
        }
        Err(error) => {
            return Err(Reason::NotPossible.because(format!(
                "{path:?} is in the way, and cannot be read ({error}): move it, or choose another --out"
            )));
        }
    };
    // A power loss may leave zeros.
    if held.iter().all(|byte| *byte == 0) || held.iter().zip(start).all(|(a, b)| a == b) {
        return Ok(());
    }
    Err(Reason::NotPossible
        .because(format!("{path:?} is in the way: move it, or choose another --out")))
}

/// The cards in people's hands that give more than this roster does. Nothing is revoked unasked:
/// a roster may be only a part of the organisation, and a revocation cannot be undone.
fn leftovers<'a>(
    register: &Register,
    cards: impl Iterator<Item = &'a Card>,
    left_out: &[LeftOut],
) -> Vec<Leftover> {
    let key = |name: &str, callsign: &str| [name, callsign].map(Name::plain);
    let gone = BTreeSet::from_iter(left_out.iter().map(|it| key(&it.name, &it.callsign)));
    let now: HashMap<_, _> =
        cards.map(|card| (card.credential().callsign.folded(), card)).collect();
    let leftover = |old: &Entry| {
        let why = match now.get(&old.callsign.folded()) {
            Some(new) if new.credential().device == old.device => {
                let has_rights = new.rights().union(register.rights(&old.device)) == new.rights();
                let is_covered = old.channels.iter().all(|it| new.channels().contains(it));
                let why = if has_rights { Why::FewerChannels } else { Why::FewerRights };
                (!is_covered || !has_rights).then_some(why)?
            }
            _ if gone.contains(&key(old.name.as_str(), old.callsign.as_str())) => Why::LeftOut,
            None => Why::NotOnRoster,
            Some(_) => Why::Renamed,
        };
        Some(Leftover { holder: CardHolder::of(old), why })
    };
    let valid = register.issued().filter(|old| !register.notices().revokes(&old.device));
    let mut leftovers: Vec<_> = valid.filter_map(leftover).collect();
    leftovers.sort_by(|a, b| (a.why, &a.holder.callsign).cmp(&(b.why, &b.holder.callsign)));
    leftovers
}
