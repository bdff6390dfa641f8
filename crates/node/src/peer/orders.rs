//! Orders to the whole organisation: the device's shelf, and who is around for its exchange.

use std::sync::Arc;

use muster_base::{DeviceId, Time};
use muster_net::{Net, Work};
use muster_orders::{
    Draft, Exchange, Heart, Member, Neighbour, Order, OrderError, Shelf, Survey, Team,
};

use super::{Action, Branch, Contact, Peer, Way};
use crate::{Card, Channel, OrgId, Warrant};

/// Their kind of optional message.
pub(super) const KIND: u16 = 1;

pub(super) struct Orders {
    shelf: Shelf,
    pub exchange: Exchange<Contact>,
    /// For summaries. It is made when it is first needed.
    pub letterbox: Option<muster_keys::Letterbox>,
    /// So is this, for their beats.
    pub heart: Option<Heart>,
    /// The sum of the numbers of the calls' views, when it last worked.
    views: u64,
}

impl Orders {
    pub fn new(me: DeviceId) -> Self {
        Self {
            shelf: Shelf::new(me),
            exchange: Exchange::default(),
            letterbox: None,
            heart: None,
            views: 0,
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let is_busy = !self.exchange.is_idle(&self.shelf);
        let exchange = is_busy.then(|| self.exchange.poll_timeout()).flatten();
        exchange.into_iter().chain(self.shelf.page_due()).min()
    }
}

impl Peer {
    /// Sends an order, or cancels one, if the card has that right. It needs no seat, and no call.
    pub fn write_order(&mut self, draft: Draft) -> Result<Arc<Order>, OrderError> {
        self.stir();
        if self.out(&self.device()).is_some() {
            return Err(OrderError::Revoked);
        }
        let card = self.who.card.as_ref().ok_or(OrderError::NoRight)?;
        self.orders.shelf.write(card, draft, self.random.bytes())
    }

    /// The orders that this device holds.
    pub fn orders(&self) -> &Shelf {
        &self.orders.shelf
    }

    /// The same, for the person's answers and the result of an [`Action::SaveOrders`].
    pub fn orders_mut(&mut self) -> &mut Shelf {
        self.stir();
        &mut self.orders.shelf
    }

    /// Lets the exchange work. True if it has given a call something to send.
    pub(super) fn pass_orders(&mut self, now: Time) -> bool {
        if self.orders.exchange.is_idle(&self.orders.shelf) {
            self.drain_shelf(now);
            return false;
        }
        let views = self.newest_views().map(|it| u64::from(it.number.0)).sum();
        if std::mem::replace(&mut self.orders.views, views) != views {
            self.orders.exchange.handle_change();
        }
        let survey = self.orders.exchange.wants_survey(now).then(|| self.survey(now));
        let mut shelf =
            std::mem::replace(&mut self.orders.shelf, Shelf::new(self.who.identity.device()));
        let mut exchange = std::mem::take(&mut self.orders.exchange);
        survey.into_iter().for_each(|survey| exchange.survey(now, &mut shelf, survey));
        // A guest may have forgotten what it was told, so it never takes a sender back.
        let ours = self.card().map(Card::organisation);
        let is_out = |it: &Warrant| match self.out(&it.device) {
            Some(_) => Some(true),
            None => (ours == Some(it.organisation)).then_some(false),
        };
        let is_full = || self.calls.branches().any(|it| !it.links.pace(now, Work::Bulk).is_zero());
        exchange.work(now, &mut shelf, &is_out, &is_full);
        (self.orders.shelf, self.orders.exchange) = (shelf, exchange);
        self.drain_shelf(now);
        let mut has_sent = false;
        while let Some((to, bytes)) = self.orders.exchange.poll_message() {
            has_sent |= self.send_extra(now, &to, KIND, bytes);
        }
        has_sent
    }

    fn drain_shelf(&mut self, now: Time) {
        let shelf = &mut self.orders.shelf;
        self.actions.extend(std::iter::from_fn(|| shelf.poll_news()).map(Action::Order));
        self.actions.extend(shelf.poll_page(now).map(Action::SaveOrders));
    }

