//! Reports in plain words.

mod banner;
pub mod board;
pub mod notes;
pub mod orders;

use std::collections::BTreeMap;

use muster_node::Kind;

pub use self::banner::{Banner, Mood};
use crate::failure::{Failure, Reason};
use crate::hearing::{Loss, LostCarrier, Standing, Why, losses};
use crate::names::{label_of, tag};
use crate::network::{self, OtherVersion};
use crate::report::{
    CallState, ChannelPlace, ChannelState, DoubtReport, HowEnded, MessageState, PhaseReport,
    PollReport, RadioState, Report, SpeakerReport, ViewReport,
};
use crate::ring_news::{MissedRing, RingNews};

/// A longer list of names is cut short.
pub const MAX_NAMES: usize = 8;
pub const UNPROVEN_OFFER: &str = "Somebody with a ticket says that this call has gone on, but cannot prove it. Your next press takes their word.";
pub const VOTED_OUT: &str = "The members have voted to expel this device from the call.";
pub const REVOKED: &str = "Those who know that keep this device off their channels, and cannot ring it. Ask for a new card.";
pub const LAPSED: &str = "This walk-in's card has ended. Sign in with a deputy again.";
const OFFER: &str = "Others have gone on in a new call. `muster regroup` follows them.";
const UNVERIFIED: &str = "Nobody has vouched for who is in this call, so your \
    microphone is closed. Check who is in it before you talk.";
const TWIN: &str = "Another device is using this card or identity, and only the later one stays in \
    the call. If that device is not yours, have the card revoked.";
const HELD: &str = "The network is full, so nobody hears you. Wait for room.";
const MESSAGE_WAITS: &str = "The message waits for a listener, for room on the network, or for the \
    microphone to close. Ctrl-C takes it back.";
const TURNED_AWAY: &str = "has a cancelled ticket. If they belong here, invite them again. `muster invite` gives a new one.";
pub const UNWRITABLE: &str = "Cannot write to the home folder: is the disk full? This device cannot join a call, and takes no part in votes.";

/// Remembers what it has said, so that it tells only what is new.
#[derive(Clone, Default)]
pub struct Narrator {
    calls: BTreeMap<String, Told>,
    /// Whether the command ends with its last call or ring, and then says itself what went wrong.
    pub has_last_word: bool,
}

#[derive(Clone, Default)]
struct Told {
    view: ViewReport,
    heard: Vec<String>,
}

