//! Holds a proposer at one moment of its ballot until the director's step has been applied.

use std::time::Duration;

use muster_node::{Time, View};

use crate::orders::{Dispatch, News, peer_named};
use crate::record::{CallIndex, PeerIndex};
use crate::scenario::Moment;

/// Long enough for a paced message to leave.
const AJAR: Duration = Duration::from_millis(8);

/// While it exists the peer hears nothing, so the ballot cannot move on.
pub(super) struct Freeze {
    call: CallIndex,
    moment: Moment,
    /// The members who are told.
    told: Vec<PeerIndex>,
    /// When it shuts altogether and the director learns of the moment.
    shuts: Option<Time>,
}

impl Freeze {
    pub fn new(now: Time, me: PeerIndex, call: CallIndex, moment: Moment, view: &View) -> Self {
        if moment == Moment::Chosen {
            return Self { call, moment, told: Vec::new(), shuts: Some(now) };
        }
        let voters = view.seats.iter().filter(|seat| seat.since < view.number);
        let others: Vec<_> =
            voters.filter_map(|seat| peer_named(&seat.name)).filter(|&peer| peer != me).collect();
        // Every other member, so that the heir is sometimes told and sometimes not.
        let first = if others.len() > 1 { view.number.0 as usize % 2 } else { 0 };
        let told = others.into_iter().skip(first).step_by(2).collect();
        Self { call, moment, told, shuts: Some(now + AJAR) }
    }

    pub fn audience(&self) -> &[PeerIndex] {
        if self.shuts.is_some() { &self.told } else { &[] }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.shuts
    }

    pub fn poll_notice(&mut self, now: Time) -> Option<Dispatch> {
        self.shuts.take_if(|shuts| *shuts <= now)?;
        Some(Dispatch::Call(self.call, News::Moment(self.moment)))
    }
}
