//! Holding speakers back when they do not all fit, as a radio's busy tone does.
//!
//! Nobody grants the floor. Every talker hears when the others began, so all work out about the same
//! order: urgent presses first, then the earliest. Whoever is beyond the room in it falls silent.

use std::time::Duration;

use muster_base::{Time, ms};
use muster_membership::SeatIndex;

/// A hold or a release lasts this long at least, so that a person can make sense of it. Only an
/// urgent press cuts one short: the hold that it gets out of, and the release that it displaces.
const STEADY: Duration = ms(1_050);
/// Talks that begin closer together cannot be told apart from afar, and go by seat.
const TOGETHER: Duration = ms(320);
/// When there is room again, the held try in order of seat, this far apart. Urgent presses try in
/// the order in which they were made.
const TURN: Duration = ms(90);
/// With the floor empty, nobody waits for more turns than this.
const IDLE_TURNS: u32 = 3;

/// So many talkers beyond the room are borne for this long, as when several answer briefly,
/// unless the wireless network is full.
const SLACK: (usize, Duration) = (3, ms(700));

/// One talker's place in the order.
#[derive(Clone, Copy)]
pub struct Bid {
    pub urgent: bool,
    pub began: Time,
    pub seat: SeatIndex,
}

#[derive(Default)]
pub struct Floor {
    held: bool,
    changed_at: Option<Time>,
    /// Since when there has been room for one who is held.
    free_since: Option<Time>,
    /// Since when, and until when, we have talked without room.
    beyond: (Time, Time),
}

impl Bid {
    fn goes_before(&self, other: &Self) -> bool {
        match (self.urgent, other.urgent) {
            (mine, theirs) if mine != theirs => mine,
            _ if (self.began - other.began).max(other.began - self.began) < TOGETHER => {
                self.seat < other.seat
            }
            _ => self.began < other.began,
        }
    }
}

impl Floor {
    pub fn is_held(&self) -> bool {
        self.held
    }

    /// Decides whether we may talk beside `others`, and says if that is news.
    pub fn review(
        &mut self,
        now: Time,
        me: Bid,
        others: &[Bid],
        room: usize,
        crowded: bool,
    ) -> Option<bool> {
        // Ordinary talk that has been held interrupts nobody.
        let waits = self.held && !me.urgent;
        let ahead = others.iter().filter(|other| waits || other.goes_before(&me));
        let free = room.saturating_sub(ahead.clone().count());
        let nearly = !crowded && ahead.clone().count() < room.saturating_add(SLACK.0);
        let last_urgent = ahead.filter(|other| other.urgent).map(|other| other.began).max();
        self.free_since = (free > 0).then(|| self.free_since.unwrap_or(now));
        let just_pressed = me.urgent && self.changed_at.is_some_and(|at| at < me.began);
        let turn = match last_urgent {
            _ if !me.urgent => TURN * (usize::from(me.seat) / free.max(1)) as u32,
            Some(last) if !just_pressed => ((me.began - last) / 3).min(STEADY),
            _ => Duration::ZERO,
        };
        let turn = if others.is_empty() { turn.min(TURN * IDLE_TURNS) } else { turn };
        let our_turn = self.free_since.is_some_and(|since| now - since >= turn);
        let hurried = match self.held {
            true => just_pressed && our_turn,
            false => free == 0 && last_urgent.is_some(),
        };
        if free == 0 && !self.held {
            let goes_on = now - self.beyond.1 < TURN;
            self.beyond = (if goes_on { self.beyond.0 } else { now }, now);
            if nearly && !hurried && now - self.beyond.0 < SLACK.1 {
                return None;
            }
        }
        self.changed_at.take_if(|_| hurried);
        self.change(now, if self.held { !our_turn } else { free == 0 })
    }

    /// When a person who has stopped talking can be told that they are held no more.
    pub fn release_at(&self) -> Option<Time> {
        self.changed_at.filter(|_| self.held).map(|at| at + STEADY)
    }

    pub fn change(&mut self, now: Time, held: bool) -> Option<bool> {
        let due = held != self.held && self.changed_at.is_none_or(|at| now - at >= STEADY);
        due.then(|| {
            (self.held, self.changed_at) = (held, Some(now));
            held
        })
    }
}
