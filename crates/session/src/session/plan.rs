//! A deputy's commands, and what the person meets when the plan changes or their card is revoked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use muster_node::{
    Act, Awaited, BranchId, Channel, Context, Desk, DeviceId, Offered, Out, PlanEdit, PlanNews,
    Refusal, Time,
};

use super::call::CallStage;
use super::saving::{Reply, Then};
use super::{Session, Subscriber};
use crate::failure::{Failure, Reason};
use crate::org::plan::{Change, PlanReport, Signed, Voided};
use crate::report::Report;

/// How long a deputy's command waits for those whom it has moved, and how often it looks.
const HANDING_OVER: Duration = Duration::from_millis(2_500);
const LOOK: Duration = Duration::from_millis(50);
/// So many of the deeds that come together are announced.
const MAX_TOLD: usize = 4;
const UNANSWERED: &str = "the walk-in's device did not answer, so nothing was signed. It must be on this network, and still show that code";
const UNCONFIRMED: &str = "the walk-in is enrolled, but their device has not said that it has the card. If it shows none, try again";
const OVERTAKEN: &str = "that period had been closed, so this change has ended with it, but for kept channels. Give the command again if it is meant for the new period";

#[derive(Default)]
pub struct PlanWatch {
    commands: Vec<PlanCommand>,
    /// What a deputy has been told is void.
    voided: Vec<Voided>,
    /// Whether the office's notice about this device has been seen in this run.
    has_erased: bool,
}

struct PlanCommand {
    signed: Signed,
    /// Callsigns, by device.
    moved: BTreeMap<DeviceId, String>,
    is_enrolment: bool,
    /// The period with which it would end.
    period: Option<u16>,
    until: Time,
    sink: Subscriber,
}

impl PlanWatch {
    pub fn is_waiting(&self) -> bool {
        !self.commands.is_empty()
    }
}

impl Session {
    pub(super) fn change_plan(
        &mut self,
        cx: &mut Context,
        edit: &PlanEdit,
        sink: Subscriber,
    ) -> Result<(), Failure> {
        let refused = |why| Reason::NotPossible.because(why);
        cx.peer.desk().map_err(refused)?;
        self.refuse_if_out(cx)?;
        // The peer keeps only the last offer's outcome.
        self.review_plan(cx);
        let before = cx.peer.plan().to_plan();
        let acts = cx.peer.change_plan(cx.now, edit).map_err(refused)?;
        let before = before.read(cx.peer.notices());
        let desk = cx.peer.card().and_then(|card| Desk::new(card, before).ok());
        let named = acts.iter().filter_map(|act| Some(&act.assignment()?.1.channel));
        let new = BTreeSet::from_iter(named).into_iter();
        let new = new.filter(|it| !desk.iter().any(|desk| desk.knows(it))).cloned().collect();
        let moves = acts.iter().filter(|act| matches!(act, Act::Move { .. }));
        let moved = moves.filter_map(Act::subject).filter(|it| it.device != self.device);
        let moved = moved.map(|it| (it.device, it.callsign.to_string())).collect();
        let by = cx.peer.card().map_or("", |card| card.credential().callsign.as_str());
        let off = acts.iter().flat_map(|act| act.off().iter().map(move |channel| (act, channel)));
        let idle = off.filter(|(act, channel)| before.is_idle(act, channel));
        let idle =
            idle.filter_map(|(act, it)| Some((act.subject()?.callsign.to_string(), it.clone())));
        let were_not_on = idle.collect();
        let is_enrolment = matches!(edit, PlanEdit::Enrol(_));
        let until = cx.now + HANDING_OVER * u32::from(!acts.is_empty() && !is_enrolment);
        self.plan.commands.push(PlanCommand {
            signed: Signed { were_not_on, ..Signed::new(by, &acts, new) },
            moved,
            is_enrolment,
            period: acts.iter().any(|it| it.moved().is_some()).then(|| before.period()),
            until,
            sink,
        });
        Ok(())
    }

