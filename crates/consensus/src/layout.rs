//! How a view is encoded. Every entrant waits for one, so what is usual takes no bytes.

use std::borrow::Cow;
use std::sync::Arc;

use muster_base::{DeviceId, Digest, Incarnation, Name};
use serde::{Deserialize, Serialize, Serializer};

use crate::{Absentee, Charter, Content, Course, Heading, Kind, Lines, Listing, Rump};
use crate::{Seat, SeatKey, StayId, ViewNumber};

#[derive(Serialize, Deserialize)]
pub(crate) struct SeatLayout<'a> {
    device: DeviceId,
    incarnation: Incarnation,
    key: Cow<'a, SeatKey>,
    name: Cow<'a, Name>,
    /// `None` for a person whose stay has begun in this incarnation.
    unusual: Option<(Kind, StayId)>,
    since: ViewNumber,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ContentLayout<'a> {
    charter: Cow<'a, Arc<Charter>>,
    number: ViewNumber,
    previous: Digest,
    seats: Cow<'a, [Arc<Seat>]>,
    leader: DeviceId,
    barred: Cow<'a, Arc<Vec<DeviceId>>>,
    absent: Cow<'a, [Arc<Absentee>]>,
    tickets: Cow<'a, [DeviceId]>,
    step: Digest,
    course_since: ViewNumber,
    /// `None` while all of it is empty.
    unusual: Option<Unusual<'a>>,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Unusual<'a> {
    heading: Option<Heading>,
    rump: Cow<'a, Rump>,
    elsewhere: Cow<'a, [Arc<Listing>]>,
    hang_ups: u32,
    lines: Option<Arc<Lines>>,
}

fn usual(incarnation: Incarnation) -> (Kind, StayId) {
    (Kind::Person, StayId::first_of(incarnation))
}

impl Serialize for Seat {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { device, stay, incarnation, ref key, ref name, kind, since } = *self;
        let unusual = Some((kind, stay)).filter(|it| *it != usual(incarnation));
        let (key, name) = (Cow::Borrowed(key), Cow::Borrowed(name));
        SeatLayout { device, incarnation, key, name, unusual, since }.serialize(serializer)
    }
}

impl From<SeatLayout<'_>> for Seat {
    fn from(SeatLayout { device, incarnation, key, name, unusual, since }: SeatLayout) -> Self {
        let (kind, stay) = unusual.unwrap_or(usual(incarnation));
        Self {
            device,
            stay,
            incarnation,
            key: key.into_owned(),
            name: name.into_owned(),
            kind,
            since,
        }
    }
}

impl Serialize for Content {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // No field is left out, so that a new one cannot escape the hash.
        let Self {
            charter,
            number,
            previous,
            seats,
            leader,
            barred,
            absent,
            elsewhere,
            hang_ups,
            tickets,
            lines,
            step,
            course,
        } = self;
        let Course { since, heading, rump } = course;
        let (rump, elsewhere) = (Cow::Borrowed(rump), elsewhere.into());
        let lines = Some(lines.clone()).filter(|it| **it != Lines::default());
        let unusual = Unusual { heading: *heading, rump, elsewhere, hang_ups: *hang_ups, lines };
        let layout = ContentLayout {
            charter: Cow::Borrowed(charter),
            number: *number,
            previous: *previous,
            seats: seats.into(),
            leader: *leader,
            barred: Cow::Borrowed(barred),
            absent: absent.into(),
            tickets: tickets.into(),
            step: *step,
            course_since: *since,
            unusual: Some(unusual).filter(|it| *it != Unusual::default()),
        };
        layout.serialize(serializer)
    }
}

impl From<ContentLayout<'_>> for Content {
    fn from(layout: ContentLayout) -> Self {
        let Unusual { heading, rump, elsewhere, hang_ups, lines } =
            layout.unusual.unwrap_or_default();
        Self {
            charter: layout.charter.into_owned(),
            number: layout.number,
            previous: layout.previous,
            seats: layout.seats.into_owned(),
            leader: layout.leader,
            barred: layout.barred.into_owned(),
            absent: layout.absent.into_owned(),
            elsewhere: elsewhere.into_owned(),
            hang_ups,
            tickets: layout.tickets.into_owned(),
            lines: lines.unwrap_or_default(),
            step: layout.step,
            course: Course { since: layout.course_since, heading, rump: rump.into_owned() },
        }
    }
}
