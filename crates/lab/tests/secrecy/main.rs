//! Who hears and reads whom, once somebody has left, is barred or is revoked.

mod answers;
mod audience;
mod revocations;
mod scouts;
#[path = "../seeds/mod.rs"]
mod seeds;
mod sweep;
mod tickets;

use muster_lab::sim::Incident;
use muster_node::{Body, CallId};

/// A call of peers `0..members` that is run by hand, among so many `peers`.
fn call_of(members: usize, peers: usize) -> Incident {
    let mut call = Incident::by_hand(peers);
    gather(&mut call, members, false);
    call
}

/// Has peer 0 start a call, and the rest of `0..members` join it.
fn gather(call: &mut Incident, members: usize, ask: bool) {
    let ticket = call.start(0, ask);
    for peer in 1..members {
        call.join(&peer.to_string(), &ticket).advance(200);
        if ask {
            call.vote(&format!("0-{}", peer / 2), true);
        }
        call.becomes_call_of(&format!("0-{peer}"), 2_000);
    }
}

fn write(call: &mut Incident, author: usize, body: Body) {
    call.command(author, |peer, now, id| peer.write_note(now, id, (body, 0), None)).unwrap();
}

/// Gives `holder` the notice about `lost`.
fn revoke(call: &mut Incident, holder: usize, lost: usize) {
    let card = call.operate(lost, |peer, _| peer.card().cloned()).unwrap();
    let notices = [call.authority().revoke(card.credential())];
    call.operate(holder, |peer, _| peer.take_notices(notices));
}

/// How many notes of others `peer` holds.
fn notes(call: &mut Incident, peer: usize, call_id: CallId) -> usize {
    call.operate(peer, |peer, _| {
        peer.board().notes(call_id).filter(|it| it.note.author != peer.device()).count()
    })
}

/// Has `proposer` ask the people to expel `subject`, and lets the question reach them.
fn move_to_expel(call: &mut Incident, proposer: usize, subject: usize) {
    let subject = call.device(subject);
    call.command(proposer, |peer, now, id| peer.expel(now, id, subject)).unwrap();
    call.advance(200);
}
