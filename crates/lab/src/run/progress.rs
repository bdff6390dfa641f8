//! What `muster lab run` prints while it plays.

use std::time::Duration;

use muster_node::Time;

use super::{Sight, Watcher};
use crate::director::Stage;
use crate::orders::{Dispatch, News};
use crate::record::Log;
use crate::say::remark;
use crate::scenario::Scenario;

const LINES: u32 = 10;

/// Prints each stage, and about ten lines while the scenario's clock runs.
pub struct ProgressPrinter {
    duration: Duration,
    /// The highest view number of each call.
    views: Vec<u32>,
    /// The steps and views that it took to form the calls.
    before: (usize, u32),
    next_line: Option<Time>,
}

impl ProgressPrinter {
    /// For a run of `scenario`.
    pub fn new(scenario: &Scenario) -> Self {
        let views = vec![0; scenario.calls.len()];
        Self { duration: scenario.duration, views, before: (0, 0), next_line: None }
    }

    fn every(&self) -> Duration {
        Duration::from_secs((self.duration / LINES).as_secs().max(2))
    }
}

impl Watcher for ProgressPrinter {
    fn see(&mut self, now: Time, log: &Log, sight: Sight) {
        let seconds = |time: Time| (time - log.started).as_secs_f64();
        match sight {
            Sight::Waiting => remark!("Waiting for the other hosts."),
            Sight::Stage(Stage::Starting) => remark!("Starting {} peers.", log.devices.len()),
            Sight::Stage(Stage::Forming) => remark!("Forming the calls."),
            Sight::Stage(Stage::Playing) => {
                remark!("Playing for {:?}.", self.duration);
                self.before = (log.steps.len(), self.views.iter().sum());
                self.next_line = Some(now + self.every());
            }
            Sight::Stage(Stage::Settling) => {
                remark!("Waiting for what is under way.");
                self.next_line = None;
            }
            Sight::Stage(Stage::Finished) => remark!("Checking the records."),
            Sight::Lost(host, since) => {
                remark!("{:8.2} s  host {host} fell silent", seconds(since))
            }
            Sight::Back(host) => remark!("{:8.2} s  host {host} is back", seconds(now)),
            Sight::Notice(_, Dispatch::Call(call, News::Committed(lineup))) => {
                self.views[*call] = lineup.number.max(self.views[*call]);
            }
            Sight::Time if self.next_line.is_some_and(|due| due <= now) => {
                let steps = log.steps.len() - self.before.0;
                let views = self.views.iter().sum::<u32>() - self.before.1;
                remark!("{:8.0} s  {steps} steps, {views} views", seconds(now));
                self.next_line = self.next_line.map(|due| due + self.every());
            }
            _ => {}
        }
    }
}
