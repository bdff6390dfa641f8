//! Which call, if any, hears the microphone. Whenever it is in doubt, none does.

use std::iter;
use std::time::Duration;

use muster_base::{BranchId, Time, ms};

/// How long the button can be held: a stuck one must not take over the call.
pub const PRESS_LIMIT: Duration = ms(60_000);
/// A longer time without [`Talk::tick`] means that the device was asleep.
pub const ASLEEP: Duration = ms(2_500);
/// A longer time without one means a stall, through which a gesture may be waiting to be read.
const STALLED: Duration = ms(250);

/// The talk state, which every screen drives. It starts muted, and is never saved.
#[derive(Debug, Default)]
pub struct Talk {
    /// Oldest first.
    branch_ids: Vec<BranchId>,
    /// One of `calls`, unless there is none, or a file's has ended.
    selected: Option<BranchId>,
    /// Others of `calls` that hear whatever the selected one does.
    also: Vec<BranchId>,
    /// Those that were selected before it, the latest last.
    previous: Vec<BranchId>,
    microphone: Microphone,
    /// Whether each [`Hand`] has a part in the present press.
    hands: [bool; 2],
    ticked_at: Time,
    /// The target at the last tick.
    last_target: Option<BranchId>,
    /// Older sound may have been meant for another call, or for none.
    settled_at: Time,
}

/// What can hold the button down.
#[derive(Clone, Copy)]
enum Hand {
    Screen,
    Pedal,
}

/// Whether the microphone is live, and why.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Microphone {
    /// Off until the button is pressed.
    #[default]
    Muted,
    /// Live: the button has been held since this time.
    Pressed(Time),
    /// Off, though the button is still down. It must be let go before it works again.
    Stuck,
    /// Live with no button, by the person's choice.
    Open,
    /// Always live: it is a file or a program, with nobody there to press anything.
    Unattended,
}

impl Talk {
    /// The state of a peer whose sound comes from a file or a program.
    pub fn unattended() -> Self {
        Self { microphone: Microphone::Unattended, ..Self::default() }
    }

    /// The button is down, which always talks: an open microphone stays live until it is let go.
    /// Repeating this does not extend [`PRESS_LIMIT`].
    pub fn press(&mut self, now: Time) {
        self.press_by(now, Hand::Screen);
    }

    /// The same for a pedal. A press lasts for as long as either is down.
    pub fn press_pedal(&mut self, now: Time) {
        self.press_by(now, Hand::Pedal);
    }

    fn press_by(&mut self, now: Time, hand: Hand) {
        self.tick(now);
        if matches!(self.microphone, Microphone::Muted | Microphone::Open) {
            (self.microphone, self.hands) = (Microphone::Pressed(now), [false; 2]);
        }
        self.hands[hand as usize] = true;
    }

    /// The button is up, or its window has lost the focus. An open microphone stays open.
    pub fn release(&mut self) {
        self.release_by(Hand::Screen);
    }

    /// The pedal is up, or has gone.
    pub fn release_pedal(&mut self) {
        self.release_by(Hand::Pedal);
    }

    fn release_by(&mut self, hand: Hand) {
        self.hands[hand as usize] = false;
        self.microphone = match self.microphone {
            Microphone::Pressed(_) if self.hands == [false; 2] => Microphone::Muted,
            // One that has jammed must not keep the other from working.
            Microphone::Stuck => Microphone::Muted,
            other => other,
        };
    }

    /// Opens the microphone until [`Self::mute`], a sleep, or a change of call.
    pub fn open(&mut self, now: Time) {
        self.tick(now);
        if self.microphone != Microphone::Unattended {
            self.microphone = Microphone::Open;
        }
    }

    /// Goes back to push-to-talk, with the microphone off.
    pub fn mute(&mut self) {
        self.microphone = match self.microphone {
            Microphone::Pressed(_) => Microphone::Stuck,
            Microphone::Open => Microphone::Muted,
            other => other,
        };
    }

    /// Has `branch_id` hear the microphone too, or no longer. A change mutes, so that no sentence
    /// gains or loses listeners unnoticed. A file talks on one call only.
    pub fn set_also(&mut self, branch_id: BranchId, is_on: bool) {
        let is_other =
            self.branch_ids.contains(&branch_id) && self.selected.is_some_and(|it| it != branch_id);
        if is_other
            && self.microphone != Microphone::Unattended
            && self.also.contains(&branch_id) != is_on
        {
            self.also.retain(|it| *it != branch_id);
            self.also.extend(is_on.then_some(branch_id));
            self.mute();
        }
    }

