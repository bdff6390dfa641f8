//! Whom one device lets hear it, of those whom a view lists.
//!
//! A cancel in one branch and a join in another have no order. So a device does not ask which came first. At each
//! cancel or bar it notes whom it has on its lists, and spares those. Anybody else needs a [line](crate::Line) that
//! leads to one of them, past no cancelled ticket and no barred host.

use std::collections::BTreeSet;

use muster_base::DeviceId;

use crate::{DevicePrint, Lines, Link, TicketPrint};

/// A line so long is soon cut short, so whoever has come by it is spared while it can still be followed.
const LONG: usize = 3;

/// A device, and the invitation that it came by. A bar spares only that one, of all that its subject gives.
pub type Comer = (DevicePrint, Option<Link>);

/// What one device holds against the lines of any branch of a call or channel, besides its bars.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Trust {
    /// Like bars, they have no limit. With one, two long lists would push each other out without end.
    cancelled: BTreeSet<TicketPrint>,
    spared: BTreeSet<Comer>,
}

/// Who reads a branch's lines, and what else it knows.
#[derive(Clone, Debug, Default)]
pub struct Reader {
    /// Its own guests need no more than a good ticket.
    pub me: Option<DevicePrint>,
    /// Their guests are doubted.
    pub barred: BTreeSet<DevicePrint>,
    /// So are those of these hosts, who are out of their organisation. But they may never have been in this call,
    /// so that says nothing against any other line.
    pub out: BTreeSet<DevicePrint>,
    /// A line with no link is good, as a card is on a channel.
    pub by_card: bool,
    /// But not that of these, which an older release had found to be guests of the barred.
    pub covered: BTreeSet<DevicePrint>,
}

/// A branch's lines, as one device has read them.
pub struct Verdicts<'a> {
    trust: &'a Trust,
    reader: &'a Reader,
    lines: &'a Lines,
    /// So many of the branch's bars, from the first, hold all of the reader's.
    bars: Option<usize>,
    let_in: BTreeSet<DevicePrint>,
}

impl Trust {
    /// That of somebody who has seen every cancel of a branch, which lists these `members`.
    pub fn of(lines: &Lines, members: impl IntoIterator<Item = DevicePrint>) -> Self {
        let spared = members.into_iter().map(|it| lines.comer(it)).collect();
        Self { cancelled: lines.cancelled().iter().copied().collect(), spared }
    }

    /// Whether nobody may come by `ticket` any more.
    pub fn has_cancelled(&self, ticket: TicketPrint) -> bool {
        self.cancelled.contains(&ticket)
    }

    /// Notes a cancel. Just before that, and before each new bar, make [`Self::spared`] all who are listed and good.
    pub fn cancel(&mut self, ticket: TicketPrint) {
        self.cancelled.insert(ticket);
    }

    /// The tickets of all those cancels.
    pub fn cancelled(&self) -> &BTreeSet<TicketPrint> {
        &self.cancelled
    }

    /// Who is good whatever their line.
    pub fn spared(&self) -> &BTreeSet<Comer> {
        &self.spared
    }

    /// Puts somebody among those, or takes them out.
    pub fn set_spared(&mut self, comer: Comer, is_spared: bool) {
        _ = if is_spared { self.spared.insert(comer) } else { self.spared.remove(&comer) };
    }

    /// Follows the `lines` of a branch that has these `bars`, oldest first.
    pub fn read<'a>(
        &'a self,
        lines: &'a Lines,
        bars: &[DeviceId],
        reader: &'a Reader,
    ) -> Verdicts<'a> {
        let shared = bars.iter().zip(1..).filter(|it| reader.barred.contains(&it.0.into()));
        let (many, last) = shared.fold((0, 0), |(many, _), (_, place)| (many + 1, place));
        let bars = (many == reader.barred.len()).then_some(last);
        let mut verdicts = Verdicts { trust: self, reader, lines, bars, let_in: BTreeSet::new() };
        let further = lines.rows().windows(2).filter(|it| it[0].0 == it[1].0).map(|it| &it[1]);
        let mut further = Vec::from_iter(further);
        while let Some(at) = further.iter().position(|it| verdicts.leads_home(it.0, it.1.links())) {
            verdicts.let_in.insert(further.swap_remove(at).0);
        }
        verdicts
    }
}

impl Lines {
    /// `device`, with the invitation that it came by.
    pub fn comer(&self, device: DevicePrint) -> Comer {
        (device, self.of(device).first().copied())
    }
}

impl Verdicts<'_> {
    /// Whether the way by which a listed `device` has come is good. A bar of its own is no part of that.
    pub fn is_good(&self, device: DevicePrint) -> bool {
        self.leads_home(device, self.lines.of(device))
    }

    /// Whether it is good by a line that its guests or a relative may not show, and so is to be spared now.
    pub fn is_to_be_spared(&self, device: DevicePrint) -> bool {
        let comer = self.lines.comer(device);
        self.is_wary()
            && !self.trust.spared.contains(&comer)
            && (self.let_in.contains(&device)
                || self.lines.of(device).len() >= LONG && self.is_good(device))
    }

    /// Whether there is anything to hold against anybody. The first ticket goes with the first cancel or bar.
    fn is_wary(&self) -> bool {
        !(self.trust.cancelled.is_empty() && self.reader.barred.is_empty())
    }

    fn leads_home(&self, device: DevicePrint, line: &[Link]) -> bool {
        if !(self.is_wary()
            || line.iter().filter_map(Link::inviter).any(|it| self.reader.out.contains(&it)))
            || Some(device) == self.reader.me
            || self.knows(device, line)
            || self.has_come_again(device, line)
        {
            return true;
        }
        // Whether an assignment still counts is for the plan to say.
        let invitation = line.split_first().filter(|(link, _)| link.assignment().is_none());
        let Some((link, further)) = invitation else {
            return self.reader.by_card && !self.reader.covered.contains(&device);
        };
        !self.trust.has_cancelled(link.ticket)
            && self
                .host_in_good_standing(device, link)
                .is_some_and(|it| self.leads_home(it, further))
    }

    fn host_in_good_standing(&self, guest: DevicePrint, link: &Link) -> Option<DevicePrint> {
        let is_barred = |host: &_| {
            *host != guest && (self.reader.barred.contains(host) || self.reader.out.contains(host))
        };
        link.host.filter(|it| !is_barred(it) && link.hides_none_of(self.bars))
    }

    /// Whether `device` is spared, and has come again on the word of none but hosts in good standing. A cancel is
    /// no reason to keep out somebody who was there at the time.
    fn has_come_again(&self, device: DevicePrint, line: &[Link]) -> bool {
        let mut spared = self.trust.spared.range((device, None)..);
        let host = |guest, link| self.host_in_good_standing(guest, link);
        spared.next().is_some_and(|it| it.0 == device)
            && line.iter().try_fold(device, host).is_some()
    }

    /// Whether `device` is spared or let in, as it has come here, or as it had come to the relatives that it is from.
    fn knows(&self, device: DevicePrint, line: &[Link]) -> bool {
        let comer = (device, line.first().copied());
        self.trust.spared.contains(&comer)
            || self.let_in.contains(&device)
            || comer.1.is_some_and(|it| it.host == Some(device)) && self.knows(device, &line[1..])
    }
}
