//! The checker: records in, report out. It shares no logic with the protocol.

use crate::record::{Log, Record};
use crate::report::{Report, Samples};

/// Judges a run by the director's log and the record of every life of every peer, in any order.
pub fn check(log: &Log, _records: &[Record]) -> Report {
    let mut report = Report::empty(log.calls.iter().map(|call| call.group.as_str()));
    let lag = log.steps.iter().map(|step| (step.at - step.due).as_micros() as u64);
    report.lab_lag_ms = lag.collect::<Samples>().figure();
    report.failures.push("the promises are not checked yet".into());
    report.hold_to(&log.expect);
    report
}