    fn survey(&self, now: Time) -> Survey<Contact> {
        let (mut introducers, mut clients, card) = (Vec::new(), Vec::new(), self.card());
        let sessions = self.introducing.iter().flat_map(|it| it.contacts(now, &self.notices));
        let sessions = sessions.filter(|it| !self.disowns(it));
        for (link, organisation) in sessions.filter_map(|it| Some((it, card?.organisation()))) {
            let list =
                if matches!(link.way, Way::Client(_)) { &mut clients } else { &mut introducers };
            list.push(Neighbour {
                link,
                device: link.device,
                organisation,
                is_present: true,
                is_trusted: true,
            });
        }
        let calls = self.calls.branches().filter(|it| it.is_shown() && it.membership.is_off_hook());
        let posted = card
            .into_iter()
            .flat_map(|card| card.channels().iter().map(|it| (card.organisation(), it.clone())));
        Survey {
            teams: calls.map(|call| self.team(now, call)).collect(),
            introducers,
            clients,
            posted: posted.collect(),
            name: self.who.name.clone(),
            is_person: self.who.kind.is_person() && !self.only_carries(),
        }
    }

    /// Whether it is a carrier whose card gives it nothing else to do, so that nobody sits at it.
    fn only_carries(&self) -> bool {
        let is_bare = |it: &Card| {
            it.credential().channels.is_empty()
                && it.channels().is_empty()
                && it.rights().is_empty()
        };
        self.introducing.as_ref().is_some_and(|it| it.is_carrier())
            && self.card().is_some_and(is_bare)
    }

    fn team(&self, now: Time, call: &Branch) -> Team<Contact> {
        let (me, membership) = (self.device(), &call.membership);
        let (view, ours) = (membership.view(), self.card().map(Card::organisation));
        let channel: Option<(OrgId, Channel)> = match view {
            Some(view) => view.charter.channel.clone(),
            None => ours.zip(membership.channel().cloned()),
        };
        let in_reach = membership.in_reach(now).filter(|it| it.1 == call.id()).map(|it| it.0);
        let mut in_reach = Vec::from_iter(in_reach);
        in_reach.sort_unstable();
        let neighbour = |link: Contact| {
            // A guest can check an order only against its channel's organisation.
            let is_colleague = || membership.callsign(&link.device).is_some();
            let organisation =
                channel.as_ref().map(|it| it.0).or_else(|| ours.filter(|_| is_colleague()))?;
            let is_present = in_reach.binary_search(&link.device).is_ok();
            let is_trusted = call.line().reaches(&link.device);
            Some(Neighbour { link, device: link.device, organisation, is_present, is_trusted })
        };
        let seats = Vec::from_iter(call.contacts(me).filter_map(neighbour));
        let place = |device: &DeviceId| view.and_then(|it| it.index(device)).unwrap_or(u16::MAX);
        let seniors = seats.partition_point(|it| place(&it.device) < place(&me));

        let member = |device, name: &crate::Name, is_person| Member {
            device,
            name: name.clone(),
            is_person,
        };
        let mut members = vec![member(me, &self.who.name, self.who.kind.is_person())];
        if let Some(view) = view {
            members.extend(
                view.seats.iter().map(|it| member(it.device, &it.name, it.kind.is_person())),
            );
            let dropped = view.absent.iter().filter(|it| it.dropped);
            members.extend(dropped.map(|it| member(it.device, &it.name, it.is_person)));
            let elsewhere = view.elsewhere.iter().map(|it| &**it).chain(membership.left_behind());
            members.extend(elsewhere.map(|it| member(it.stay.device, &it.name, it.is_person)));
        }
        members.retain(|it| !membership.shuts_out(&it.device));
        #[cfg(feature = "sabotage")]
        if self.who.probe.breaks(crate::Sabotage::ListOnlyTheSeated) {
            members.retain(|it| view.is_none_or(|view| view.seat(&it.device).is_some()));
        }
        Team { channel, seats, seniors, members }
    }
}