    /// The calls that hear the microphone whenever the selected one does.
    pub fn also(&self) -> &[BranchId] {
        &self.also
    }

    /// Whether `branch_id` hears the microphone, as the target or beside it.
    pub fn reaches(&self, branch_id: BranchId) -> bool {
        self.target().is_some_and(|target| target == branch_id || self.also.contains(&branch_id))
    }

    /// Chooses the one call to talk on, and mutes if that is a change.
    pub fn select(&mut self, branch_id: BranchId) {
        if self.branch_ids.contains(&branch_id) && self.selected != Some(branch_id) {
            self.previous.retain(|it| *it != branch_id && self.branch_ids.contains(it));
            self.previous.extend(self.selected.replace(branch_id));
            self.also.clear();
            self.mute();
        }
    }

    /// Takes the calls that the person is in. A new one mutes, and so does the end of the chosen
    /// one, whose place goes to the last one chosen before it, or else the oldest. A file cannot be muted,
    /// so its place goes to no call that was there already.
    pub fn set_calls(&mut self, branch_ids: &[BranchId]) {
        self.branch_ids.retain(|branch_id| branch_ids.contains(branch_id));
        self.also.retain(|branch_id| branch_ids.contains(branch_id));
        let passed_over =
            if self.microphone == Microphone::Unattended { self.branch_ids.len() } else { 0 };
        for branch_id in branch_ids {
            if !self.branch_ids.contains(branch_id) {
                self.branch_ids.push(*branch_id);
                self.mute();
            }
        }
        if self.selected.is_none_or(|branch_id| !branch_ids.contains(&branch_id)) {
            let heirs = &self.branch_ids[passed_over..];
            let previous =
                iter::from_fn(|| self.previous.pop()).find(|branch_id| heirs.contains(branch_id));
            self.selected = previous.or(heirs.first().copied());
            self.also.clear();
            self.mute();
        }
    }

    /// Takes a call that the person did not ask for just now, so that it cuts no sentence short.
    pub fn add(&mut self, branch_id: BranchId) {
        if !self.branch_ids.contains(&branch_id) {
            self.branch_ids.push(branch_id);
        }
    }

    /// Follows a regroup. It is the same conversation, so a sentence goes on.
    pub fn follow(&mut self, branch_id: BranchId, successor: BranchId) {
        let held = self.branch_ids.iter_mut().chain(&mut self.selected).chain(&mut self.previous);
        let held = held.chain(&mut self.last_target).chain(&mut self.also);
        held.filter(|held| **held == branch_id).for_each(|held| *held = successor);
        self.also.sort();
        self.also.dedup();
        self.also.retain(|it| Some(*it) != self.selected);
    }

    /// Applies the time limits, and returns whether one closed the microphone. Call it at least
    /// once a second, with a clock that runs during sleep.
    pub fn tick(&mut self, now: Time) -> bool {
        let (before, now) = (self.microphone, now.max(self.ticked_at));
        let overdue = matches!(before, Microphone::Pressed(since) if now >= since + PRESS_LIMIT);
        if overdue || now - self.ticked_at > ASLEEP {
            self.mute();
        }
        let has_stalled = now - self.ticked_at > STALLED;
        if has_stalled && self.microphone != Microphone::Unattended {
            self.settled_at = now;
        } else if self.last_target != self.target() {
            self.settled_at = self.ticked_at;
        }
        (self.ticked_at, self.last_target) = (now, self.target());
        self.microphone != before
    }

    /// The call that hears the microphone, as of the last [`Self::tick`].
    pub fn target(&self) -> Option<BranchId> {
        self.selected.filter(|_| !matches!(self.microphone, Microphone::Muted | Microphone::Stuck))
    }

    /// The call that hears sound which was `captured` no earlier than this. Sound waits in other
    /// queues than the gestures do, so either can overtake the other.
    pub fn target_of(&self, captured: Time) -> Option<BranchId> {
        self.target().filter(|_| captured >= self.settled_at)
    }

    /// Sound from before this time goes to no call.
    pub fn settled_at(&self) -> Time {
        self.settled_at
    }

    /// The call that the button talks on.
    pub fn selected(&self) -> Option<BranchId> {
        self.selected
    }

    /// Whether the microphone is live, and why.
    pub fn microphone(&self) -> Microphone {
        self.microphone
    }
}
