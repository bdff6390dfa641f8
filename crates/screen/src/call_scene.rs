//! One call as a screen shows it: how it stands, who is in it, and what it asks.

use muster_node::{BranchId, Kind, Name};
use muster_session::failure::Reason;
use muster_session::hearing::{Standing, Why};
use muster_session::names::{self, sort};
use muster_session::report::{
    CallState, DoubtReport, MotionReport, PhaseReport, PollReport, SafetyCode,
};
use muster_session::session::Glance;
use muster_session::wording::{self, without_commands};
use serde::Serialize;

use super::button::Button;
use super::scene::Banner;

#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct CallScene {
    pub id: String,
    pub name: String,
    /// Whether the button talks on this call.
    pub chosen: bool,
    pub banner: Banner,
    /// The members, and those who were lately dropped and can still be expelled, by name.
    pub people: Vec<MemberRow>,
    pub questions: Vec<Ask>,
    /// What regrouping would do, if it is possible.
    pub regroup: Option<&'static str>,
    pub leaving: Leaving,
    /// Whether its channel's tile says all that there is to say.
    #[serde(skip)]
    pub folded: bool,
    /// Whether it is a channel's, and the button talks on another call.
    pub aside: bool,
    /// Whether this peer is alone in it, and others need a ticket.
    #[serde(skip)]
    pub wants_company: bool,
    pub seated: bool,
    /// Changes whenever the tickets given out so far are cancelled.
    pub ticket_round: u32,
    pub safety_codes: Vec<SafetyCode>,
}

/// What leaving a call is called, and what comes of it.
#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Leaving {
    pub verb: &'static str,
    pub detail: &'static str,
}

#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct MemberRow {
    /// What to give to `Order::Expel`.
    pub id: String,
    pub name: String,
    /// The name for a sentence, where no marks show.
    pub cited: String,
    /// The name as a plain keyboard would type it, to search by.
    pub spelling: String,
    /// What to ring, if this is somebody else of the organisation.
    pub callsign: Option<String>,
    /// The laptop that holds its keys, if it is a handset.
    pub holder: Option<String>,
    /// The deputy who has vouched for a walk-in.
    pub vouched_by: Option<String>,
    pub marks: Vec<&'static str>,
    pub me: bool,
    pub speaking: bool,
    pub urgent: bool,
    pub away: bool,
}

/// An open vote, or a question whether to let somebody in.
#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Ask {
    /// What an answer names it by.
    pub number: u32,
    pub question: String,
    pub tally: String,
    pub answerable: bool,
}

impl CallScene {
    pub fn new(
        glance: &Glance,
        id: BranchId,
        state: &CallState,
        button: &Button,
        chosen: Option<BranchId>,
        speaking: Option<&[String]>,
    ) -> Self {
        let talking = Some(id) == chosen && button.is_live();
        let mut channels = glance.channels.iter().flatten();
        let channel = channels.any(|channel| channel.call.as_ref() == Some(&state.view.call));
        let regroup = regroup(state, channel).filter(|_| !state.rung);
        let aside = chosen
            .is_some_and(|chosen| chosen != id && glance.calls.iter().any(|call| call.0 == chosen));
        let (verb, detail) = match (channel, state.rung) {
            (true, _) => ("Leave", "You stay out until you choose the channel again."),
            (_, true) => ("Hang up", "A call of two ends for both."),
            _ => ("Hang up", "Coming back takes a ticket."),
        };
        let doubts = state.doubted.iter().filter_map(|it| ask_to_let_in(it, &title(state)));
        let questions =
            Vec::from_iter(state.polls.iter().map(|it| ask(it, &title(state))).chain(doubts));
        Self {
            folded: channel && aside && questions.is_empty() && regroup.is_none(),
            id: state.view.call.clone(),
            name: title(state),
            chosen: Some(id) == chosen,
            banner: super::desk::out(glance)
                .unwrap_or_else(|| state.hearing.banner(&context(state))),
            people: people(state, &glance.device, speaking, talking),
            questions,
            regroup,
            leaving: Leaving { verb, detail },
            aside: channel && aside,
            wants_company: !channel
                && !state.rung
                && state.view.members.len() + state.dropped.len() == 1,
            seated: state.view.number > 0,
            ticket_round: state.ticket_round,
            safety_codes: state.safety_codes.clone(),
        }
    }
}

pub fn title(call: &CallState) -> String {
    // A ticket does not say what its call is named.
    Some(&call.view.call_name).filter(|name| !name.is_empty()).map_or("New call", |n| n).to_owned()
}

/// Why this device waits for a seat, or who besides people has one: a long list can hide their marks.
fn context(call: &CallState) -> String {
    if matches!(call.hearing.standing, Standing::Joining | Standing::Returning) {
        let why =
            call.refusal.as_ref().map(|it| without_commands(&format!("Waiting: {}.", it.message)));
        let voted_on = call.voted_on.then(|| "The members are voting on it.".to_owned());
        return voted_on.or(why).unwrap_or_default();
    }
    let kinds = [(Kind::Recorder, "recorder"), (Kind::Gateway, "gateway"), (Kind::Radio, "radio")];
    let sentence = |(kind, word)| match call.view.kinds.iter().filter(|it| **it == kind).count() {
        0 => None,
        1 => Some(format!("1 {word}.")),
        count => Some(format!("{count} {word}s.")),
    };
    Vec::from_iter(kinds.into_iter().filter_map(sentence)).join(" ")
}

