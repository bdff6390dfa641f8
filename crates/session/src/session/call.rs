//! What a session keeps track of in one call.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use muster_node::{
    BranchId, CallStatus, Channel, Context, DeviceId, Name, Phase, Refusal, Time, View,
};

use super::questions::Questions;
use super::safety::Milestones;
use super::speakers::SpeakerCounts;
use crate::hearing::{Missing, Watch};
use crate::names::{self, label};
use crate::org::Vetting;
use crate::report::{CallState, HowEnded, ViewReport};

/// How long a hang-up waits for the others to record it. With the exit, it is under 3 s.
pub const HANG_UP: Duration = Duration::from_millis(2_700);
/// How long a newcomer knocks unanswered. With the exit, it is under 10 s.
const UNANSWERED: Duration = Duration::from_secs(8);
/// How long a newcomer waits for a cut-off call to find its majority again.
const CUT_OFF: Duration = Duration::from_secs(30);

/// One call, from join to hang-up. All of it lasts through a move, but the view and the branch.
pub struct ShownCall {
    pub stage: CallStage,
    pub branch: ShownBranch,
    /// The last view of that branch that seated this peer.
    pub view: Option<Arc<View>>,
    /// The channel that it is a call of, or stands in for.
    pub channel: Option<Channel>,
    pub rung: bool,
    /// Whether a ring has led to it, or it has seated this peer with another, since the start.
    pub was_connected: bool,
    pub speakers: SpeakerCounts,
    pub watch: Watch,
    pub missing: Missing,
    /// Whether the person has asked to cancel the tickets, and no view shown here has done so.
    pub cancelling: bool,
    /// The first frame of each urgent press that was heard before there was a view.
    pub early_presses: BTreeMap<DeviceId, u32>,
    /// Whether sound that has no button, a file's or synthetic, is kept out of it.
    pub muted: bool,
    /// Whether a gateway or recorder is in it only because it was saved. Whoever listens through
    /// that device takes all that it plays for the call that was asked for.
    pub is_unasked: bool,
    /// What to say at its end, if the plan has made the peer hang up its last call.
    pub put_out: Option<Refusal>,
    /// When this peer's urgent press ends at the latest.
    pub urgent_until: Option<Time>,
    /// Whether no frame of that press has gone out yet.
    pub is_urgent_unsent: bool,
}

/// The branch that the person is in. A move begins it afresh.
pub struct ShownBranch {
    pub id: BranchId,
    /// Whether the peer has moved here from a seat on the channel.
    pub follows_seat: bool,
    /// When a newcomer was last known to be answered.
    pub answered_at: Time,
    pub milestones: Milestones,
    /// The revoked devices that the person has been told of.
    pub overheard_by: Vec<DeviceId>,
    /// The barred members that the person has been told of.
    pub shut_out: Vec<String>,
    /// Whether the person has been told that others on its channel are out of reach.
    pub is_apart: bool,
    /// Whether people come in by ticket, so that each new one is printed unasked.
    pub invites: bool,
    /// Whether a ticket is to be printed as soon as there is one.
    pub owes_ticket: bool,
    /// Whether the peer has been asked to cancel the tickets here: that request stays behind at a move.
    pub is_cancel_asked: bool,
    /// How often the tickets have changed.
    pub ticket_round: u32,
    /// Whether what this peer says is held back, because the network is full.
    pub held: bool,
    /// Why the person has been told to get a ticket, until the call is live again.
    pub needs_ticket: Option<Refusal>,
    /// Whether it was spare until the person gave a ticket for another of its branches.
    pub stands_in: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum CallStage {
    /// It was saved, and the person asked for another. The peer goes back into it if it can, but
    /// neither mentions it nor stays running for it until it has company there.
    Spare,
    /// The peer is in it, or stays until it is back in.
    Wanted,
    /// The peer asks for its first seat, and no quorum has seen to that since this time.
    Joining(Time),
    /// The peer hung up at this time.
    Leaving(Time),
    /// Nothing more is said of it, though the peer may yet have to tell the others.
    Over,
}

impl ShownBranch {
    pub fn new(id: BranchId) -> Self {
        Self {
            id,
            follows_seat: false,
            answered_at: Time::default(),
            milestones: Milestones::default(),
            overheard_by: Vec::new(),
            shut_out: Vec::new(),
            is_apart: false,
            invites: false,
            owes_ticket: false,
            is_cancel_asked: false,
            ticket_round: 0,
            held: false,
            needs_ticket: None,
            stands_in: false,
        }
    }
}

impl ShownCall {
    pub fn new(id: BranchId, stage: CallStage) -> Self {
        Self {
            stage,
            branch: ShownBranch::new(id),
            view: None,
            channel: None,
            rung: false,
            was_connected: false,
            speakers: SpeakerCounts::default(),
            watch: Watch::default(),
            missing: Missing::default(),
            cancelling: false,
            early_presses: BTreeMap::new(),
            muted: false,
            is_unasked: false,
            put_out: None,
            urgent_until: None,
            is_urgent_unsent: false,
        }
    }