impl Narrator {
    /// What to print for `report`, if anything.
    pub fn tell(&mut self, report: &Report) -> Option<String> {
        let (call, text): (&str, _) = match report {
            // A command prints the last count, and whoever follows all can ask `status`.
            Report::Delivered { .. } if !self.calls.is_empty() => return None,
            Report::Alert(_)
            | Report::RollCall(_)
            | Report::Text(_)
            | Report::Delivered { .. }
            | Report::Unsent { .. }
            | Report::MissedTalk { .. }
            | Report::NotHeard(_)
            | Report::Replay { .. }
            | Report::Transmissions { .. }
            | Report::Position { .. }
            | Report::Sharing(_) => notes::tell(report)?,
            Report::Order { state, order, by, .. } => {
                return Some(orders::tell(*state, order, by.as_deref()));
            }
            // As with a text's, and it changes too often.
            Report::OrderCount { totals, .. } if !self.calls.is_empty() && !totals.complete => {
                return None;
            }
            Report::OrderWithdrawn { .. } => {
                let words =
                    "No order that it names stands here. They are cancelled, wherever they come.";
                return Some(words.into());
            }
            Report::OrderCount { id, totals } => {
                return Some(format!("Order #{id:.6}: {}", orders::totals(totals)));
            }
            Report::Orders { orders } if orders.is_empty() => {
                return Some("There is no order.".into());
            }
            Report::Orders { orders } => {
                return Some(
                    Vec::from_iter(orders.iter().map(|it| orders::state(it, it.stands())))
                        .join("\n"),
                );
            }
            Report::Board(report) => return Some(board::tell(report)),
            Report::BoardCleared { channel, count } => {
                return Some(format!(
                    "Alerts of {channel} taken off this board, and no other: {count}."
                ));
            }
            Report::StoppedWatching => return Some("This device watches no team.".into()),
            Report::Metrics { address } => {
                return Some(format!("Serving {address}. Ctrl-C stops that."));
            }
            Report::Started { name, device, listen } => {
                return Some(format!("{} Ctrl-C hangs up.", introduce(name, device, listen)));
            }
            Report::Status {
                name,
                device,
                listen,
                card,
                revoked,
                lapsed,
                other_versions,
                lost_carriers,
                calls,
                sound,
                channels,
                ring,
                missed,
                ended_calls,
                orders,
                watched_by,
                ..
            } => {
                let orders = orders.iter().map(|it| format!("\n{}", orders::state(it, false)));
                let lost = String::from_iter(orders) + &lost(calls, lost_carriers);
                let calls: String = calls
                    .iter()
                    .map(|call| format!("\n\n{}", state(call)))
                    .chain(ended_calls.iter().map(notes::ended))
                    .collect();
                let sound: String =
                    sound.iter().map(|part| format!("\n{}", part.message)).collect();
                let card: String = (card.iter().map(ToString::to_string))
                    .chain(revoked.then(|| format!("This card is revoked. {REVOKED}")))
                    .chain(lapsed.then(|| LAPSED.to_owned()))
                    .chain(OtherVersion::warning(other_versions))
                    .chain(board::watched(watched_by))
                    .map(|line| format!("\n{line}"))
                    .collect();
                let desk = desk(channels, ring.as_deref(), missed);
                return Some(
                    introduce(name, device, listen) + &card + &sound + &desk + &lost + &calls,
                );
            }
            Report::Polls { polls } if polls.is_empty() => return Some("No vote is open.".into()),
            Report::Polls { polls } => {
                return Some(polls.iter().map(question).collect::<Vec<_>>().join("\n"));
            }
            Report::Plan(news) => return Some(news.to_string()),
            Report::Enrolment(news) => return Some(news.to_string()),
            Report::Overheard { by, call } => (call, by.warning(None)),
            Report::Apart { apart: true, call } => (call, crate::network::APART.into()),
            Report::Apart { call, .. } => (call, "Nobody else is known to be out of reach.".into()),
            Report::ShutOut { barred, call } if barred.is_empty() => {
                (call, "No member counts as voted out any more.".into())
            }
            Report::ShutOut { barred, call } => {
                let each = barred.iter().map(|name| crate::org::Vetting::shut_out(name));
                (call, each.collect::<Vec<_>>().join(" "))
            }
            Report::Missed { count } => return Some(format!("({count} lines were left out.)")),
            Report::Ring(news)
                if self.has_last_word && self.calls.is_empty() && news.is_failure() =>
            {
                return None;
            }
            Report::Ring(news) => return news.words(),
            Report::StayingOut { channel } => {
                return Some(format!("Staying out of {channel}, until `muster join {channel}`."));
            }
            Report::Sound(state) => return Some(state.message.clone()),
            Report::Page { address } => return Some(address.clone()),
            Report::History { release, system, lines } => {
                return Some(format!("Muster {release} on {system}\n{}", lines.join("\n")));
            }
            Report::NoPage(why) => return Some(sentence(&why.message)),
            Report::Via { addresses } => {
                return Some(format!("Also looking at {}.", network::list(addresses)));
            }
            Report::LookedUp { host, address: Some(address) } => {
                return Some(format!("{host} is at {address}."));
            }
            Report::LookedUp { host, address: None } => {
                return Some(format!("Cannot look up {host}. Still trying."));
            }
            Report::OtherVersion(other) => return OtherVersion::warning(&[*other]),
            Report::Check(check) => return Some(check.describe()),
            Report::Path(path) => return Some(format!("{:20}{}", "", path.describe())),
            Report::Error(_) | Report::Network(_) => return None,
            Report::Ticket { ticket, call } => {
                (call, format!("To let somebody in, send them this:\n  muster join {ticket}"))
            }
            Report::View(view) => (&view.call, self.told(&view.call).view(view)?),
            Report::Hearing { speakers, call } => (call, self.told(call).hearing(speakers)?),
            Report::Phase { phase, call } => (call, standing(*phase).into()),
            Report::Refused { why, call } => (call, format!("Waiting: {}.", why.message)),
            Report::Microphone { open: true, call } => (call, "The microphone is open.".into()),
            Report::Microphone { open: false, call } => (call, "Muted.".into()),
            Report::Held { held: true, call } => (call, HELD.into()),
            Report::Held { held: false, call } => (call, "You are no longer held back.".into()),
            Report::Urgent { subject, call, .. } => (call, format!("URGENT press by {subject}.")),
            Report::Poll(poll) => (&poll.call, question(poll)),
            Report::RegroupOffered { call, successor } if call == successor => {
                (call, UNPROVEN_OFFER.into())
            }
            Report::RegroupOffered { call, .. } => (call, OFFER.into()),
            Report::Twin { call } => (call, TWIN.into()),
            Report::Doubted(it) => (&it.call, ask_to_let_in(it)),
            Report::LetIn { name, by, call, .. } => (call, format!("{by} has let {name} in.")),
            Report::TurnedAway { name, call } => {
                (call, format!("Somebody called {name} {TURNED_AWAY}"))
            }
            Report::Unverified { call } => (call, UNVERIFIED.into()),
            Report::Moved { call, .. } => (call, "Carrying on in a new, regrouped call.".into()),
            Report::Forked { view, signers, call } => {
                let (both, what) = (signers.join(", "), "Your microphone is closed.");
                (
                    call,
                    format!(
                        "Two different lists were signed as view {view}. {what} Signed both: {both}."
                    ),
                )
            }
            Report::Writable { writable: true, call } => (call, "The disk works again.".into()),
            Report::Writable { writable: false, call } => (call, UNWRITABLE.into()),
            Report::Ended { why: Some(_), call, .. }
                if self.has_last_word && self.calls.keys().all(|id| id == call) =>
            {
                return None;
            }
            Report::Ended { why: Some(why), call, .. } => {
                (call, format!("Not in the call: {}.", why.message))
            }
            Report::Ended { how: HowEnded::LeftUnrecorded, call, .. } => {
                (call, "Hung up. The others have not recorded it yet.".into())
            }
            Report::Ended { how: HowEnded::OtherLeft, call, .. } => {
                (call, "The other person hung up.".into())
            }
            Report::Ended { how: HowEnded::OtherLost, call, .. } => {
                (call, "Hung up: the other person has been out of touch for a minute.".into())
            }
            Report::Ended { call, .. } => (call, "Hung up.".into()),
            Report::Level { channel, level } => {
                return Some(format!(
                    "{channel}: {}.",
                    level.words().unwrap_or("heard in full".into())
                ));
            }
            Report::Radio { state } => return Some(radio(*state).into()),
            Report::UnknownRtp { payload_type, from } => {
                return Some(format!(
                    "{from} sends RTP of payload type {payload_type}, which is ignored. If that is \
                     Opus, give its number with --payload-type."
                ));
            }
            Report::RecordingTo { file } => {
                return Some(format!(
                    "Recording to {file:?}, since the file that was named is taken or full."
                ));
            }
            Report::RecordingGap { at, seconds } => {
                return Some(format!(
                    "This device stood still for {seconds:.1} s. The recording is silent for that \
                     long, from {at:.1} s on."
                ));
            }
            Report::Message { state, seconds, call } => (
                call,
                match state {
                    MessageState::Queued => format!("Queued a message of {seconds:.1} s."),
                    MessageState::Waiting => MESSAGE_WAITS.into(),
                    MessageState::Playing => "Saying it.".into(),
                    MessageState::Said => "Said it.".into(),
                },
            ),
            Report::Log { trouble: Some(cause) } => {
                return Some(format!("The log cannot be written: {cause}. The call goes on."));
            }
            Report::Log { trouble: None } => return Some("The log is being written again.".into()),
            Report::SettingLost { file } => {
                return Some(format!(
                    "The setting {file:?} was damaged. Check your name and channels. `muster status` lists them."
                ));
            }
            Report::NoticeLost => {
                return Some("A notice about a lost device was only half saved. Give it again, or other members will.".into());
            }
            Report::Unsaved { cause: Some(cause) } => {
                return Some(format!(
                    "Cannot save to the home folder: {cause}. Until it can, a restart may forget texts and alerts, whom to keep out, and what you have left."
                ));
            }
            Report::Unsaved { cause: None } => return Some("Everything is saved again.".into()),
            Report::RecordLost { call } => {
                (call, "A saved call was damaged. To go back into it, ask for a ticket.".into())
            }
            Report::NoAnswer { call } => {
                (call, "Nobody answers in the saved call, so here is a new one.".into())
            }
        };
        let several = self.calls.values().filter(|told| told.view.number > 0).count() > 1;
        let title = self.calls.get(call).filter(|told| several && told.view.number > 0);
        let names = self.calls.values().map(|told| told.view.call_name.as_str());
        let title = title.map(|told| format!("[{}] ", label_of(names, &told.view.call_name, call)));
        let title = title.unwrap_or_default();
        if matches!(report, Report::Ended { .. } | Report::Moved { .. }) {
            self.calls.remove(call);
        }
        Some(title + &text)
    }

