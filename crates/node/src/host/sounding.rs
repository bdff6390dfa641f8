//! Testing the network without being a peer: who is on the LAN, and who answers.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, mpsc};
use std::task::Waker;
use std::time::Duration;

use muster_base::ms;
use muster_link::{Hail, Links, Mismatches};
use muster_membership::Membership;
use muster_net::LinkEvent;

use super::groups::SendFrom;
use super::lan::Lan;
use super::node::open_anywhere;
use super::tcp::{DialId, News, StreamId, Tcp, addresses_of};
use crate::{Action, BranchId, Context, Machine, System, fresh_random, interfaces, now};

/// Long enough for a second query, which a peer that has just answered another waits for.
const LOOK_FOR: Duration = ms(1_500);
const TRIES: u8 = 8;
/// Marks the turn of a long hail.
const LONG: u8 = 0x80;
const TRY_EVERY: Duration = ms(250);

/// What came back from one address.
#[derive(Clone, Copy, Debug)]
pub struct Sounding {
    /// Where the hail went.
    pub address: SocketAddr,
    /// If a peer replied: how soon, and where it saw the hail come from.
    pub reply: Option<(Duration, SocketAddr)>,
    /// How many hails were answered while no long one was. It is 0 once a long one has been.
    pub short_only: u8,
    /// Whether a member of the call that was asked for answered there.
    pub in_call: bool,
    /// The wire format of a peer that said that it speaks another.
    pub other_version: Option<u8>,
}

impl Sounding {
    /// Whether the way there drops long datagrams. Loss alone would hardly take every one.
    pub fn is_narrow(&self) -> bool {
        self.short_only > TRIES / 2
    }
}

/// The peers that multicast DNS shows on the interfaces of `bound`, each with whether it is a carrier.
/// Nothing is announced.
pub fn look_around(bound: IpAddr) -> io::Result<Vec<(SocketAddr, bool)>> {
    let (sender, found) = mpsc::channel();
    let _lan =
        Lan::open(Arc::new(System), &interfaces(bound), None, move |all| drop(sender.send(all)))?;
    std::thread::sleep(LOOK_FOR);
    let all = found.try_iter().last().unwrap_or_default();
    Ok(all.iter().flat_map(|it| it.best.iter().map(|at| (*at, it.carries))).collect())
}

/// Hails each address from a port of its own on `from`, for two seconds at most. Whoever replies
/// is sent long hails too. Where a call is given it knocks, without asking for a seat.
pub fn sound_out(
    from: Option<IpAddr>,
    targets: &[(SocketAddr, Option<BranchId>)],
) -> io::Result<Vec<Sounding>> {
    let open = |ip| System.bind((ip, 0).into());
    let (mut socket, mut sleeper) = from.map_or_else(|| open_anywhere(open), open)?.start()?;
    let (mut links, began) = (Links::new(fresh_random()), now());
    // A reply may come from another of its host's addresses, so the hail says what it is for.
    let salt: [u8; 5] = fresh_random().bytes();
    let hail = |target: usize, turn: u8| {
        let ([a, b, c, d, e], [f, g]) = (salt, (target as u16).to_be_bytes());
        Hail([a, b, c, d, e, f, g, turn])
    };
    let silent = |&(address, _): &_| Sounding {
        address,
        reply: None,
        short_only: 0,
        in_call: false,
        other_version: None,
    };
    let mut found: Vec<_> = targets.iter().map(silent).collect();
    let is_open = |found: &[Sounding], at: usize| {
        found[at].reply.is_none()
            || found[at].short_only > 0
            || targets[at].1.is_some() && !found[at].in_call
    };
    let sent_at = |turn: u8| began + TRY_EVERY * turn.into();
    for turn in 0..TRIES {
        let mut batch = Vec::new();
        for (at, (to, branch_id)) in
            targets.iter().enumerate().filter(|(at, _)| is_open(&found, *at))
        {
            batch.push(hail(at, turn).send(*to));
            branch_id
                .inspect(|branch_id| links.knock(now(), *branch_id, *to, &Membership::enquiry()));
        }
        batch.extend(std::iter::from_fn(|| links.poll_transmit(now())));
        socket.send(now(), &mut batch);
        while now() < sent_at(turn + 1) && (0..found.len()).any(|at| is_open(&found, at)) {
            let (no_app, left) =
                (|_: &mut Context, _: Action| {}, || Some(sent_at(turn + 1) - now()));
            let ready = sleeper.sleep(&*socket, &no_app, false, &left)?;
            socket.receive(now(), ready.socket, &mut |now, from, datagram| {
                if let Some((Hail([start @ .., f, g, turn]), seen_at)) = Hail::replied(datagram)
                    && start == salt
                    && let Some(one) = found.get_mut(usize::from(u16::from_be_bytes([f, g])))
                {
                    if turn & LONG != 0 {
                        one.short_only = 0;
                    } else if one.reply.is_none() || one.short_only > 0 {
                        one.reply.get_or_insert((now - sent_at(turn), seen_at));
                        one.short_only = one.short_only.saturating_add(1);
                        let long = hail(u16::from_be_bytes([f, g]).into(), turn | LONG);
                        batch.push(long.send_long(one.address));
                    }
                }
                if let Some(one) = found.iter_mut().find(|one| one.address == from) {
                    one.other_version = one.other_version.or(Mismatches::replied(datagram));
                }
                links.handle_datagram(now, from, datagram);
            });
            socket.send(now(), &mut batch);
            while let Some(LinkEvent::Answer { from, .. }) = links.poll_event() {
                found.iter_mut().for_each(|one| one.in_call |= one.address == from);
            }
        }
    }
    Ok(found)
}

/// Those of the `carriers` that answer a hail over TCP within two seconds, each with every port that does.
pub fn sound_out_tcp(from: Option<IpAddr>, carriers: &[SocketAddr]) -> Vec<(SocketAddr, u16)> {
    let dials = carriers.iter().flat_map(|at| addresses_of(*at).map(|to| (*at, to)));
    let (mut open, mut found) = (BTreeMap::from_iter((0..).map(DialId).zip(dials)), Vec::new());
    let Ok(mut tcp) = Tcp::start(Waker::noop().clone()) else { return found };
    for (id, (_, to)) in &open {
        let any = if to.is_ipv4() { IpAddr::from([0; 4]) } else { IpAddr::from([0; 16]) };
        let ip = from.filter(|ip| !ip.is_unspecified()).unwrap_or(any);
        tcp.dial(*id, SendFrom { ip, interface: 0 }, *to);
    }
    let (hail, ends_at) = (Hail(fresh_random().bytes()), now() + TRY_EVERY * TRIES.into());
    while !open.is_empty()
        && let Some(news) = tcp.wait(ends_at - now())
    {
        match news {
            News::Opened(id) => {
                open.get(&id).inspect(|(at, _)| tcp.send(StreamId::Dialled(id), hail.send(*at)));
            }
            News::Closed(id) => _ = open.remove(&id),
            News::Datagram(StreamId::Dialled(id), reply) => {
                let is_reply = Hail::replied(&reply).is_some_and(|(to, _)| to == hail);
                found.extend(open.remove(&id).filter(|_| is_reply).map(|(at, to)| (at, to.port())));
            }
            News::Datagram(..) => {}
        }
    }
    found.sort();
    found
}