    /// Whether the person has not hung up.
    pub fn is_open(&self) -> bool {
        matches!(self.stage, CallStage::Spare | CallStage::Wanted | CallStage::Joining(_))
    }

    /// Whether the person is in it or asks to be.
    pub fn is_shown(&self) -> bool {
        self.is_open() && self.stage != CallStage::Spare
    }

    /// Whether its sound goes to the loudspeaker, or to the file in its place.
    pub fn is_played(&self) -> bool {
        self.is_shown() && !self.is_unasked
    }

    /// The other person of a rung call of two, after whom the screens name it.
    pub fn partner(&self, me: DeviceId) -> Option<&Name> {
        let seats = &self.view.as_ref().filter(|view| self.rung && view.seats.len() == 2)?.seats;
        seats.iter().find(|seat| seat.device != me).map(|seat| &seat.name)
    }

    /// Why the peer has hung up, if it has done so by itself.
    pub fn desertion(&self) -> Option<HowEnded> {
        let alone = self.view.as_ref().is_some_and(|view| view.seats.len() == 1);
        (self.rung && self.is_open()).then_some(if alone {
            HowEnded::OtherLeft
        } else {
            HowEnded::OtherLost
        })
    }

    pub fn title(&self) -> &str {
        let name = self.view.as_ref().map(|view| &view.charter.name);
        name.or(self.channel.as_ref().map(Channel::name)).map_or("", |name| name.as_str())
    }

    /// After a restart, only the saved view names a call that has not seated the peer again.
    pub fn saved_title(&self, cx: &Context, id: BranchId) -> String {
        let saved = cx.peer.newest_views().find(|view| view.branch_id() == id);
        saved.map_or(self.title().to_owned(), |view| view.charter.name.to_string())
    }

    pub fn install(&mut self, view: Arc<View>) {
        // A ticket is a secret, and neither a channel nor a ring needs one.
        self.branch.invites |= view.charter.channel.is_none() && !view.charter.rung;
        let renewed = self.view.as_ref().is_none_or(|old| old.tickets != view.tickets);
        self.branch.owes_ticket |= self.branch.invites && renewed;
        self.branch.ticket_round += u32::from(renewed);
        if self.is_shown() || self.stage == CallStage::Spare && view.seats.len() > 1 {
            self.stage = CallStage::Wanted;
        }
        self.was_connected |= view.seats.len() > 1;
        self.branch.stands_in = false;
        self.branch.milestones.pass(&view);
        self.view = Some(view);
    }

    /// The refusal that a newcomer has by now put up with for long enough.
    pub fn lost_patience(&mut self, now: Time, status: &CallStatus) -> Option<Refusal> {
        let refusal = status.refusal.filter(|_| status.phase == Phase::Joining);
        refusal.filter(|refusal| self.has_had_enough_of(now, *refusal))
    }