    fn told(&mut self, call: &str) -> &mut Told {
        self.calls.entry(call.to_owned()).or_default()
    }
}

impl Told {
    fn view(&mut self, new: &ViewReport) -> Option<String> {
        let old = std::mem::replace(&mut self.view, new.clone());
        let count = new.members.len();
        if old.number == 0 {
            return Some(format!("In \"{}\": {}.", new.call_name, list(&marked(new))));
        }
        let only_in = |one: &ViewReport, other: &ViewReport| -> Vec<String> {
            let seats = marked(one).into_iter().zip(&one.devices);
            seats.filter(|(_, id)| !other.devices.contains(id)).map(|s| s.0).collect()
        };
        let changes: String = [("Joined", only_in(new, &old)), ("Gone", only_in(&old, new))]
            .iter()
            .filter(|(_, names)| !names.is_empty())
            .map(|(change, names)| format!("{change}: {}. ", list(names)))
            .collect();
        (!changes.is_empty()).then(|| format!("{changes}{count} in the call."))
    }

    fn hearing(&mut self, speakers: &[SpeakerReport]) -> Option<String> {
        let heard = heard(speakers);
        (heard != self.heard).then(|| {
            self.heard = heard;
            format!("Hearing {}.", list(&self.heard))
        })
    }
}

