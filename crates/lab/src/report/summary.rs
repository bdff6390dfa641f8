//! The report, for a person.

use std::fmt::{self, Display, Formatter};

use super::{Figure, Promise, RunReport, Timed};

/// Violations beyond this many are left to `report.json`.
const SHOWN: usize = 12;

impl Promise {
    /// Every promise, in the order of the report.
    pub const ALL: [Self; 8] = [
        Self::OneView,
        Self::Secrecy,
        Self::Disk,
        Self::Minority,
        Self::Time,
        Self::Integrity,
        Self::Progress,
        Self::Hearing,
    ];
}

impl Display for Promise {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.pad(serde_json::json!(self).as_str().unwrap_or_default())
    }
}

impl Timed {
    /// Each figure with its field's name.
    pub fn figures(&self) -> [(&'static str, &Figure); 12] {
        [
            ("on_air_ms", &self.on_air_ms),
            ("whole_wait_ms", &self.whole_wait_ms),
            ("join_ms", &self.join_ms),
            ("merge_ms", &self.merge_ms),
            ("remove_ms", &self.remove_ms),
            ("drop_ms", &self.drop_ms),
            ("rekey_ms", &self.rekey_ms),
            ("gap_ms", &self.gap_ms),
            ("silence_ms", &self.silence_ms),
            ("frame_delay_ms", &self.frame_delay_ms),
            ("frozen_ms", &self.frozen_ms),
            ("mute_ms", &self.mute_ms),
        ]
    }
}

impl RunReport {
    /// The figure that matters most, beside all that it leaves out.
    pub fn headline(&self) -> String {
        format!(
            "On the air in {} ms at p99, of {} waits; {} never ended; the longest took {} ms, frozen time included",
            number(self.timed.on_air_ms.p99, 0),
            self.timed.on_air_ms.count,
            self.unfinished_ms.count,
            number(self.timed.whole_wait_ms.max, 0)
        )
    }

    /// One line on `promise`: whether it held, and on what evidence.
    pub fn verdict(&self, promise: Promise) -> String {
        let checked = &self.checked;
        let evidence = match promise {
            Promise::OneView => format!(
                "{} views, installed {} times; {} certificates verified",
                checked.views, checked.installs, checked.certificates
            ),
            Promise::Secrecy => format!(
                "{} of {} tries with outsiders' secrets opened a frame; members' secrets opened {}",
                checked.decrypted_by_outsiders,
                checked.decrypt_attempts,
                checked.frames_opened_by_members
            ),
            Promise::Disk => format!(
                "{} saves compared with their syncs, and {} nonces with each other",
                checked.saves, checked.nonces
            ),
            Promise::Minority => {
                format!("{} joins and leaves refused or made to wait", self.refused)
            }
            Promise::Time => format!(
                "slowest rekey {} ms (limit 2000), longest gap {} ms (limit 500)",
                number(self.timed.rekey_ms.max, 0),
                number(self.timed.gap_ms.max, 0)
            ),
            Promise::Integrity => {
                format!("{} frames compared with what was said", checked.payloads)
            }
            Promise::Progress => {
                format!("{} joins, leaves, returns and drops followed", checked.changes)
            }
            Promise::Hearing => {
                format!("{} states of a screen compared with what was played", checked.screens)
            }
        };
        let verdict = if self.broke(promise) { "BROKEN" } else { "held" };
        format!("{promise:<10} {verdict:<6} {evidence}")
    }

    fn work_of_a_heal(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if !self.heal_work.is_empty() {
            writeln!(f, "\nIn the 2 s after a heal, beyond steady talk:")?;
        }
        let mut done = self.heal_work.iter().filter(|(_, times)| **times != 0);
        done.try_for_each(|(what, times)| writeln!(f, "{times:>10} {what}"))
    }

