//! How often to read the socket.
//!
//! A wake costs more than the datagrams that it handles. So while they come steadily the driver
//! stops watching the socket, and reads it whenever it is awake anyway, or after a bounded wait.

use std::collections::BTreeSet;
use std::time::Duration;

use muster_link::ms;

use crate::{Action, CallId, Event, Time};

/// The longest wait in small calls: just over a frame, so that a speaker's own beat comes first.
const SMALL_CALL_WAIT: Duration = ms(21);
/// The longest wait in a larger call, where a frame may wait twice: at a forwarder too.
const LARGE_CALL_WAIT: Duration = ms(7);
const SMALL_CALL: usize = 8;
/// The longest wait while a call is changing, when each hop delays somebody's first word.
const CHANGE_WAIT: Duration = ms(2);
/// How long after a write or an event a call counts as changing.
const CHANGE: Duration = ms(300);
/// The stretch over which datagrams are counted.
const WINDOW: Duration = ms(100);
/// A wait that gathers fewer datagrams than this saves no wake.
const WORTHWHILE: u32 = 2;
/// No wait gathers more than about this many, so a flood cannot overflow the socket's buffer in one.
const PLENTY: u32 = 32;

#[derive(Default)]
pub struct Pace {
    read_at: Time,
    changing_until: Time,
    large_calls: BTreeSet<CallId>,
    window_start: Time,
    this_window: u32,
    /// The time between datagrams in the last window, if it had any.
    spacing: Option<Duration>,
}

impl Pace {
    /// When to read next. None means as soon as anything arrives.
    pub fn next_read(&self) -> Option<Time> {
        let wait = if self.read_at < self.changing_until {
            CHANGE_WAIT
        } else if self.large_calls.is_empty() {
            SMALL_CALL_WAIT
        } else {
            LARGE_CALL_WAIT
        };
        let spacing = self.spacing?;
        (spacing * WORTHWHILE <= wait).then(|| self.read_at + wait.min(spacing * PLENTY))
    }

    pub fn handle_read(&mut self, now: Time, datagrams: u32) {
        self.read_at = now;
        self.this_window += datagrams;
        let elapsed = now - self.window_start;
        if elapsed >= WINDOW || datagrams > 2 * PLENTY {
            self.spacing = elapsed.checked_div(std::mem::take(&mut self.this_window));
            self.window_start = now;
        }
    }

    pub fn handle_action(&mut self, now: Time, action: &Action) {
        match action {
            Action::Event(call, Event::View(view)) if view.seats.len() > SMALL_CALL => {
                self.large_calls.insert(*call);
            }
            Action::Event(call, Event::View(_) | Event::Ended(_)) => {
                self.large_calls.remove(call);
            }
            Action::Event(..) | Action::Save(..) => {}
            _ => return,
        }
        self.changing_until = now + CHANGE;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The wait after a second with this many datagrams in each 20 ms.
    fn wait(pace: &mut Pace, datagrams: u32) -> Option<Duration> {
        (0..50).for_each(|_| pace.handle_read(pace.read_at + ms(20), datagrams));
        pace.next_read().map(|due| due - pace.read_at)
    }

    #[test]
    fn only_steady_traffic_is_gathered() {
        let mut pace = Pace::default();
        assert_eq!(wait(&mut pace, 1), None);
        assert_eq!(wait(&mut pace, 3), Some(SMALL_CALL_WAIT));
        assert_eq!(wait(&mut pace, 0), None);
    }

    #[test]
    fn a_flood_shortens_the_wait() {
        assert!(wait(&mut Pace::default(), 2_000).unwrap() < ms(1));
    }

    #[test]
    fn a_change_ends_the_gathering_for_a_while() {
        let mut pace = Pace::default();
        wait(&mut pace, 3);
        let save = Action::Save(CallId([0; 16]), crate::Write::Append(Vec::new()));
        pace.handle_action(pace.read_at, &save);
        assert_eq!(pace.next_read(), None);
        assert_eq!(wait(&mut pace, 3), Some(SMALL_CALL_WAIT));
    }
}
