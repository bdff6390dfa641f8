//! How each device on a branch's lists has come, and which tickets the branch has closed. It is part of the view.

use std::collections::BTreeSet;

use muster_base::DeviceId;
use serde::{Deserialize, Serialize};

/// The most links of a line. Whoever was host of the last is then not known.
const LONGEST: usize = 6;
/// The most lines of one device: the one that it came by, and the newest others.
const LINES_EACH: usize = 4;
/// The most closed tickets that are remembered.
const MAX_CLOSED: usize = 512;
/// The most devices that a branch lists, or expects.
const MAX_DEVICES: usize = 2_048;
/// The most [`Lines::rows`].
pub const MAX_LINES: usize = LINES_EACH * MAX_DEVICES;

/// How a device's id begins. Only a second preimage would help a forger, so 80 bits will do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DevicePrint([u8; 10]);

/// How the public half of a ticket begins. A clash can only make a ticket seem cancelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TicketPrint([u8; 6]);

/// One invitation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Link {
    /// The ticket that the door saw.
    pub ticket: TicketPrint,
    /// Who gave it, if the door could tell. A device that comes from a relative is its own host.
    pub host: Option<DevicePrint>,
    /// If further guests on that ticket stand between the two: how many bars the branch had. None of those was among them.
    skips: Option<u16>,
}

/// The invitation of a device, that of its host, and so on.
///
/// What is usual has no link, and so takes no bytes: on a channel a card, and elsewhere the call's first ticket.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Line(Vec<Link>);

/// The lines of one branch, and its closed tickets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lines {
    /// In order of device. The first of each is the one that it came by, and any others have let it in since.
    rows: Vec<(DevicePrint, Line)>,
    /// Who has been let in, and has yet to come.
    expected: Vec<(DevicePrint, Line)>,
    /// Oldest first.
    closed: Vec<TicketPrint>,
    /// So many of those are cancelled. The rest were only closed for a relative's sake.
    cancelled: u16,
    /// The view that closed the last of them, or 0 if that was an ancestor's.
    closed_in: u32,
}

impl From<&DeviceId> for DevicePrint {
    fn from(device: &DeviceId) -> Self {
        Self(*device.0.first_chunk().expect("a key is longer"))
    }
}

impl AsRef<[u8]> for DevicePrint {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl From<&DeviceId> for TicketPrint {
    fn from(public: &DeviceId) -> Self {
        Self(*public.0.first_chunk().expect("a key is longer"))
    }
}

impl Link {
    /// An invitation by `host`.
    pub fn new(ticket: TicketPrint, host: Option<DevicePrint>) -> Self {
        Self { ticket, host, skips: None }
    }

    /// Its host, unless it is an assignment.
    pub fn inviter(&self) -> Option<DevicePrint> {
        self.host.filter(|_| self.assignment().is_none())
    }

    /// The deputy and the period, if it is no invitation but an assignment. Four zeros stand for a ticket then.
    pub fn assignment(&self) -> Option<(DevicePrint, u16)> {
        let TicketPrint([0, 0, 0, 0, high, low]) = self.ticket else { return None };
        Some((self.host?, u16::from_be_bytes([high, low])))
    }

    /// Whether every host that it leaves out is known to be none of the first so many `bars` of the branch.
    pub(crate) fn hides_none_of(&self, bars: Option<usize>) -> bool {
        self.skips.is_none_or(|had| bars.is_some_and(|bars| bars <= had.into()))
    }
}

impl Line {
    /// That of somebody who comes by the office's pass, or by one that is `given_by` a deputy for a period.
    pub fn of_pass(given_by: Option<(DeviceId, u16)>) -> Self {
        Self(Vec::from_iter(given_by.map(|(deputy, period)| {
            let [high, low] = period.to_be_bytes();
            Link::new(TicketPrint([0, 0, 0, 0, high, low]), Some((&deputy).into()))
        })))
    }

    /// That of `device`, which shows `ticket` as it comes from a relative, where it had this line.
    pub fn moved(&self, device: DevicePrint, ticket: TicketPrint) -> Self {
        // That relative has numbered its bars in its own way.
        let plain = |it: &Link| Link { skips: it.skips.map(|_| 0), ..*it };
        Self::new(Link::new(ticket, Some(device)), &Vec::from_iter(self.0.iter().map(plain)))
    }

    /// That of somebody who comes by `link`, whose host has come by `further`.
    pub fn new(link: Link, further: &[Link]) -> Self {
        let mut links = [&[link], further].concat();
        if links.len() > LONGEST {
            links.truncate(LONGEST);
            links[LONGEST - 1].host = None;
        }
        Self(links)
    }

    /// The newest first.
    pub fn links(&self) -> &[Link] {
        &self.0
    }
}

impl Lines {
    /// The line that `device` came by.
    pub fn of(&self, device: DevicePrint) -> &[Link] {
        self.all_of(device).first().map_or(&[], |(_, line)| line.links())
    }

    /// The [`Link::assignment`] that it came by, here or to the relative that it is from.
    pub fn assignment_of(&self, device: DevicePrint) -> Option<(DevicePrint, u16)> {
        let is_a_move = |it: &&Link| it.host == Some(device) && it.assignment().is_none();
        self.of(device).iter().find(|it| !is_a_move(it))?.assignment()
    }