    fn figures(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<16} {:>10} {:>9} {:>9} {:>9}", "", "count", "p50", "p99", "max")?;
        let others = [("unfinished_ms", &self.unfinished_ms), ("lab_lag_ms", &self.lab_lag_ms)];
        let notes = [
            ("alert_ms", &self.alert_ms),
            ("late_alert_ms", &self.late_alert_ms),
            ("text_ms", &self.text_ms),
        ];
        let notes = notes.into_iter().filter(|_| self.checked.notes > 0);
        let orders = [
            ("order_ms", &self.order_ms),
            ("late_order_ms", &self.late_order_ms),
            ("order_count_ms", &self.order_count_ms),
        ];
        let notes = notes.chain(orders.into_iter().filter(|_| self.checked.orders > 0));
        for (name, figure) in self.timed.figures().into_iter().chain(others).chain(notes) {
            let [p50, p99, max] = [figure.p50, figure.p99, figure.max].map(|ms| number(ms, 1));
            writeln!(f, "{name:<16} {:>10} {p50:>9} {p99:>9} {max:>9}", figure.count)?;
        }
        writeln!(f)?;
        let stages = &self.on_air_stages;
        if stages.on_air.count > 0 {
            let [proposed, chosen, saved, on_air] =
                [stages.proposed, stages.chosen, stages.saved, stages.on_air]
                    .map(|stage| number(stage.p50, 0));
            writeln!(
                f,
                "Median ms to a new seat: proposed {proposed}, chosen {chosen}, saved {saved}, \
                 on the air {on_air}"
            )?;
        }
        writeln!(
            f,
            "Played {} of {} frames ({}%); {} false evictions, {} late drops",
            self.frames_played,
            self.frames_due,
            number(self.played_percent, 2),
            self.false_evictions,
            self.late_drops
        )?;
        if let Some(holes) = self.holes_per_100 {
            let heard = self.transmissions_heard;
            writeln!(
                f,
                "{holes:.1} holes of over 100 ms in each 100 transmissions, of {heard} heard"
            )?;
        }
        if let Some(percent) = self.mute_percent {
            writeln!(
                f,
                "Mute for {percent:.2}% of the frames between people in reach on a channel"
            )?;
        }
        writeln!(
            f,
            "For each frame played: {} packets, {} bytes, {} µs of CPU",
            number(self.packets_per_frame, 2),
            number(self.bytes_per_frame, 0),
            number(self.cpu_us_per_frame, 1)
        )?;
        writeln!(
            f,
            "For each peer (p50, max): {}, {} kbit/s sent; {}, {} MB",
            number(self.uplink_kbit.p50, 0),
            number(self.uplink_kbit.max, 0),
            number(self.peer_pss_mb.p50, 1),
            number(self.peer_pss_mb.max, 1)
        )
    }
}

impl Display for RunReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", self.headline())?;
        self.figures(f)?;
        self.costs_of_air(f)?;
        self.work_of_a_heal(f)?;
        writeln!(f)?;
        let is_judged = |it: &Promise| *it != Promise::Hearing || self.checked.screens > 0;
        for promise in Promise::ALL.into_iter().filter(is_judged) {
            writeln!(f, "{}", self.verdict(promise))?;
        }
        writeln!(f)?;
        let shown = Vec::from_iter(super::foremost(&self.violations).take(SHOWN));
        for violation in &shown {
            let call = violation.call.escape_debug();
            writeln!(f, "Violation of {} in {call}: {}", violation.promise, violation.detail)?;
        }
        if self.violations.len() > shown.len() {
            writeln!(f, "... and {} more violations", self.violations.len() - shown.len())?;
        }
        for failure in &self.failures {
            writeln!(f, "Failed: {failure}")?;
        }
        for missed in &self.missed {
            let (field, kind) = (missed.field.escape_debug(), missed.kind.replace('_', " "));
            let value = missed.value.map_or("has no value".into(), |value| format!("is {value}"));
            writeln!(f, "Missed: {field} {value}, and should be {kind} {}", missed.bound)?;
        }
        f.write_str(match self.exit_status() {
            0 => "Every promise and bound held.",
            1 => "A promise was broken.",
            2 => "The run could not be made as asked.",
            _ => "Every promise held, but a bound was missed.",
        })
    }
}

fn number(value: Option<f64>, decimals: usize) -> String {
    value.map_or("-".into(), |value| format!("{value:.decimals$}"))
}