    /// Answers the commands that have waited enough, and erases a revoked card. Gives when it is next due.
    pub(super) fn review_plan(&mut self, cx: &mut Context) -> Option<Time> {
        let is_noticed = cx.peer.out(&self.device) == Some(Out::Noticed);
        if is_noticed && !std::mem::replace(&mut self.plan.has_erased, true) {
            self.host.erase_secrets(cx);
        }
        cx.peer.review_watch();
        self.review_authors(cx);
        if self.is_shut(cx) {
            self.stop_replay();
            self.standby.positions.forget_others();
        }
        let told = self.plan.is_waiting().then(|| cx.peer.have_the_plan())?;
        let is_over = |it: &mut PlanCommand| {
            let is_handed = !it.moved.is_empty() && it.moved.keys().all(|it| told.contains(it));
            !cx.peer.is_signing() && (is_handed || cx.now >= it.until || self.is_stopping)
        };
        for command in Vec::from_iter(self.plan.commands.extract_if(.., is_over)) {
            let PlanCommand { signed, mut moved, is_enrolment, period, sink, .. } = command;
            moved.retain(|device, _| !told.contains(device));
            let signed =
                Signed { told: told.len(), not_yet: moved.into_values().collect(), ..signed };
            let failure = match cx.peer.offered().filter(|_| is_enrolment) {
                _ if self.is_shut(cx) => self.refuse_if_out(cx).err(),
                Some(Offered::Unanswered) => Some(Reason::Unreachable.because(UNANSWERED)),
                Some(Offered::Unconfirmed) => Some(Reason::Unreachable.because(UNCONFIRMED)),
                _ if period.is_some_and(|it| it < cx.peer.plan().period()) => {
                    Some(Reason::NotPossible.because(OVERTAKEN))
                }
                Some(Offered::Shown) | None => None,
            };
            let report = failure.map_or(Report::Plan(PlanReport::Signed(signed)), Report::Error);
            self.audience.reply(Reply::new(Awaited::Lists, vec![report], &sink).then(Then::Stored));
        }
        self.plan.is_waiting().then(|| cx.now + LOOK)
    }

    pub(super) fn handle_plan(
        &mut self,
        cx: &mut Context,
        PlanNews { deeds, gained, lost }: PlanNews,
    ) {
        self.next_review = self.next_review.map(|_| cx.now);
        self.recount_orders(cx);
        let plan = cx.peer.plan();
        let valid = deeds.iter().filter(|deed| !plan.is_void(deed));
        self.log.iter_mut().for_each(|log| log.handle_deeds(cx.peer, &deeds));
        let concerns = |act: &Act| match act {
            Act::Revocation(_) | Act::Reinstatement { .. } | Act::Closing { .. } => true,
            _ => act.subject().is_some_and(|it| it.device == self.device),
        };
        let others = valid.filter(|it| it.by.deputy != self.device && concerns(&it.act));
        let mut news =
            Vec::from_iter(others.take(MAX_TOLD).map(|it| PlanReport::Changed(Change::of(it))));
        let ended = deeds.iter().filter_map(|deed| match deed.act {
            Act::Closing { period, .. } if deed.by.deputy != self.device => Some(period),
            _ => None,
        });
        let ended = ended.filter(|period| plan.has_moved_anybody(&self.device, *period));
        news.extend(ended.map(|it| PlanReport::Ended { period: u32::from(it) + 1 }));
        let voided = cx.peer.card().filter(|it| it.is_deputy()).map(|_| Voided::all(plan));
        let known = std::mem::replace(&mut self.plan.voided, voided.unwrap_or_default());
        let new = self.plan.voided.iter().filter(|it| !known.contains(it));
        news.extend(new.cloned().map(PlanReport::Voided));
        if !(gained.is_empty() && lost.is_empty()) {
            news.push(PlanReport::Reassigned { on: gained.clone(), off: lost.clone() });
            self.sound.iter().for_each(|sound| sound.sound(muster_voice::Tone::Question));
        }
        news.into_iter().for_each(|it| self.tell_once_begun(Report::Plan(it)));

        let own = deeds.iter().filter(|deed| !plan.is_void(deed));
        let own = own.filter_map(|deed| deed.act.assignment()).filter(|it| *it.0 == self.device);
        let assigned = BTreeSet::from_iter(
            own.filter(|it| it.1.period >= plan.period()).map(|it| &it.1.channel),
        );
        self.follow_plan(cx, &assigned, (&gained, &lost));
    }