fn introduce(name: &str, device: &str, listen: &str) -> String {
    format!("You are {}, on {listen}.", tag(name, device))
}

/// What `status` says of channels that have no call to show, and of ringing.
fn desk(channels: &[ChannelState], ring: Option<&RingNews>, missed: &[MissedRing]) -> String {
    let away = channels.iter().filter_map(|ChannelState { channel, place, .. }| match place {
        ChannelPlace::Out => Some(format!("Not on {channel}.")),
        ChannelPlace::Refused => {
            Some(format!("{channel} has refused this device. It will ask again."))
        }
        ChannelPlace::Waiting | ChannelPlace::In => None,
    });
    let missed = missed.iter().map(|missed| format!("Missed: {}.", missed.words()));
    away.chain(missed)
        .chain(ring.and_then(RingNews::words))
        .map(|line| format!("\n{line}"))
        .collect()
}

/// The lines of `status` on who and what is lost.
fn lost(calls: &[CallState], carriers: &[LostCarrier]) -> String {
    let lines = all_lost(calls.iter(), carriers).into_iter();
    let lines = String::from_iter(lines.map(|it| format!("\n{}: {}", it.headline, it.detail)));
    let advice = if lines.is_empty() { "" } else { " `muster roll-call --clear` clears that." };
    lines + advice
}

