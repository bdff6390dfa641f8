//! The member who gathers a call's answers also sums it up for each watcher, as its own screen shows it, with
//! its alerts. Every device tells of its own alerts too, so that neither they nor their ends wait for a gatherer.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_node::{
    Body, CallId, CallStatus, Channel, Context, Held, NoteId, OrderId, OrgId, Phase, Tidings, Time,
};

use super::bulletin::{Bulletin, MAX_ENDED, PostedAlert};
use super::summary::Summary;
use crate::session::Session;

/// How often a watcher is told that a bulletin holds, or of a change. An alert does not wait for that.
const BEAT: Duration = Duration::from_secs(3);
const ANCESTORS: usize = 3;

/// What each watcher was last told of each channel.
#[derive(Default)]
pub(super) struct Posting(BTreeMap<(OrderId, Channel), Told>);

#[derive(Default)]
struct Told {
    /// None if the watcher may lack it.
    bulletin: Option<Bulletin>,
    /// When the next word is due.
    due: Time,
    /// See [`Bulletin::write`].
    next_alert: usize,
}

impl Session {
    /// Gives when it is next due.
    pub(in crate::session) fn review_board(
        &mut self,
        cx: &mut Context,
        statuses: &[CallStatus],
    ) -> Option<Time> {
        self.open_bulletins(cx);
        let watches =
            Vec::from_iter(cx.peer.watches().map(|it| (it.id(), it.warrant.organisation)));
        let mut before = std::mem::take(&mut self.watching.posting.0);
        let drafts = if watches.is_empty() { Vec::new() } else { self.drafts(cx, statuses) };
        for ((organisation, channel), draft, summed) in drafts {
            for (watch, _) in watches.iter().filter(|it| it.1 == organisation) {
                let key = (*watch, channel.clone());
                let mut told = before.remove(&key).unwrap_or_default();
                let is_same = told.bulletin.as_ref().is_some_and(|it| it.has_alerts_of(&draft));
                if !is_same || told.due <= cx.now {
                    let summary = summed.map(|status| self.sum_up(cx, status));
                    told.post(cx, &key, Bulletin { summary, ..draft.clone() });
                }
                self.watching.posting.0.insert(key, told);
            }
        }
        for (key, mut told) in before {
            match watches.iter().any(|it| it.0 == key.0) {
                true => told.post(cx, &key, Bulletin::default()),
                // It may have nothing more to say by the time that this watcher is back.
                false => _ = self.watching.posting.0.insert(key, Told::default()),
            }
        }
        self.watching.posting.0.values().map(|it| it.due).filter(|due| *due > cx.now).min()
    }

