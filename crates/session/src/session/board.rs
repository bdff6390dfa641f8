//! The board: every team on one page, for a card that may watch. And each call's part in that.

mod alerts;
mod bulletin;
mod posting;
mod summary;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use muster_node::{Channel, Context, DeviceId, OrgId, PostAge, PostKey, PulseKey, Pulses};

use self::alerts::KeptAlerts;
use self::bulletin::{Bulletin, PostedAlert};
use self::posting::Posting;
use self::summary::Summary;
use super::saving::Reply;
use super::{Session, Subscriber};
use crate::failure::{Failure, Reason};
use crate::ports::Saved;
use crate::report::{BoardAlert, BoardReport, BoardRow, BoardState, MissingPerson, Report};

/// A summary that has had no beat for this long counts as silence.
const SILENT_AFTER: Duration = Duration::from_secs(9);
/// For so long a silent call is shown beside another of its channel that has not taken its place.
const APART_FOR: Duration = Duration::from_secs(15 * 60);
/// A link is poor if it loses so many percent, or takes so many milliseconds there and back.
const POOR: (u8, u32) = (15, 1_500);

/// What the session keeps beside the peer's watches.
pub struct Watching {
    posters: BTreeMap<PostKey, Poster>,
    posting: Posting,
    alerts: KeptAlerts,
    /// The edition of the shelf that has this device's watch, until the disk has taken that.
    unsaved: Option<u64>,
}

/// What has been made of one post of this device's watch.
#[derive(Default)]
struct Poster {
    /// The latest to come, and what is in it.
    sealed: Arc<[u8]>,
    opened: Option<Arc<Opened>>,
    pulses: Pulses,
    /// The latest with a true pulse, when it was made, and when that was. The board shows nothing else.
    proved: Option<(Arc<Opened>, PostAge, PostAge)>,
}

struct Opened {
    poster: DeviceId,
    channel: Channel,
    pulse_key: PulseKey,
    /// None once its poster no longer sums that channel up.
    summary: Option<Summary>,
}

/// One call of a channel, or one side of a split.
struct Part<'a> {
    summary: &'a Summary,
    made: Duration,
    age: Duration,
}

impl Watching {
    pub fn new(saved: &Saved, organisation: Option<OrgId>) -> Self {
        let alerts = KeptAlerts::new(saved, organisation);
        Self { posters: BTreeMap::new(), posting: Posting::default(), alerts, unsaved: None }
    }
}

impl Session {
    /// How every team stands. The first look begins the watch.
    pub fn board(&mut self, cx: &mut Context) -> Result<BoardReport, Failure> {
        let me = self.device;
        cx.peer.review_watch();
        let is_new = !cx.peer.watches().any(|it| it.sender() == me);
        if is_new {
            cx.peer.set_watching(true)?;
            self.watching.unsaved = Some(cx.peer.orders().edition());
        }
        self.open_bulletins(cx);
        let roll = cx.peer.roll();
        let channels = roll.teams.keys();
        let mut parts = BTreeMap::from_iter(channels.map(|it| (it, Vec::new())));
        for (key, _) in cx.peer.orders().own_watch().into_iter().flat_map(|it| it.posts.iter()) {
            let proved = self.watching.posters.get(&key).and_then(|it| it.proved.as_ref());
            let Some((opened, made, fresh)) = proved else { continue };
            let Opened { poster, channel, summary, .. } = &**opened;
            let (made, age) = (made.at(cx.now), fresh.at(cx.now));
            if let Some(summary) = summary.as_ref().filter(|_| cx.peer.out(poster).is_none()) {
                parts.entry(channel).or_default().push(Part { summary, made, age });
            }
        }
        let mut alerts = BTreeMap::<_, Vec<_>>::new();
        for (channel, alert) in self.watching.alerts.standing() {
            alerts.entry(channel).or_default().push(shown(alert));
            parts.entry(channel).or_default();
        }
        let mut rows = Vec::from_iter(parts.into_iter().map(|(channel, parts)| {
            row(channel, roll.size(channel), parts, alerts.remove(channel).unwrap_or_default())
        }));
        crate::names::sort(&mut rows, |it| &it.channel);
        rows.sort_by_key(|it| it.state);
        Ok(BoardReport { is_new, knows_teams: roll.knows_teams, teams: rows })
    }