/// One thing that is lost, with the devices or the addresses by which it is cleared.
pub struct LostLine {
    pub headline: String,
    pub detail: String,
    pub ids: Vec<String>,
}

/// A line for the carriers, one for each site, and one for everybody else.
pub fn all_lost<'a>(
    calls: impl Iterator<Item = &'a CallState>,
    carriers: &[LostCarrier],
) -> Vec<LostLine> {
    let when = |seconds: u64| match seconds / 60 {
        0 => "just now".into(),
        minutes @ ..120 => format!("{minutes} min ago"),
        minutes => format!("{} h ago", minutes / 60),
    };
    let carriers = (!carriers.is_empty()).then(|| {
        let ids = Vec::from_iter(carriers.iter().map(|it| it.address.to_string()));
        let detail = format!("No answer from {}. Other sites may be out of reach.", list(&ids));
        LostLine { headline: "A carrier is lost".into(), detail, ids }
    });
    let line = |Loss { site, people, calls, seconds }| {
        let what = if site.is_some() { "A site is lost" } else { "Lost" };
        let calls = list(&Vec::from_iter(calls.iter().map(|it| it.to_string())));
        let when = match seconds.iter().flatten().min().map(|it| when(*it)) {
            Some(last) if seconds.iter().all(|it| it.map(when).as_ref() == Some(&last)) => {
                format!(", {last}")
            }
            last => last.map(|it| format!(", the latest {it}")).unwrap_or_default(),
        };
        LostLine {
            headline: format!("{what} on {calls}{when}"),
            detail: list(&Vec::from_iter(people.iter().map(|it| it.subject.clone()))) + ".",
            ids: people.iter().map(|it| it.device.clone()).collect(),
        }
    };
    let calls = calls.map(|call| (call.view.call_name.as_str(), &call.hearing.lost[..]));
    carriers.into_iter().chain(losses(calls).into_iter().map(line)).collect()
}

fn radio(state: RadioState) -> &'static str {
    match state {
        RadioState::Idle => "The radio is quiet.",
        RadioState::Transmitting => "The radio transmits.",
        RadioState::Receiving => "The radio receives.",
        RadioState::TimedOut => {
            "The transmitter has timed out. It stays off until the call has been silent."
        }
        RadioState::StuckOpen => {
            "The radio's squelch has been open for too long. It is ignored until it has closed."
        }
        RadioState::Dropped => {
            "Talk has waited for the radio for 30 s, and some of it is not aired."
        }
    }
}

fn standing(phase: PhaseReport) -> &'static str {
    match phase {
        PhaseReport::Joining => "Asking to join.",
        PhaseReport::Returning => "Going back into the call.",
        PhaseReport::Live => "In the call.",
        PhaseReport::CutOff => {
            "The call has no majority, so nobody can join or be removed. If the others are gone for \
             good, `muster regroup` starts afresh."
        }
        PhaseReport::Leaving => "Hanging up.",
    }
}

fn question(poll: &PollReport) -> String {
    let subject = &poll.subject;
    let verb = poll.motion.verb();
    let tally = format!("Vote to {verb} {subject}: {}", tally(poll));
    match poll.carried {
        Some(_) => format!("The vote to {verb} {subject} {}.", outcome(poll)),
        None if poll.about_me || poll.mine.is_some() => tally,
        // The id, unlike the name, is safe to paste into a shell.
        None => format!(
            "{tally} To answer: muster vote --call {:.8} --question {} --to {verb} yes|no {:.8}",
            poll.call, poll.number, poll.device
        ),
    }
}

