//! What a step must carry for a seat, and what checking that costs.

use std::collections::BTreeSet;
use std::sync::Arc;

use muster_base::{BranchId, Digest, Identity, Incarnation, Random, Work, wire};
use muster_consensus::*;

const BRANCH: BranchId = BranchId([0; 16]);
const SEATED: u8 = 1;
const DROPPED: u8 = 3;
const LEAVER: u8 = 4;
const STRANGER: u8 = 5;
const TICKET: u8 = 9;

fn identity(name: u8) -> Identity {
    Identity::from_seed(&[name; 32])
}

fn seat(name: u8) -> Seat {
    let device = identity(name).device();
    Seat {
        stay: Default::default(),
        device,
        incarnation: Incarnation([name; 32]),
        key: Voter::new(device, &mut Random::from_seed([name; 32])).key().clone(),
        name: "test".parse().unwrap(),
        kind: Kind::Person,
        since: ViewNumber(1),
    }
}

fn view() -> View {
    let (name, ancestors) = ("test".parse().unwrap(), Vec::new());
    let charter =
        Charter { branch_id: BRANCH, name, ask: false, rung: false, channel: None, ancestors };
    let absent =
        [DROPPED, LEAVER].map(|it| Listing::from(&seat(it)).absent(ViewNumber(1), it == DROPPED));
    let first = Content::first(charter, (0..3).map(seat).map(Arc::new).collect());
    let tickets = vec![identity(TICKET).device()];
    View::check(Content { tickets, absent: absent.into(), ..first }).unwrap()
}

fn request(asker: u8) -> Arc<Request> {
    let Seat { device, key, name, kind, .. } = seat(asker + 100);
    let claim = Claim {
        device: identity(asker).device(),
        incarnation: Incarnation(device.0),
        key,
        name,
        kind,
        basis: ViewNumber(1),
        key_package: Digest([0; 32]),
        purpose: Purpose::Return,
    };
    let voucher = Voucher::new(&identity(TICKET), &claim.device);
    Arc::new(Request::new(BRANCH, claim, &identity(asker), Some(voucher)))
}

fn step(view: &View, request: Arc<Request>) -> Step {
    let changes = vec![Change::Seat(request, None)];
    Step { changes, leader: view.leader, ticket: None, keying: Digest([0; 32]) }
}

fn passes(view: &View, step: &Step) -> bool {
    step.apply(view).is_some() && step.is_signed(view)
}

#[test]
fn a_step_carries_a_voucher_only_for_somebody_who_needs_a_ticket() {
    let view = view();
    for (asker, needs_ticket) in
        [(SEATED, false), (DROPPED, false), (LEAVER, true), (STRANGER, true)]
    {
        let sent = request(asker).for_step(&view);
        assert_eq!(sent.voucher.is_some(), needs_ticket);
        assert!(passes(&view, &step(&view, sent)));

        let mut other = Request::clone(&request(asker));
        other.voucher = None;
        assert_eq!(passes(&view, &step(&view, Arc::new(other.clone()))), !needs_ticket);
        // Whatever voucher a step does carry is checked.
        other.voucher = request(asker + 10).voucher;
        assert!(!passes(&view, &step(&view, Arc::new(other))));
    }
}

#[test]
fn a_request_that_was_good_is_not_checked_again_and_vouches_for_no_other() {
    let view = view();
    for (asker, signatures) in [(DROPPED, 1), (STRANGER, 2)] {
        let genuine = step(&view, request(asker).for_step(&view));
        let (_, done) = Work::count(|| (0..3).for_each(|_| assert!(passes(&view, &genuine))));
        let checks = done.iter().filter(|it| it.work == Work::Verify);
        assert_eq!(BTreeSet::from_iter(checks.map(|it| it.once_for.unwrap())).len(), signatures);

        let bytes = wire::encode(genuine.requests().next().unwrap());
        for at in 0..bytes.len() {
            let altered = [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat();
            let forged = wire::decode(&altered).map(|it| step(&view, it));
            assert!(forged.iter().all(|it| !passes(&view, it) && !passes(&view, it)), "byte {at}");
        }
    }
}