fn people(
    call: &CallState,
    me: &str,
    speaking: Option<&[String]>,
    talking: bool,
) -> Vec<MemberRow> {
    let view = &call.view;
    // One device can share several calls with this one, and talks on only one of them.
    let speaks =
        |id: &String| call.playing.contains(id) && speaking.is_none_or(|all| all.contains(id));
    let member = |((name, id), kind): ((&String, &String), &Kind)| {
        let (me, why) = (id == me, call.hearing.why_not(id));
        let away = why == Some(Why::OutOfTouch);
        let speaking = if me { talking && !call.held } else { speaks(id) };
        let urgent = call.urgent.contains(id);
        let marks = [
            (me, "you"),
            (*kind == Kind::Recorder, "recorder"),
            (*kind == Kind::Gateway, "gateway"),
            (*kind == Kind::Radio, "radio"),
            (view.holders.contains_key(id), "handset"),
            (speaking, "speaking"),
            (me && call.not_following.contains(id), "cannot hear"),
        ];
        let marks = marks.iter().filter(|mark| mark.0).map(|mark| mark.1);
        let first = urgent.then_some("urgent").into_iter().chain(call.vetting.mark(id));
        let marks = first.chain(marks).chain(why.map(Why::mark)).collect();
        let verified = call.vetting.verified.iter().find(|one| one.device == *id && !me);
        let callsign = verified.map(|one| one.callsign.clone());
        MemberRow {
            id: id.clone(),
            name: call.vetting.title(name, id),
            cited: call.vetting.cite(name, id),
            spelling: Name::plain(name),
            callsign,
            holder: view.holders.get(id).cloned(),
            vouched_by: call.vetting.holder(id).and_then(|it| it.vouched_by.clone()),
            marks,
            me,
            speaking,
            urgent,
            away,
        }
    };
    // After a regroup, or beside a call without a majority, they may still be heard.
    let dropped = |tag: &String| {
        let is_theirs = |id: &&String| tag.ends_with(&names::tag("", id));
        let speaking = call.playing.iter().filter(is_theirs).any(speaks);
        let urgent = call.urgent.iter().any(|id| is_theirs(&id));
        let marks = [(urgent, "urgent"), (speaking, "speaking"), (true, "dropped")];
        MemberRow {
            id: tag.clone(),
            name: call.title_of_dropped(tag),
            cited: call.title_of_dropped(tag),
            spelling: Name::plain(tag),
            callsign: None,
            holder: None,
            vouched_by: None,
            marks: marks.iter().filter(|mark| mark.0).map(|mark| mark.1).collect(),
            me: false,
            speaking,
            urgent,
            away: !speaking,
        }
    };
    let members = view.members.iter().zip(&view.devices).zip(&view.kinds).map(member);
    let mut people = members.chain(call.dropped.iter().map(dropped)).collect();
    sort(&mut people, |person: &MemberRow| &person.name);
    people
}

fn ask(poll: &PollReport, call: &str) -> Ask {
    let subject = &poll.subject;
    let question = match poll.motion {
        MotionReport::Expel if poll.about_me && poll.yes >= poll.needed => {
            format!("The others have voted to expel you from {call}")
        }
        _ if poll.about_me => format!("The others are voting on expelling you from {call}"),
        MotionReport::Admit => format!("Let {subject} into {call}?"),
        MotionReport::Expel => format!("Expel {subject} from {call}?"),
    };
    let answerable = poll.mine.is_none() && !poll.about_me;
    Ask { number: poll.number, question, tally: wording::tally(poll), answerable }
}

fn ask_to_let_in(doubt: &DoubtReport, call: &str) -> Option<Ask> {
    let question = format!("Let {} into {call}?", doubt.subject);
    Some(Ask { number: doubt.number?, question, tally: wording::doubt(doubt), answerable: true })
}

fn regroup(call: &CallState, on_channel: bool) -> Option<&'static str> {
    let afresh = "If the others are gone for good, regroup: those still here go on in a new call.";
    let left_out =
        "Somebody in reach cannot talk with you in this call. Regroup to talk in a new one.";
    let follow = "Others have gone on in a new call. Regroup to follow them.";
    let is_left_out = call.refusal.as_ref().is_some_and(|why| why.reason == Reason::CutOff);
    let stalled =
        "The call lets nobody in at present. If that lasts, regroup to talk in a new one.";
    let is_stalled = call.refusal.as_ref().is_some_and(|why| why.reason == Reason::Stalled);
    match (&call.regroup_offer, call.phase) {
        // Any call that the others found bars this device.
        _ if call.hearing.standing == Standing::VotedOut => None,
        (Some(to), _) if *to == call.view.call => Some(wording::UNPROVEN_OFFER),
        (Some(_), _) => Some(follow),
        (None, PhaseReport::CutOff | PhaseReport::Returning) if is_left_out => Some(left_out),
        // A guest has nothing to regroup from.
        (None, PhaseReport::Joining) if is_left_out && on_channel => Some(left_out),
        (None, PhaseReport::Live | PhaseReport::Returning) if is_stalled => Some(stalled),
        (None, PhaseReport::Joining) if is_stalled && on_channel => Some(stalled),
        (None, PhaseReport::CutOff) => Some(afresh),
        (None, PhaseReport::Returning) => call.refusal.as_ref().map(|_| afresh),
        (None, _) => None,
    }
}
