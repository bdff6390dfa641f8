//! Keeping a peer that is up on every channel of its card, except those that the person has left.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_node::{BranchId, Card, Channel, Context, DeviceId, Opening, Time, View};

use super::Session;
use super::call::{CallStage, ShownCall};
use super::desk::KeptDesk;
use super::positions::Positions;
use crate::failure::Failure;
use crate::ports::{HostPort, Saved, Setting};
use crate::report::{ChannelPlace, ChannelState, Report};

/// How long a channel that has refused this peer is let be. It doubles each time.
const FIRST_REST: Duration = Duration::from_secs(10);
const LONGEST_REST: Duration = Duration::from_secs(600);

pub struct Standby {
    left: BTreeMap<Channel, Option<DeviceId>>,
    /// When each channel was last asked, and how long it is then let be.
    asked: BTreeMap<Channel, (Time, Duration)>,
    /// Whether the disk has yet to be given [`Self::left`].
    changed: bool,
    pub(super) desk: KeptDesk,
    pub(super) positions: Positions,
}

impl Standby {
    /// If the list is damaged, it stays out of every channel: any of them may have been left.
    pub fn new(
        (me, card): (DeviceId, Option<&Card>),
        settings: &BTreeMap<Setting, Saved>,
        host: &dyn HostPort,
    ) -> Self {
        let saved = |setting| settings.get(&setting).cloned().unwrap_or_default();
        let read = |line: &str| match line.split_once('\t') {
            Some((channel, twin)) => {
                Some((channel.parse().ok()?, Some(me))).filter(|_| twin == me.to_string())
            }
            None => Some((line.parse().ok()?, None)),
        };
        let channels = card.iter().flat_map(|card| card.channels());
        let left = match saved(Setting::Left) {
            Saved::Never => BTreeMap::new(),
            Saved::Text(list) => list.lines().filter_map(read).collect(),
            Saved::Damaged => channels.map(|it| (it.clone(), None)).collect(),
        };
        let desk = KeptDesk::new(&saved(Setting::Desk));
        let positions = Positions::new(saved(Setting::Position).parse(), host);
        Self { left, asked: BTreeMap::new(), changed: false, desk, positions }
    }

    /// Has the list saved, if it has changed.
    pub(super) fn save(&mut self, cx: &mut Context, host: &dyn HostPort) {
        if std::mem::take(&mut self.changed) {
            let line = |(channel, twin): (&Channel, &Option<DeviceId>)| match twin {
                Some(device) => format!("{channel}\t{device}\n"),
                None => format!("{channel}\n"),
            };
            host.save(cx, Setting::Left, self.left.iter().map(line).collect());
        }
    }
}

impl Session {
    /// Waits on `channel`, muted. With company it opens the call.
    pub fn stand_by(&mut self, cx: &mut Context, channel: &Channel) -> Result<(), Failure> {
        let id = self.join_channel(cx, channel, Opening::WithCompany)?;
        self.calls.change(id, |call| call.muted = true);
        self.next_review = Some(cx.now);
        Ok(())
    }

    /// The same for a person who has just picked it on a screen, and whose next press is meant for it.
    pub fn join_to_talk(&mut self, cx: &mut Context, channel: &Channel) -> Result<(), Failure> {
        let id = self.join_channel(cx, channel, Opening::WithCompany)?;
        self.choose(cx, id);
        self.next_review = Some(cx.now);
        Ok(())
    }

    /// Notes that the person has left `channel`, or has given way there to a `twin`.
    pub(super) fn stay_out(&mut self, channel: &Channel, twin: bool) -> Option<Report> {
        let is_news = self.stays_up && !self.standby.left.contains_key(channel);
        is_news.then(|| {
            self.standby.left.insert(channel.clone(), twin.then_some(self.device));
            self.standby.changed = true;
            Report::StayingOut { channel: channel.to_string() }
        })
    }

    pub(super) fn has_left(&self, channel: &Channel) -> bool {
        self.standby.left.contains_key(channel)
    }

    /// Whether it is a recorder or a gateway.
    pub(super) fn is_unattended(&self) -> bool {
        self.sound.as_ref().is_some_and(|sound| sound.is_unattended())
    }

    /// A device with no person goes where a deputy has put it only once its operator has.
    fn is_meant_to_be_on(&self, cx: &Context, channel: &Channel) -> bool {
        let is_carded =
            || cx.peer.card().is_some_and(|it| it.credential().channels.contains(channel));
        !self.has_left(channel)
            && (!self.is_unattended() || is_carded() || self.standby.asked.contains_key(channel))
    }

    /// Notes that the person has asked for `channel` again.
    pub(super) fn stay_in(&mut self, channel: &Channel) {
        self.standby.changed |= self.standby.left.remove(channel).is_some();
    }

    /// Notes that the person is back on a channel that they had left, if a ticket has led to `view`.
    pub(super) fn come_back(&mut self, cx: &Context, id: BranchId, view: &View) {
        let ours = cx.peer.card().map(|card| card.organisation());
        let chartered = view.charter.channel.as_ref();
        let Some((_, channel)) = chartered.filter(|(of, _)| Some(*of) == ours) else { return };
        let asked = self.calls.get_mut(&id).filter(|it| matches!(it.stage, CallStage::Joining(_)));
        if let Some(call) = asked.filter(|_| self.standby.left.contains_key(channel)) {
            call.channel = Some(channel.clone());
            self.stay_in(channel);
        }
    }

    /// A call that ends with no refusal is no reason to rest before asking again.
    pub(super) fn ask_at_once(&mut self, channel: &Channel) {
        self.standby.asked.remove(channel);
    }

    pub(super) fn review_channels(&mut self, cx: &mut Context) {
        self.standby.save(cx, &*self.host);
        let card = cx.peer.card().filter(|_| self.stays_up).cloned();
        for channel in card.iter().flat_map(|card| card.channels()) {
            let asked = self.standby.asked.get(channel).copied();
            if self.on(channel).is_some_and(|(_, call)| call.view.is_some()) {
                self.standby.asked.insert(channel.clone(), (cx.now, FIRST_REST));
            } else if !self.is_on(channel)
                && self.is_meant_to_be_on(cx, channel)
                && asked.is_none_or(|(at, rest)| cx.now >= at + rest)
            {
                let rest = asked.map_or(FIRST_REST, |(_, rest)| LONGEST_REST.min(2 * rest));
                self.standby.asked.insert(channel.clone(), (cx.now, rest));
                // It fails only for a channel that is not on the card.
                let _ = self.stand_by(cx, channel);
            }
        }
    }

    /// None without a card.
    pub(super) fn channels(&self, cx: &Context) -> Option<Vec<ChannelState>> {
        let state = |channel: &Channel| {
            let call = self.on(channel);
            let place = match call {
                Some((_, call)) if call.is_waiting() => ChannelPlace::Waiting,
                Some(_) => ChannelPlace::In,
                None if self.stays_up && self.is_meant_to_be_on(cx, channel) => {
                    ChannelPlace::Refused
                }
                None => ChannelPlace::Out,
            };
            ChannelState {
                channel: channel.to_string(),
                place,
                level: self.level(channel),
                call: call.map(|(id, _)| id.to_string()),
            }
        };
        Some(cx.peer.card()?.channels().iter().map(state).collect())
    }
}

impl ShownCall {
    /// Whether it is a channel's, and this peer has not been on the air there since it asked.
    pub fn is_waiting(&self) -> bool {
        self.channel.is_some() && self.view.is_none() && !self.branch.follows_seat
    }
}