    /// That, as a value.
    pub fn line_of(&self, device: DevicePrint) -> Line {
        Line(self.of(device).to_vec())
    }

    /// Whether `device` has come, or been let in, by `link`.
    pub fn has(&self, device: DevicePrint, link: Link) -> bool {
        let expected = self.expected.iter().filter(|it| it.0 == device);
        self.all_of(device).iter().chain(expected).any(|(_, line)| line.0.first() == Some(&link))
    }

    /// Whether the door admits `device` with no ticket.
    pub fn expects(&self, device: DevicePrint) -> bool {
        self.expected.iter().any(|it| it.0 == device)
    }

    /// Notes that `device` has entered by `line`, or else as it was expected.
    pub fn enter(&mut self, device: DevicePrint, line: Line) {
        let line = self.expected.extract_if(.., |it| it.0 == device).last().map_or(line, |it| it.1);
        let row = (!line.0.is_empty()).then_some((device, line));
        self.rows.splice(self.places_of(device), row);
    }

    /// Gives a member one more line.
    pub fn let_in(&mut self, member: DevicePrint, line: Line) {
        let mut rows = self.all_of(member).to_vec();
        rows.resize(rows.len().max(1), (member, Line::default()));
        rows.push((member, line));
        if rows.len() > LINES_EACH {
            rows.remove(1);
        }
        self.rows.splice(self.places_of(member), rows);
    }

    /// The same for somebody who is no member. It lasts until the tickets close.
    pub fn expect(&mut self, device: DevicePrint, line: Line) {
        self.expected.retain(|it| it.0 != device);
        self.expected.push((device, line));
        self.expected.drain(..self.expected.len().saturating_sub(MAX_DEVICES));
    }

    /// The line of a guest of a host who is listed, in a branch with so many `bars`. While one ticket is open, guests
    /// of guests make it no longer.
    pub fn through(&self, link: Link, bars: usize) -> Line {
        let mut further = link.host.map_or(&[][..], |host| self.of(host)).to_vec();
        if let [first, second, third, ..] = &mut further[..]
            && [&*first, second, third].iter().all(|it| it.ticket == link.ticket)
        {
            let had = second.skips.into_iter().chain(third.skips).fold(bars as u16, u16::min);
            third.skips = Some(had);
            further.remove(1);
        }
        Line::new(link, &further)
    }

    /// Notes that `tickets` are closed in this `view`. A cancel also cancels all that were closed before.
    pub fn close(
        &mut self,
        tickets: impl IntoIterator<Item = TicketPrint>,
        is_cancel: bool,
        view: u32,
    ) {
        self.expected.clear();
        self.closed_in = view;
        let mut cancelled = usize::from(self.cancelled);
        for ticket in tickets {
            self.closed.extend((!self.closed.contains(&ticket)).then_some(ticket));
            // A relative parted either long ago or lately, so both ends are kept.
            if self.closed.len() > MAX_CLOSED {
                self.closed.remove(MAX_CLOSED / 2);
                cancelled -= usize::from(MAX_CLOSED / 2 < cancelled);
            }
        }
        self.cancelled = if is_cancel { self.closed.len() } else { cancelled } as u16;
    }

    /// The view of this branch that last closed any, or 0 if only an ancestor has.
    pub fn closed_in(&self) -> Option<u32> {
        (!self.closed.is_empty()).then_some(self.closed_in)
    }

    /// The same lines, for a successor.
    pub fn inherited(self) -> Self {
        Self { closed_in: 0, ..self }
    }

    /// The tickets that no relative may have open.
    pub fn closed(&self) -> &[TicketPrint] {
        &self.closed
    }

    /// Those of them by which nobody may come any more, wherever they are used.
    pub fn cancelled(&self) -> &[TicketPrint] {
        &self.closed[..self.cancelled.into()]
    }

    /// Every line, in order of device.
    pub fn rows(&self) -> &[(DevicePrint, Line)] {
        &self.rows
    }

    /// Whoever any of them names as a host.
    pub fn inviters(&self) -> BTreeSet<DevicePrint> {
        self.rows.iter().flat_map(|(_, line)| line.links()).filter_map(Link::inviter).collect()
    }

    /// The same with other [`Self::rows`].
    pub fn with_rows(&self, rows: Vec<(DevicePrint, Line)>) -> Self {
        Self { rows, expected: self.expected.clone(), closed: self.closed.clone(), ..*self }
    }

    /// Whether it keeps its order and its limits. Call this before anything else, on one that was decoded.
    pub fn is_sound(&self) -> bool {
        self.rows.is_sorted_by_key(|it| it.0)
            && self.rows.len() <= MAX_LINES
            && self.expected.len() <= MAX_DEVICES
            && self.rows.iter().chain(&self.expected).all(|(_, line)| line.0.len() <= LONGEST)
            && (usize::from(self.cancelled)..=MAX_CLOSED).contains(&self.closed.len())
    }

    fn all_of(&self, device: DevicePrint) -> &[(DevicePrint, Line)] {
        &self.rows[self.places_of(device)]
    }

    fn places_of(&self, device: DevicePrint) -> std::ops::Range<usize> {
        self.rows.partition_point(|it| it.0 < device)
            ..self.rows.partition_point(|it| it.0 <= device)
    }
}
