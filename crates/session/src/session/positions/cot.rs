//! Cursor on Target, as ATAK and its servers take it: one XML event for each position or alert.

use html_escape::{encode_double_quoted_attribute as attribute, encode_text};
use jiff::{SignedDuration, Timestamp};
use muster_node::{CallId, DeviceId, Position};

use crate::ports::{MARKER_LIFE, Marker};

/// What CoT gives for a height or an error that is not known.
const UNKNOWN: f32 = 9_999_999.0;
/// The most by which an alert's `start` is in the past.
const BACKDATED: SignedDuration = SignedDuration::from_mins(1);
/// A fix of so many seconds is said to be old, and its accuracy no longer tells where its person is.
const OLD: u32 = 10;

pub fn event(
    marker: Marker,
    (device, call_id): (&DeviceId, CallId),
    callsign: &str,
    call: &str,
    position: Option<Position>,
    now: Timestamp,
) -> String {
    let uid = format!("muster-{device:.16}");
    // A person's alert in one call may stand while that in another is cancelled.
    let alert = format!("{uid}-{call_id}-9-1-1");
    let age = SignedDuration::from_secs(position.map_or(0, |it| it.age.into()));
    let (position, call) = match position {
        Some(old) if old.age >= OLD => (
            Some(Position { accuracy: None, ..old }),
            format!("{call}. The position is {age:#} old."),
        ),
        Some(_) => (position, call.to_owned()),
        None => (None, format!("{call}. No position is known.")),
    };
    let (name, text, call) = (attribute(callsign), encode_text(callsign), encode_text(&call));
    let (id, kind, detail) = match marker {
        Marker::Person => {
            (uid, "a-f-G-U-C", format!(r#"<contact callsign="{name}"/><remarks>{call}</remarks>"#))
        }
        Marker::Alert => (
            alert,
            "b-a-o-tbl",
            format!(
                r#"<link uid="{uid}" type="a-f-G-U-C" relation="p-p"/><contact callsign="{name}-Alert"/><emergency type="911 Alert">{text}</emergency><remarks>{call}</remarks>"#
            ),
        ),
        Marker::Cancelled => {
            (alert, "b-a-o-can", format!(r#"<emergency cancel="true">{text}</emergency>"#))
        }
    };
    let (lat, lon) = position.map(|it| (it.latitude, it.longitude)).unwrap_or_default();
    let [hae, ce] = [|it: Position| it.height, |it: Position| it.accuracy]
        .map(|of| position.and_then(of).unwrap_or(UNKNOWN));
    // ATAK counts the span from `start` to `stale` from an event's arrival, so no age may lengthen it
    // by much. A person's marker is as stale as its fix. An alert stands, however old that is.
    let (start, stale) = match marker {
        Marker::Person => (now - age, now - age + MARKER_LIFE),
        Marker::Alert | Marker::Cancelled => (now - age.min(BACKDATED), now + MARKER_LIFE),
    };
    let [time, start, stale] = [now, start, stale].map(|it| format!("{it:.3}"));
    format!(
        r#"<?xml version="1.0" encoding="UTF-8" standalone="yes"?>
<event version="2.0" uid="{id}" type="{kind}" how="m-g" time="{time}" start="{start}" stale="{stale}"><point lat="{lat:.7}" lon="{lon:.7}" hae="{hae:.1}" ce="{ce:.1}" le="{UNKNOWN:.1}"/><detail>{detail}</detail></event>"#
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn in_call(call: u8) -> (&'static DeviceId, CallId) {
        (&DeviceId([1; 32]), muster_node::BranchId([call; 16]).call_id())
    }

    #[test]
    fn a_cancel_ends_only_the_alert_of_its_own_call() {
        let uid = |marker, call| {
            let xml = event(marker, in_call(call), "A1", "MED", None, Timestamp::UNIX_EPOCH);
            xml.split(' ').find(|it| it.starts_with("uid=")).unwrap().to_owned()
        };
        assert_eq!(uid(Marker::Alert, 1), uid(Marker::Cancelled, 1));
        assert_ne!(uid(Marker::Alert, 2), uid(Marker::Cancelled, 1));
    }

    #[test]
    fn a_name_stays_text() {
        let event =
            event(Marker::Alert, in_call(1), "A\"<b>&", "</remarks>", None, Timestamp::UNIX_EPOCH);
        assert!(event.contains(r#"callsign="A&quot;&lt;b&gt;&amp;-Alert""#), "{event}");
        assert!(
            event.contains(r#"stale="1970-01-01T00:05:00.000Z""#)
                && event.matches("</remarks>").count() == 1
        );
    }

    #[test]
    fn an_old_fix_is_dated_and_said_to_be_old() {
        let of = |marker, age| {
            let fix =
                Position { latitude: 1.0, longitude: 2.0, height: None, accuracy: Some(4.0), age };
            let now = Timestamp::UNIX_EPOCH + SignedDuration::from_hours(1);
            event(marker, in_call(1), "A1", "MED", Some(fix), now)
        };
        let at = |age| of(Marker::Alert, age);
        let expired = r#"start="1970-01-01T00:40:00.000Z" stale="1970-01-01T00:45"#;
        assert!(of(Marker::Person, 1_200).contains(expired));
        assert!(at(20).contains(r#"start="1970-01-01T00:59:40.000Z""#));
        let times = r#"time="1970-01-01T01:00:00.000Z" start="1970-01-01T00:59:00.000Z" stale="1970-01-01T01:05"#;
        for part in [times, "MED. The position is 20m old.", r#"ce="9999999.0""#] {
            assert!(at(1_200).contains(part), "{}", at(1_200));
        }
        assert!(at(1).contains(r#"ce="4.0""#) && at(1).contains("<remarks>MED</remarks>"));
    }
}