    fn has_had_enough_of(&mut self, now: Time, refusal: Refusal) -> bool {
        let CallStage::Joining(since) = self.stage else { return false };
        if refusal != Refusal::Unreachable {
            self.branch.answered_at = now;
        }
        match refusal {
            Refusal::Stalled => {
                self.stage = CallStage::Joining(now);
                false
            }
            _ if self.waits_out(refusal) => false,
            Refusal::Unreachable => now - since.max(self.branch.answered_at) >= UNANSWERED,
            Refusal::CutOff => now - since >= CUT_OFF,
            _ => true,
        }
    }

    pub fn state(&self, cx: &Context, status: &CallStatus, questions: &Questions) -> CallState {
        let me = cx.peer.device();
        let view = status.view.as_deref();
        let unseated = || ViewReport {
            call: status.branch_id.to_string(),
            call_name: self.saved_title(cx, status.branch_id),
            ..ViewReport::default()
        };
        let names = |view: &View, devices: &mut dyn Iterator<Item = &_>| -> Vec<String> {
            devices.map(|device| label(view, device)).collect()
        };
        let dropped = |view: &View| {
            names(view, &mut view.absent.iter().filter(|one| one.dropped).map(|one| &one.device))
        };
        // Nobody answers in this call, but those who do are in a relative.
        let refusal = match status.refusal {
            Some(Refusal::Unreachable) => self.branch.needs_ticket.or(status.refusal),
            other => other,
        };
        CallState {
            origin: status.branch_id.call_id().to_string(),
            view: view.map_or_else(unseated, names::members),
            phase: status.phase.into(),
            vetting: Vetting {
                barred: Vetting::barred(cx.peer, status),
                ..Vetting::new(cx.peer, status.branch_id)
            },
            in_touch: view.map(|view| names(view, &mut status.in_touch.iter())).unwrap_or_default(),
            dropped: view.map(dropped).unwrap_or_default(),
            speakers: self.speakers.speakers(),
            last_spoke: self.speakers.last_spoke(cx.now),
            playing: self.speakers.playing(cx.now),
            held: self.branch.held,
            apart: self.branch.is_apart,
            urgent: Vec::from_iter(
                self.speakers
                    .urgent(cx.now)
                    .map(|(device, _)| device)
                    .chain(self.urgent_until.map(|_| me))
                    .map(|it| it.to_string()),
            ),
            urgent_unseated: (self.speakers.urgent(cx.now))
                .filter(|(device, _)| view.is_none_or(|view| view.seat(device).is_none()))
                .map(|(_, cited)| cited.to_owned())
                .collect(),
            safety_codes: view.map(|_| self.branch.milestones.codes()).unwrap_or_default(),
            polls: questions.list(cx, status),
            doubted: questions.doubts.list(status),
            regroup_offer: status.regroup_offer.map(|branch_id| branch_id.to_string()),
            refusal: refusal.map(|refusal| self.explain(refusal)),
            voted_on: status.voted_on,
            writable: status.writable && cx.peer.board().is_writable(),
            rung: self.rung,
            ticket_round: self.branch.ticket_round,
            ..CallState::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second in which a newcomer gives up, who is shown each refusal for so many seconds.
    fn gives_up(spells: &[(Refusal, usize)]) -> Option<u64> {
        let mut call = ShownCall::new(BranchId([0; 16]), CallStage::Joining(Time::default()));
        let shown = spells.iter().flat_map(|(it, seconds)| std::iter::repeat_n(*it, *seconds));
        let at = |second| Time::default() + Duration::from_secs(second);
        shown.zip(0..).find(|(it, second)| call.has_had_enough_of(at(*second), *it)).map(|it| it.1)
    }

    #[test]
    fn a_wait_for_the_people_uses_up_no_patience_with_an_outage() {
        use Refusal::{CutOff, Stalled, Unreachable};
        assert_eq!(gives_up(&[(Unreachable, 60)]), Some(8));
        assert_eq!(gives_up(&[(CutOff, 60)]), Some(30));
        assert_eq!(gives_up(&[(Stalled, 36), (Unreachable, 60)]), Some(35 + 8));
        assert_eq!(gives_up(&[(Stalled, 36), (CutOff, 60)]), Some(35 + 30));
        assert_eq!(gives_up(&[(CutOff, 10), (Unreachable, 3), (CutOff, 60)]), Some(30));
    }
}
