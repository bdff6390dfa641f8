//! The member who gathers a call's answers also sums it up for each watcher. It says what its own screen does.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_node::{CallStatus, Channel, Context, OrderId, OrgId, Phase, Time};

use super::summary::Summary;
use crate::session::Session;

/// How often a watcher is told that a summary holds, or of a change. An alert does not wait for that.
const BEAT: Duration = Duration::from_secs(3);
const ANCESTORS: usize = 3;
/// The most characters of an alert's words.
const ALERT_WORDS: usize = 80;

/// What each watcher was last told of each channel, and when the next word is due.
#[derive(Default)]
pub(super) struct Posting(BTreeMap<(OrderId, Channel), (Summary, Time)>);

impl Session {
    /// Gives when it is next due.
    pub(in crate::session) fn review_board(
        &mut self,
        cx: &mut Context,
        statuses: &[CallStatus],
    ) -> Option<Time> {
        self.open_summaries(cx);
        let watches =
            Vec::from_iter(cx.peer.watches().map(|it| (it.id(), it.warrant.organisation)));
        let channels = Vec::from_iter(cx.peer.summed_up().filter(|_| !watches.is_empty()).cloned());
        let mut before = std::mem::take(&mut self.watching.posting.0);
        for of @ (organisation, channel) in &channels {
            let is_its = |it: &&CallStatus| self.calls[&it.branch_id].is_shown() && is_on(it, of);
            let Some(status) = statuses.iter().find(is_its) else { continue };
            let alerts = cx
                .peer
                .board()
                .notes(status.branch_id.call_id())
                .filter(|it| it.is_standing_alert());
            let alerts = alerts.filter(|it| !it.is_cleared()).count() as u32;
            for (watch, _) in watches.iter().filter(|it| it.1 == *organisation) {
                let told = match before.remove(&(*watch, channel.clone())) {
                    Some((last, due)) if cx.now < due && last.alert_count == alerts => (last, due),
                    last => {
                        let summary = self.sum_up(cx, status);
                        let last = last.map(|it| it.0).filter(|last| summary.is_like(last));
                        let bytes = Summary::write(Some(summary.clone()));
                        cx.peer.post_summary(cx.now, (*watch, channel), &bytes, last.is_none());
                        (last.unwrap_or(summary), cx.now + BEAT)
                    }
                };
                self.watching.posting.0.insert((*watch, channel.clone()), told);
            }
        }
        for ((watch, channel), told) in before {
            match watches.iter().any(|it| it.0 == watch) {
                true => {
                    cx.peer.post_summary(cx.now, (watch, &channel), &Summary::write(None), true)
                }
                // It may have stopped summing up by the time that this watcher is back.
                false => {
                    _ = self.watching.posting.0.insert((watch, channel), (told.0, Time::default()))
                }
            }
        }
        self.watching.posting.0.values().map(|(_, due)| *due).filter(|due| *due > cx.now).min()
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
        let alerts =
            cx.peer.board().notes(call_id).filter(|it| it.is_standing_alert() && !it.is_cleared());
        let alerts = Vec::from_iter(alerts.map(|held| {
            let text = held.note.body.text().map(|it| it.chars().take(ALERT_WORDS).collect());
            (self.somebody(call_id, &held.note.author, Some(&held.note.name)).subject, text)
        }));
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
            alert_count: alerts.len() as u32,
            alerts,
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

fn is_on(status: &CallStatus, of: &(OrgId, Channel)) -> bool {
    match &status.view {
        Some(view) => view.charter.channel.as_ref() == Some(of),
        None => status.channel.as_ref() == Some(&of.1),
    }
}
