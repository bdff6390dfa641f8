//! This incarnation's request for a seat, and what answers have said that it must hold.

use std::sync::Arc;

use muster_base::Time;
use muster_consensus::{OpenTickets, Request, Voucher};
use muster_net::Own;

use crate::ViewNumber;
use crate::message::{Application, Fetch};
use crate::side::Side;

#[derive(Default)]
pub(crate) struct Petition {
    /// `None` while none is needed, or a new one is due.
    application: Option<Application>,
    /// The view that an answer has told us to base it on. Nothing proves that there is one.
    told: ViewNumber,
    /// What a member that refused our voucher has open.
    open_tickets: OpenTickets,
    /// The last request for a seat that left, and when it last had a chance of being taken up.
    outstanding: Option<(Arc<Request>, Time)>,
    /// How many seats we were last cut off with, our own too.
    company: u8,
    /// Which those were.
    side: Side,
    /// How many of a camp set out from a relative with us.
    fellows: u8,
}

impl Petition {
    pub fn application(&self) -> Option<&Application> {
        self.application.as_ref()
    }

    pub fn set(&mut self, application: Option<Application>) {
        self.application = application;
    }

    pub fn told(&self) -> ViewNumber {
        self.told
    }

    /// Has it signed again, on view `number`.
    pub fn rebase(&mut self, number: ViewNumber) {
        (self.told, self.application) = (number, None);
    }

    pub fn open_tickets(&self) -> &OpenTickets {
        &self.open_tickets
    }

    /// The same with the voucher that `fits` what is `open`, unless we have sent that since.
    pub fn revouch(&mut self, open: OpenTickets, fits: Voucher) {
        self.open_tickets = open;
        self.application.take_if(|it| it.request.voucher != Some(fits));
    }

    pub fn handle_new_secret(&mut self) {
        (self.application, self.open_tickets) = Default::default();
    }

    /// Notes with whom we are cut off, while that can be seen.
    pub fn set_side(&mut self, company: usize, side: Side) {
        (self.company, self.side) = (company.try_into().unwrap_or(u8::MAX), side);
    }

    /// Brings up to date what is not signed.
    pub fn update(&mut self, lacks: Fetch, is_roused: bool, own: Own) {
        let company = self.company.max(self.fellows);
        if let Some(it) = &mut self.application {
            it.side = Side { is_roused: is_roused && !self.side.seats.is_empty(), ..self.side };
            (it.lacks, it.site, it.in_camp, it.company) = (lacks, own.site, own.in_camp, company);
        }
    }

    pub fn company(&self) -> u8 {
        self.company
    }

    pub fn has_fellows(&self) -> bool {
        self.fellows > 0
    }

    pub fn come_with(&mut self, fellows: u8) {
        self.fellows = fellows;
    }

    pub fn handle_sent(&mut self, now: Time) {
        self.outstanding = self.application.as_ref().map(|sent| (sent.request.clone(), now));
    }

    pub fn outstanding(&self) -> Option<&(Arc<Request>, Time)> {
        self.outstanding.as_ref()
    }

    /// No leader can have acted on that yet.
    pub fn keep_outstanding(&mut self, now: Time) {
        self.outstanding.iter_mut().for_each(|(_, chance_at)| *chance_at = now);
    }

    /// We have a seat and a quorum.
    pub fn settle(&mut self) {
        (self.told, self.company, self.side, self.fellows) = Default::default();
    }
}