    /// Each channel of which there is something to say: its alerts, and its call if this device sums that up.
    fn drafts<'a>(
        &self,
        cx: &Context,
        statuses: &'a [CallStatus],
    ) -> Vec<((OrgId, Channel), Bulletin, Option<&'a CallStatus>)> {
        let ours =
            |channel: Option<&Channel>| Some((cx.peer.card()?.organisation(), channel?.clone()));
        let mut teams = BTreeMap::new();
        for status in statuses.iter().filter(|it| self.calls[&it.branch_id].is_shown()) {
            let team = match &status.view {
                Some(view) => view.charter.channel.clone(),
                None => ours(status.channel.as_ref()),
            };
            team.into_iter().for_each(|team| _ = teams.entry(team).or_insert(Some(status)));
        }
        if teams.is_empty() {
            let first = ours(cx.peer.card().and_then(|card| card.channels().iter().next()));
            teams.extend(first.map(|team| (team, None)));
        }
        let is_alert = |it: &&Held| matches!(it.note.body, Body::Alert(_));
        let alerts = Vec::from_iter(cx.peer.board().all().filter(is_alert));
        let is_own = |it: &Held| it.note.author == self.device;
        // Its person may have been moved since, and an end is only an id. So any one channel takes these.
        let stands_in = |call_id: CallId| {
            alerts.iter().any(|it| it.stands() && is_own(it) && it.note.call_id == call_id)
        };
        let mut cancels = Vec::from_iter(
            alerts.iter().copied().filter(|it| is_own(it) && !stands_in(it.note.call_id)),
        );
        let draft = |(team, status): ((OrgId, Channel), Option<&'a CallStatus>)| {
            let summed = status.filter(|_| cx.peer.summed_up().any(|it| *it == team));
            let call_id = status.map(|it| it.branch_id.call_id());
            let here = alerts.iter().copied().filter(|it| Some(it.note.call_id) == call_id);
            let here = Vec::from_iter(here.filter(|it| summed.is_some() || is_own(it)));
            let posted = |Held { note, .. }: &Held| {
                let name = self.somebody(note.call_id, &note.author, Some(&note.name)).subject;
                PostedAlert::new(note.id(), &name, note.body.text())
            };
            let alerts = Vec::from_iter(here.iter().filter(|it| it.stands()).map(|it| posted(it)));
            let ended = latest_ends([std::mem::take(&mut cancels), here]);
            let has_news = summed.is_some() || !alerts.is_empty() || !ended.is_empty();
            has_news.then_some((team, Bulletin { alerts, ended, summary: None }, summed))
        };
        teams.into_iter().filter_map(draft).collect()
    }

    fn sum_up(&self, cx: &Context, status: &CallStatus) -> Summary {
        let (call_id, view) = (status.branch_id.call_id(), status.view.as_deref());
        let lost = self.hearing(cx, status).lost;
        let people = view.into_iter().flat_map(|it| &it.seats).filter(|it| it.kind.is_person());
        // A call of two cannot vote it out.
        let people = people.filter(|it| cx.peer.out(&it.device).is_none());
        let present =
            people.map(|seat| &seat.device).filter(|seat| lost.iter().all(|it| it.who != **seat));
        let is_guest =
            |it: &&_| self.notes.people.get(&call_id).is_some_and(|all| all.is_guest(it));
        let guests = present.clone().chain(lost.iter().map(|it| &it.who)).filter(is_guest).count();
        let missing = lost.iter().map(|it| {
            (self.somebody(call_id, &it.who, None).subject, it.seconds.map(|it| it as u32))
        });
        let ancestors = view.into_iter().flat_map(|it| &it.charter.ancestors).map(|it| it.0);
        // The last is the channel's gate, which all its calls have.
        let count =
            view.map_or(0, |it| it.charter.ancestors.len().saturating_sub(1).min(ANCESTORS));
        let calls = view.map(|_| status.branch_id).into_iter().chain(ancestors.take(count));
        let links = cx.peer.routes(status.branch_id);
        let links = || links.iter().filter(|it| it.in_touch).map(|it| &it.health);
        let loss = links().filter_map(|it| it.route_loss).fold(0.0, f32::max);
        Summary {
            calls: calls.map(|it| std::array::from_fn(|at| it.0[at])).collect(),
            present: if view.is_some() { present.count() as u32 } else { 1 },
            lost: lost.len() as u32,
            missing: missing.collect(),
            lacks_majority: matches!(status.phase, Phase::CutOff | Phase::Returning),
            loss_percent: (100.0 * loss).round() as u8,
            round_trip_ms: links()
                .map(|it| it.round_trip.as_millis() as u32)
                .max()
                .unwrap_or_default(),
            release: env!("CARGO_PKG_VERSION").into(),
            other_release: !self.whereabouts.other_versions.is_empty(),
            guests: guests as u32,
        }
    }
}

impl Told {
    fn post(&mut self, cx: &mut Context, (watch, channel): &(OrderId, Channel), new: Bulletin) {
        let last = self.bulletin.as_ref();
        let tidings = match last {
            Some(last) if new.is_like(last) && self.next_alert == 0 => Tidings::Same,
            _ if !new.alerts.is_empty() => Tidings::Urgent,
            Some(last) if !new.has_alerts_of(last) => Tidings::Urgent,
            _ => Tidings::News,
        };
        // Ends alone need no beats, or everybody who has ever raised an alert would send those.
        if tidings != Tidings::Same || new.summary.is_some() || !new.alerts.is_empty() {
            let bytes = new.clone().write(&mut self.next_alert);
            cx.peer.post_summary(cx.now, (*watch, channel), &bytes, tidings);
        }
        if tidings != Tidings::Same {
            self.bulletin = Some(new);
        }
        self.due = cx.now + BEAT;
    }
}

/// The ids that these lists of alerts, each oldest first, show to be over. The lists share the room.
fn latest_ends(lists: [Vec<&Held>; 2]) -> Vec<NoteId> {
    let lists = lists.map(|list| {
        let ids = list.into_iter().rev().flat_map(|it| {
            (!it.stands()).then(|| it.note.id()).into_iter().chain(it.note.ends.first().copied())
        });
        Vec::from_iter(ids.take(2 * MAX_ENDED))
    });
    let mut ended = Vec::new();
    for id in (0..2 * MAX_ENDED).flat_map(|at| lists.iter().filter_map(move |it| it.get(at))) {
        ended.extend((ended.len() < MAX_ENDED && !ended.contains(id)).then_some(*id));
    }
    ended
}
