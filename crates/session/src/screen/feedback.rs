//! Whether anybody hears the person who is talking. Only listeners' own reports count.

use std::time::Duration;

use muster_node::Time;

use crate::report::{CallState, Heard, TransmissionReport};

/// How long listeners have to report, before their silence means that nobody hears.
const GRACE: Duration = Duration::from_secs(1);
/// How long the last count stays up after the button is let go.
const RECALL: Duration = Duration::from_secs(8);

/// Follows one stretch of talk after another, in one call.
#[derive(Default)]
pub struct Feedback {
    /// While talking: since when nobody has reported hearing it.
    unheard_since: Option<Time>,
    alarmed: bool,
    last: Option<(Time, Heard)>,
    /// This device's last transmission before the latest press, and while there was none.
    before: Option<u32>,
    at_rest: Option<u32>,
}

impl Feedback {
    /// The count for the talk that goes on or has just ended, and whether to sound the alarm.
    pub fn update(
        &mut self,
        now: Time,
        state: Option<&CallState>,
        talking: bool,
    ) -> (Option<Heard>, bool) {
        let heard = state.and_then(CallState::heard).unwrap_or(Heard { by: 0, of: 0 });
        match talking {
            true => self.before = self.at_rest,
            false => self.at_rest = state.and_then(|it| own(it).next()).map(|it| it.number),
        }
        if talking && state.is_some_and(|call| call.held) {
            // The busy tone has said so, and listeners get their time to report once it is over.
            (self.unheard_since, self.last) = (None, Some((now, Heard { by: 0, ..heard })));
            return (self.last.map(|(_, heard)| heard), false);
        }
        if let Some(((_, last), call)) = self.last.as_mut().zip(state) {
            last.by = last.by.min(last.of.saturating_sub(members_who_missed(call, self.before)));
        }
        self.follow(now, talking.then_some(heard))
    }

    fn follow(&mut self, now: Time, talk: Option<Heard>) -> (Option<Heard>, bool) {
        let unheard = talk.is_some_and(|heard| heard.by == 0);
        self.unheard_since = unheard.then(|| self.unheard_since.unwrap_or(now));
        let overdue = self.unheard_since.is_some_and(|since| now >= since + GRACE);
        if talk.is_some() {
            self.last = talk.filter(|_| overdue || !unheard).map(|heard| (now, heard));
        }
        let alarm = overdue && !self.alarmed;
        self.alarmed = overdue;
        (self.last.filter(|(at, _)| now < *at + RECALL).map(|(_, heard)| heard), alarm)
    }
}

/// This device's transmissions, the latest first.
fn own(call: &CallState) -> impl Iterator<Item = &TransmissionReport> {
    call.notes.transmissions.iter().rev().filter(|talk| talk.mine)
}

/// How many have turned out to have missed the last of those, or any since the one `before`.
fn members_who_missed(call: &CallState, before: Option<u32>) -> usize {
    let press = || own(call).take(1).chain(own(call).take_while(|it| Some(it.number) > before));
    let has_missed = |device| press().flat_map(|it| &it.missed_by).any(|it| it.device == device);
    call.view.devices.iter().filter(|device| has_missed(device.as_str())).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_from_the_listeners_is_an_alarm_once_they_have_had_time_to_report() {
        let at = |ms| Time::default() + Duration::from_millis(ms);
        let by = |by| Some(Heard { by, of: 12 });
        let mut feedback = Feedback::default();
        assert_eq!(feedback.follow(at(0), by(0)), (None, false));
        assert_eq!(feedback.follow(at(100), by(11)), (by(11), false));
        // The old count must not outlive the reports that it came from.
        assert_eq!(feedback.follow(at(200), by(0)), (None, false));
        assert_eq!(feedback.follow(at(1_200), by(0)), (by(0), true));
        assert_eq!(feedback.follow(at(1_300), by(0)), (by(0), false));
        assert_eq!(feedback.follow(at(1_400), None), (by(0), false));
        assert_eq!(feedback.follow(at(9_400), None), (None, false));
    }
}