/// Why somebody waits to be let in.
pub fn doubt(DoubtReport { seated, .. }: &DoubtReport) -> String {
    let fate = if *seated {
        "They cannot hear you."
    } else {
        "They were left behind when the calls merged."
    };
    format!("Their ticket was cancelled elsewhere, or came from somebody who is shut out. {fate}")
}

pub fn ask_to_let_in(it: &DoubtReport) -> String {
    let DoubtReport { subject, device, .. } = it;
    format!(
        "Do you know {subject}? {} If they belong here, `muster let-in {device:.8}` lets them in.",
        doubt(it)
    )
}

pub fn tally(poll: &PollReport) -> String {
    let PollReport { yes, no, needed, .. } = poll;
    let mine = match poll.mine.map(|yes| if yes { "yes" } else { "no" }) {
        Some(answer) if poll.unasked => format!(" Your device said {answer} by itself."),
        Some(answer) => format!(" You said {answer}."),
        None => String::new(),
    };
    let reason = if poll.revoked { "Its card is revoked. " } else { "" };
    let away = match poll.away.is_empty() {
        true => String::new(),
        false => format!(" Out of reach: {}.", list(&poll.away)),
    };
    let is_ours = poll.motion == crate::report::MotionReport::Expel
        && (poll.mine, poll.unasked, poll.carried) == (Some(true), false, None);
    let way_out = match is_ours && !poll.away.is_empty() {
        true => {
            " To go on without them, expel again after 30 s, or 5 minutes after a vote in which they said no."
        }
        false => "",
    };
    format!("{reason}{yes} yes, {no} no, {needed} needed.{away}{way_out}{mine}")
}

/// How a vote has ended. One that nobody opposed has not been lost.
pub fn outcome(poll: &PollReport) -> &'static str {
    let is_admission = poll.motion == crate::report::MotionReport::Admit;
    match poll.carried {
        Some(true) => "is carried",
        _ if is_admission && poll.yes >= poll.needed => "has lapsed: the newcomer has gone",
        _ if poll.no > 0 || poll.yes >= poll.needed => "has failed",
        _ if is_admission => "has lapsed: too few answered while the newcomer waited",
        _ => "has lapsed: too few answered",
    }
}

/// A failure's message, to stand by itself.
pub fn sentence(message: &str) -> String {
    let mut letters = message.chars();
    letters.next().into_iter().flat_map(char::to_uppercase).chain(letters).chain(['.']).collect()
}

/// `text` without the sentences that name a command or an option, for somebody who may have no
/// keyboard. So such advice always has a sentence of its own, after what is the matter.
pub fn without_commands(text: &str) -> String {
    let names_one = |sentence: &str| sentence.contains("`muster ") || sentence.contains(" --");
    let kept = text.split_inclusive(". ").enumerate().filter(|(at, it)| *at == 0 || !names_one(it));
    String::from_iter(kept.map(|(_, sentence)| sentence)).trim_end().to_owned()
}

