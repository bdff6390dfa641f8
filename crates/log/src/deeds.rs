//! The lines that deputies' deeds stand for. They are made here alone, whether a deed has just come or a
//! crash has kept it from the log. A deed bears no time, and those of one deputy may come in any order.

use std::collections::BTreeMap;

use data_encoding::HEXLOWER;
use muster_node::{Act, BranchId, Deed, Peer};
use muster_session::org::plan::Change;
use serde::{Deserialize, Serialize};

use super::{LogEntry, LogLine, NOWHERE, files};

/// No device signs so many deeds. Release 0.8.0 drew the number at random.
const MOST_SERIALS: u32 = 1 << 22;

/// One deed. Lines from before 0.9.0 have only the change.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeedLine {
    pub change: Box<Change>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    /// Its deputy's device, its period, and its place among what that device signed then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    place: Option<(String, u16, u32)>,
    /// It may have been signed long before the line's time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub late: bool,
}

pub fn fact(deed: &Deed, late: bool) -> (BranchId, LogEntry) {
    let place = match deed.act {
        Act::Move { during, occasion: [a, b, c, d, ..], .. } => {
            Some((during, u32::from_be_bytes([a, b, c, d]))).filter(|it| it.1 < MOST_SERIALS)
        }
        Act::Closing { period, .. } => Some((period, MOST_SERIALS)),
        _ => None,
    };
    let place = place.map(|(period, serial)| (format!("{:.16}", deed.by.deputy), period, serial));
    let (change, id) = (Change::of(deed).into(), Some(HEXLOWER.encode(&deed.id().0)));
    (NOWHERE, LogEntry::Deed(DeedLine { change, id, place, late }))
}

/// The lines of every deed that is in force, for a log that may have lost them. They are made on any thread.
pub fn recovered(peer: &Peer) -> impl Iterator<Item = (BranchId, LogEntry)> + Send + use<> {
    let (plan, notices) = (peer.plan().to_plan(), peer.notices().clone());
    std::iter::once(()).flat_map(move |()| {
        let plan = plan.read(&notices);
        Vec::from_iter(plan.live().filter(|it| !plan.is_void(it)).map(|it| fact(it, true)))
    })
}

/// Leaves out each late line that repeats one from before deeds had ids.
pub fn drop_repeats(lines: &mut Vec<LogLine>) {
    let mut unnamed = BTreeMap::<String, usize>::new();
    lines.retain(|line| match &line.entry {
        LogEntry::Deed(DeedLine { change, id: None, .. }) => {
            *unnamed.entry(files::text(change)).or_default() += 1;
            true
        }
        LogEntry::Deed(DeedLine { change, late: true, .. }) if !unnamed.is_empty() => {
            let left = unnamed.get_mut(&files::text(change)).filter(|it| **it > 0);
            left.map(|it| *it -= 1).is_none()
        }
        _ => true,
    });
}

/// Puts each deed before those that its deputy signed later. It cannot have been signed after they came.
pub fn put_in_order(lines: &mut Vec<LogLine>) {
    let placed = lines.iter().enumerate().filter_map(|(at, line)| match &line.entry {
        LogEntry::Deed(DeedLine { place, .. }) => Some((place.clone()?, at)),
        _ => None,
    });
    let mut placed = Vec::from_iter(placed);
    placed.sort();
    // Each line's place, and how many places before that it has been put.
    let mut keys = Vec::from_iter((0..lines.len()).map(|at| (at, 0_isize)));
    for pair in placed.windows(2).rev().filter(|it| it[0].0.0 == it[1].0.0) {
        let (one, next) = (pair[0].1, pair[1].1);
        if keys[one] > keys[next] {
            keys[one] = (keys[next].0, keys[next].1 - 1);
            let LogLine { at, version, gaps, .. } = lines[next];
            let line = &mut lines[one];
            (line.at, line.version, line.gaps) = (at, version, gaps);
            if let LogEntry::Deed(deed) = &mut line.entry {
                deed.late = true;
            }
        }
    }
    let mut keyed = Vec::from_iter(keys.into_iter().zip(lines.drain(..)));
    keyed.sort_by_key(|it| it.0);
    lines.extend(keyed.into_iter().map(|it| it.1));
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn read(deeds: &[serde_json::Value]) -> Vec<String> {
        let line = |(second, deed): (usize, &serde_json::Value)| {
            let time = format!("2027-01-08T06:00:0{second}Z");
            let mut line = json!({"time": time, "call": "00", "entry": "deed"});
            line.as_object_mut().unwrap().extend(deed.as_object().unwrap().clone());
            serde_json::from_value(line).unwrap()
        };
        let mut lines = Vec::from_iter(deeds.iter().enumerate().map(line));
        crate::once::retain(&mut lines);
        let told = |line: &LogLine| match &line.entry {
            LogEntry::Deed(it) => {
                format!(
                    "{}{}{}",
                    it.change.callsign,
                    line.at.time.as_second() % 10,
                    "!".repeat(it.late.into())
                )
            }
            _ => unreachable!(),
        };
        lines.iter().map(told).collect()
    }

    #[test]
    fn a_deputy_s_deeds_stand_once_and_as_they_were_signed_and_another_s_as_they_came() {
        let deed = |who: &str, by, serial| json!({"change": {"callsign": who}, "id": who, "place": [by, 0, serial]});
        let came = [
            ("C", "1", 3),
            ("X", "2", 1),
            ("A", "1", 1),
            ("D", "1", 4),
            ("B", "1", 2),
            ("D", "1", 4),
        ];
        assert_eq!(read(&came.map(|it| deed(it.0, it.1, it.2))), ["A0!", "B0!", "C0", "X1", "D3"]);
    }

    #[test]
    fn a_line_of_the_last_release_stands_for_one_recovered_deed() {
        let again = |id| json!({"change": {"callsign": "A"}, "id": id, "late": true});
        assert_eq!(
            read(&[json!({"change": {"callsign": "A"}}), again("1"), again("2")]),
            ["A0", "A2!"]
        );
    }
}
