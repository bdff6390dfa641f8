//! How this device has come into the call, as it tells a door that may not list it.

use muster_base::DeviceId;
use muster_book::{Line, Link};
use muster_consensus::Request;
use serde::{Deserialize, Serialize};

use crate::ticket::{Giver, IssuerMark};
use crate::{Ticket, View};

/// What an applicant says of the ticket that it shows. It is not signed: the ticket itself is what the door tests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Came {
    #[default]
    Unsaid,
    /// This device has given it.
    Invited(IssuerMark),
    /// It has it as a member of a relative, to which it had come in the usual way.
    Moving,
    /// Or by this line.
    MovingBy(Line),
}

#[derive(Clone, Default)]
pub(crate) struct WayIn {
    /// Who gave the person their last ticket, until a view says that we have come by that.
    giver: Option<Giver>,
    /// Ours, in the last view that listed us.
    line: Option<Line>,
}

impl Came {
    /// The line that a proposer gives a newcomer in `view`.
    pub fn line(&self, view: &View, request: &Request) -> Line {
        let shown = request.voucher.map(|it| it.ticket).filter(|_| !view.takes_card(request));
        let Some(shown) = shown else { return Line::default() };
        let moved = |line: &Line| line.moved((&request.claim.device).into(), (&shown).into());
        match self {
            Self::MovingBy(line) => moved(line),
            _ if view.is_first_ticket(&shown) => Line::default(),
            Self::Moving => moved(&Line::default()),
            Self::Invited(mark) => view.through(Giver::new(shown, *mark).link_in(view)),
            Self::Unsaid => Line::default(),
        }
    }
}

impl WayIn {
    pub fn handle_given(&mut self, ticket: &Ticket) {
        self.giver = ticket.inviter().or(self.giver);
    }

    pub fn handle_view(&mut self, view: &View, me: &DeviceId) {
        if view.seat(me).is_some() || view.dropped(me) {
            self.line = Some(view.lines.line_of(me.into()));
            let may_have_come_by =
                |it: &mut Giver| it.is_open_in(view) && !view.lines.of(me.into()).is_empty();
            self.giver
                .take_if(|it| may_have_come_by(it) && view.lines.has(me.into(), it.link_in(view)));
        }
    }

    pub fn inherit(&mut self, earlier: &Self) {
        self.giver = self.giver.or(earlier.giver);
        self.line = self.line.take().or_else(|| earlier.line.clone());
    }

    /// What to say with a voucher for the ticket that is `shown`.
    pub fn came(&self, shown: Option<DeviceId>) -> Came {
        match (self.giver.filter(|it| Some(it.ticket()) == shown), &self.line) {
            _ if shown.is_none() => Came::Unsaid,
            (Some(giver), _) => Came::Invited(giver.mark),
            (None, Some(line)) if line.links().is_empty() => Came::Moving,
            (None, Some(line)) => Came::MovingBy(line.clone()),
            (None, None) => Came::Unsaid,
        }
    }

    /// No door tests the ticket of somebody who is listed. So a member whom somebody may doubt says itself by which
    /// link it could now come.
    pub fn take_new_link(&mut self, view: &View, me: &DeviceId) -> Option<Link> {
        let may_be_doubted = !(view.lines.of(me.into()).is_empty()
            && (view.charter.channel.is_some() || view.lines.closed().is_empty()));
        let link = self.giver.take_if(|it| may_be_doubted && it.is_open_in(view))?.link_in(view);
        link.host.is_some().then_some(link)
    }
}