    /// The board is shown whatever the disk does. But the command succeeds only once the watch is saved.
    pub(super) fn serve_board(
        &mut self,
        cx: &mut Context,
        sink: &mut Subscriber,
    ) -> Result<(), Failure> {
        sink.send(Report::Board(self.board(cx)?));
        if self.watching.unsaved.is_some() {
            self.once_orders_saved(cx, Vec::new(), sink);
        }
        Ok(())
    }

    /// Takes a team's alerts off this device's board: all, or those with these `ids`, which a screen has shown.
    pub(super) fn clear_board(
        &mut self,
        cx: &mut Context,
        channel: &Channel,
        ids: Option<Vec<String>>,
        sink: &mut Subscriber,
    ) -> Result<(), Failure> {
        let is_meant =
            |it: &PostedAlert| ids.as_ref().is_none_or(|ids| ids.contains(&shown(it).id));
        let count = self.watching.alerts.remove(|of, it| of == channel && is_meant(it));
        if count == 0 {
            return Err(
                Reason::NotPossible.because(format!("the board has no such alert of {channel}"))
            );
        }
        self.watching.alerts.save(cx, &*self.host);
        sink.send(Report::BoardCleared { channel: channel.to_string(), count });
        self.audience.reply(Reply::once_kept(sink));
        Ok(())
    }

    /// The teams with an alert that only this device's board shows, newest first.
    pub(super) fn alarmed_teams(&self, cx: &Context) -> Vec<String> {
        let standing = self.watching.alerts.standing().rev();
        let is_watching = cx.peer.orders().own_watch().is_some();
        let unseen = standing.filter(|it| is_watching && cx.peer.board().get(it.1.id).is_none());
        let mut teams = BTreeSet::new();
        unseen.filter(|it| teams.insert(&it.0)).map(|it| it.0.to_string()).collect()
    }

    /// The names of those who watch this device's teams.
    pub(super) fn watchers(&self, cx: &Context) -> Vec<String> {
        let others = cx.peer.watches().filter(|it| it.sender() != self.device);
        others.map(|it| format!("{} ({})", it.warrant.name, it.warrant.callsign)).collect()
    }

    /// Opens those that have come since the last time. It is done as they come, so that no look holds audio up.
    fn open_bulletins(&mut self, cx: &mut Context) {
        self.watching.unsaved.take_if(|it| cx.peer.orders().has_saved(*it) == Some(true));
        let Some(watch) = cx.peer.orders().own_watch() else { return };
        let is_new = |key: &PostKey, sealed| {
            self.watching.posters.get(key).is_none_or(|it| !Arc::ptr_eq(&it.sealed, sealed))
        };
        let new = watch.posts.iter().filter(|(key, post)| is_new(key, &post.sealed));
        let (id, new) =
            (watch.order.id(), Vec::from_iter(new.map(|(key, post)| (key, post.sealed.clone()))));
        if !new.is_empty() {
            self.watching.posters.retain(|key, _| watch.posts.sealed(*key).is_some());
        }
        let mut fresh = Vec::new();
        for (key, sealed) in new {
            let opened = cx.peer.open_summary(id, key, &sealed).and_then(|it| {
                let (poster, channel, pulse_key) = (it.poster, it.channel, it.pulse_key);
                let bulletin = Bulletin::read(&it.bytes)?;
                if cx.peer.out(&poster).is_none() {
                    fresh.extend(self.watching.alerts.take(&channel, &bulletin));
                }
                Some(Arc::new(Opened { poster, channel, pulse_key, summary: bulletin.summary }))
            });
            let poster = self.watching.posters.entry(key).or_default();
            (poster.sealed, poster.opened) = (sealed, opened);
        }
        self.watching.alerts.save(cx, &*self.host);
        // One that has come by a call has its own siren, and a radio is to air no other team's.
        if fresh.iter().any(|id| cx.peer.board().get(*id).is_none()) && !self.is_gateway() {
            self.sound_siren(cx.now);
        }
        for (key, post) in cx.peer.orders().own_watch().into_iter().flat_map(|it| it.posts.iter()) {
            if let Some(Poster { opened: Some(opened), pulses, proved, .. }) =
                self.watching.posters.get_mut(&key)
                && pulses.take(opened.pulse_key, post)
            {
                *proved = Some((opened.clone(), post.made, post.fresh));
            }
        }
    }
}

fn shown(PostedAlert { id, name, text }: &PostedAlert) -> BoardAlert {
    let id = format!("{:016x}", u64::from_be_bytes(id.0));
    BoardAlert { id, name: name.clone(), text: text.clone() }
}