    /// Goes to the channels that have just been `assigned` or `gained`, and gives up those that are `lost`.
    fn follow_plan(
        &mut self,
        cx: &mut Context,
        assigned: &BTreeSet<&Channel>,
        (gained, lost): (&[Channel], &[Channel]),
    ) {
        let Some(card) = cx.peer.card().cloned() else { return };
        let is_carded = |channel: &Channel| card.credential().channels.contains(channel);
        let left = Vec::from_iter(lost.iter().filter_map(|channel| Some(*self.on(channel)?.0)));
        let selected = self.sound.as_ref().and_then(|sound| sound.talk().selected());
        // An open microphone does not go along.
        left.iter().for_each(|id| self.mute(*id));
        // Whoever has left a channel that is not on their card has left only that assignment.
        lost.iter().filter(|it| !is_carded(it)).for_each(|it| self.stay_in(it));
        lost.iter().chain(gained).for_each(|it| self.ask_at_once(it));
        let is_bound = self.is_unattended() || !self.stays_up && left.is_empty();
        if is_bound || self.is_stopping || self.next_review.is_none() {
            return;
        }
        let is_next =
            |it: &&Channel| assigned.contains(it) || gained.contains(it) && !self.has_left(it);
        let mut next = Vec::from_iter(card.channels().iter().filter(is_next));
        let has_another = self.calls.iter().any(|(id, call)| call.is_shown() && !left.contains(id));
        let has_lapsed =
            lost.iter().any(|it| !(is_carded(it) || cx.peer.plan().is_off(&self.device, it)));
        // The move that says where to go may have come first.
        if next.is_empty() && !(self.stays_up || has_another) {
            let is_next = |it: &&Channel| !is_carded(it) || has_lapsed && !self.has_left(it);
            next.extend(card.channels().iter().filter(is_next));
        }
        for channel in &next {
            if !self.is_on(channel) {
                // It fails only for a channel that has been lost again since.
                _ = self.stand_by(cx, channel);
            }
        }
        let next = next.first().and_then(|channel| Some(*self.on(channel)?.0));
        if let Some(id) = next.filter(|_| selected.is_some_and(|it| left.contains(&it))) {
            self.choose(cx, id);
        }
    }

    /// The peer is hanging up in `id`, unasked.
    pub(super) fn handle_off_the_plan(&mut self, cx: &Context, id: BranchId) {
        self.left_unsent(cx, id).into_iter().for_each(|report| self.audience.tell(id, report));
        let has_another = self.calls.iter().any(|(other, call)| *other != id && call.is_shown());
        let why = match self.own_out(cx) {
            Some(Out::Noticed | Out::Revoked(_)) => Refusal::Revoked,
            Some(Out::Lapsed) | None => Refusal::Unassigned,
        };
        if let Some(call) = self.calls.get_mut(&id).filter(|call| call.is_open()) {
            call.stage = if call.is_shown() { CallStage::Leaving(cx.now) } else { CallStage::Over };
            call.put_out = (!has_another).then_some(why);
        }
    }

    /// Tells the person if the plan keeps the cancel of their alert from reaching `branch_id`.
    pub(super) fn warn_of_cancel(&mut self, cx: &Context, branch_id: BranchId, sink: &Subscriber) {
        let title = cx.peer.board().title(branch_id.call_id()).map(|(_, title)| title.clone());
        let is_lost = |title: &String| {
            let is_it = |it: &Channel| it.name().as_str() == title;
            let is_named = cx.peer.plan().has_moved(&self.device, |act| act.channels().any(is_it));
            !cx.peer.card().iter().flat_map(|it| it.channels()).any(is_it)
                && (is_named || self.is_shut(cx))
        };
        if let Some(call_name) = title.filter(is_lost) {
            let report = Report::Plan(PlanReport::Uncancelled { call_name });
            sink.clone().send(report.clone());
            self.audience.announce(report);
        }
    }
}