pub fn state(call: &CallState) -> String {
    let view = &call.view;
    let Banner { headline, detail, .. } = call.hearing.banner("");
    let mut lines = vec![match &call.refusal {
        Some(why) if why.reason == Reason::NoCall => format!("{}: No call yet.", view.call_name),
        _ => format!("{}: {headline}. {detail}", tag(&view.call_name, &view.call)),
    }];
    if call.hearing.standing == Standing::NoMajority {
        lines.push("If the others are gone for good, `muster regroup` starts afresh.".into());
    }
    if view.number > 0 {
        let (present, seats) = (call.hearing.present(), call.hearing.seats());
        lines.push(format!("View {}. In touch with {present} of {seats}.", view.number));
    }
    lines.extend(call.hearing.heard_by().map(|(by, of)| format!("Heard by {by} of {of}.")));
    lines.extend(call.safety_codes.first().map(|code| format!("Safety code: {}", code.code)));
    let heard = heard(&call.speakers);
    let title = |(name, device): (&String, &String)| call.vetting.title(name, device);
    let titles = view.members.iter().zip(&view.devices).map(title);
    let width = titles.map(|title| title.chars().count()).max().unwrap_or(0);
    for ((name, device), kind) in view.members.iter().zip(&view.devices).zip(&view.kinds) {
        let why = call.hearing.why_not(device);
        let notes = [
            (*kind == Kind::Recorder, "  recorder"),
            (*kind == Kind::Gateway, "  gateway"),
            (*kind == Kind::Radio, "  radio"),
            (*name == view.leader, "  leader"),
            (heard.contains(name), "  heard"),
            (call.urgent.contains(device), "  URGENT"),
            (why.is_none() && call.not_following.contains(device), "  cannot hear"),
        ];
        let notes: String = notes.iter().filter(|note| note.0).map(|note| note.1).collect();
        let mark = call.vetting.mark(device).map(|mark| format!("{mark:10}")).unwrap_or_default();
        let holder = view.holders.get(device).map(|it| format!("  handset, keys with {it}"));
        let why = why.map(|why| match why {
            Why::OutOfTouch | Why::OutOfRange => format!("  {}", why.mark()),
            _ => format!("  {}: {}", why.mark(), why.words()),
        });
        let notes = notes + &why.unwrap_or_default() + &holder.unwrap_or_default();
        lines.push(format!("  {mark}{:width$}  {device:.8}{notes}", title((name, device))));
    }
    let gone = |name| format!("URGENT press by {name}, who has no seat.");
    lines.extend(call.urgent_unseated.iter().map(gone));
    lines.extend(notes::state(&call.notes));
    lines.extend(call.warnings());
    let dropped = Vec::from_iter(call.dropped.iter().map(|it| call.title_of_dropped(it)));
    lines.extend((!dropped.is_empty()).then(|| format!("Dropped: {}.", list(&dropped))));
    // The peer says that as soon as a voter is slow, before the call is known to lack a majority.
    let is_early =
        |why: &Failure| why.reason == Reason::CutOff && call.hearing.standing == Standing::Seated;
    lines.extend(
        call.refusal
            .iter()
            .filter(|it| !is_early(it))
            .map(|why| format!("Waiting: {}.", why.message)),
    );
    lines.extend(call.polls.iter().map(question));
    lines.extend(call.doubted.iter().map(ask_to_let_in));
    let offer = |to: &String| if *to == call.view.call { UNPROVEN_OFFER } else { OFFER };
    lines.extend(call.regroup_offer.iter().map(|to| offer(to).to_owned()));
    lines.extend((!call.writable).then(|| UNWRITABLE.to_owned()));
    lines.join("\n")
}

/// The members' names, each with a mark if it is not a person at their own device.
fn marked(view: &ViewReport) -> Vec<String> {
    let mark = |((name, device), kind): ((&String, &String), &Kind)| match kind {
        _ if view.holders.contains_key(device) => format!("{name} (handset)"),
        Kind::Person | Kind::Handset(_) => name.clone(),
        Kind::Recorder => format!("{name} (recorder)"),
        Kind::Gateway => format!("{name} (gateway)"),
        Kind::Radio => format!("{name} (radio: it passes on what is said, unencrypted)"),
    };
    view.members.iter().zip(&view.devices).zip(&view.kinds).map(mark).collect()
}

fn heard(speakers: &[SpeakerReport]) -> Vec<String> {
    speakers.iter().filter(|speaker| speaker.recent > 0).map(|s| s.name.clone()).collect()
}

pub fn list(names: &[String]) -> String {
    match names.len() {
        0 => "nobody".into(),
        1..=MAX_NAMES => names.join(", "),
        count => format!("{} and {} more", names[..MAX_NAMES].join(", "), count - MAX_NAMES),
    }
}