fn row(
    channel: &Channel,
    cards: Option<u32>,
    mut parts: Vec<Part>,
    alerts: Vec<BoardAlert>,
) -> BoardRow {
    // If a poster is lost, its last word is that all is well. So one that misses somebody comes first.
    let size = |it: &Summary| std::cmp::Reverse((it.lost > 0, it.present));
    parts.sort_by_key(|it| (it.age >= SILENT_AFTER, size(it.summary), it.age));
    let heard = parts.partition_point(|it| it.age < SILENT_AFTER);
    let mut silent = parts.split_off(heard);
    silent.sort_by_key(|it| it.age);
    // Whoever sums up that call now, or its successor, also says who is missing from it.
    let is_apart = |it: &Part| {
        it.age < APART_FOR && !parts.iter().any(|live| live.summary.follows(it.summary))
    };
    let (has_silent_part, is_heard) = (silent.iter().any(is_apart), !parts.is_empty());
    let shown = if is_heard { &parts[..] } else { &silent[..silent.len().min(1)] };
    let alert_count = alerts.len() as u32;
    let state = if alert_count > 0 { BoardState::Alert } else { BoardState::Unheard };
    let channel = channel.to_string();
    let mut row = BoardRow { channel, state, cards, alerts, alert_count, ..BoardRow::default() };
    let Some(Part { summary, made, age }) = shown.first() else { return row };
    let since = |it: &(String, Option<u32>)| MissingPerson {
        name: it.0.clone(),
        seconds: it.1.map(|seconds| u64::from(seconds) + made.as_secs()),
    };
    let worst = shown.iter().map(|it| (it.summary.loss_percent, it.summary.round_trip_ms));
    (row.loss_percent, row.round_trip_ms) = worst.fold((0, 0), |a, b| (a.0.max(b.0), a.1.max(b.1)));
    (row.present, row.expected) = (summary.present, summary.present + summary.lost);
    (row.missing, row.age_seconds) =
        (summary.missing.iter().map(since).collect(), Some(age.as_secs()));
    (row.release, row.other_release) = (Some(summary.release.clone()), summary.other_release);
    (row.frozen, row.has_call) = (summary.lacks_majority, !summary.calls.is_empty());
    (row.is_silent, row.guests) = (!is_heard, summary.guests);
    row.apart =
        is_heard && (has_silent_part || parts.iter().any(|it| !summary.follows(it.summary)));
    let is_poor = row.loss_percent >= POOR.0 || row.round_trip_ms >= POOR.1;
    let is_missed = shown.iter().any(|it| it.summary.lost > 0 || it.summary.lacks_majority);
    row.state = match () {
        _ if row.alert_count > 0 => BoardState::Alert,
        _ if !is_heard => BoardState::Silent,
        _ if is_missed || row.apart => BoardState::Missing,
        _ if is_poor || row.other_release => BoardState::Poor,
        _ if row.present <= 1 && cards.is_none_or(|it| it > 1) => BoardState::Alone,
        _ => BoardState::Good,
    };
    row
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_call_keeps_its_row_amber_until_another_poster_speaks_for_it() {
        let of = |calls: &[u8]| Summary {
            present: 4,
            calls: calls.iter().map(|it| [*it; 3]).collect(),
            ..Summary::default()
        };
        let row = |parts: &[(&Summary, u64)]| {
            let part = |&(summary, age)| Part {
                summary,
                made: Duration::ZERO,
                age: Duration::from_secs(age),
            };
            row(&"MED".parse().unwrap(), Some(8), parts.iter().map(part).collect(), Vec::new())
        };
        let state = |parts: &[(&Summary, u64)]| row(parts).state;
        let (first, successor, stranger) = (of(&[1]), of(&[2, 1]), of(&[3]));
        assert_eq!(state(&[]), BoardState::Unheard);
        assert_eq!(state(&[(&first, 8)]), BoardState::Good);
        assert_eq!(state(&[(&first, 9)]), BoardState::Silent);
        assert_eq!(state(&[(&first, 60), (&first, 1)]), BoardState::Good);
        assert_eq!(state(&[(&first, 60), (&successor, 1)]), BoardState::Good);
        assert_eq!(state(&[(&first, 60), (&stranger, 1)]), BoardState::Missing);
        assert_eq!(state(&[(&first, 2), (&stranger, 1)]), BoardState::Missing);
        let bereft = Summary { present: 3, lost: 1, ..of(&[1]) };
        assert_eq!(row(&[(&first, 5), (&bereft, 1)]).present, 3);
    }
}
