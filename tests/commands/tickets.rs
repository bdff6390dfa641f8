//! Tickets as they arrive in a text message, and each way in which one can be turned down.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::net::{SocketAddr, UdpSocket};
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use muster_node::{Action, Config, Identity, Peer, Phase, Random, Ticket, Time};
use nix::sys::signal::Signal;

use crate::support::{Device, Process, call_of};

/// The members of a [`Crowd`] take a call of so many for full.
const MAX_MEMBERS: usize = 128;

#[test]
fn a_ticket_with_ipv6_contacts_fits_a_text_message() {
    let devices = ["Ann", "Bob", "Cy", "Di"].map(Device::new);
    let (mut ann, first) = devices[0].call(&["--listen", "::1"]);
    let _others = [1, 2, 3].map(|at| devices[at].start(&["join", &first, "--listen", "::1"]));
    ann.until("view", |view| view["members"].as_array().unwrap().len() == 4);
    let ticket = devices[0].invite(&[]);
    assert!(ticket.len() <= 160, "{ticket}");
    let contacts: Vec<_> = ticket.parse::<Ticket>().unwrap().addresses().collect();
    assert!(contacts.len() >= 2 && contacts.iter().all(SocketAddr::is_ipv6), "{contacts:?}");
}

#[test]
fn a_ticket_survives_quotes_breaks_and_words_as_arguments_and_on_standard_input() {
    let ann = Device::new("Ann");
    let (_caller, ticket) = ann.call(&[]);
    let (upper, (head, tail)) = (ticket.to_uppercase(), ticket.split_at(4));
    let (middle, tail) = tail.split_at(50);
    let messages = [
        format!("\"{upper}\""),
        format!("Muster at 5! ‘M{}’, see you there 🙂", &ticket[1..]),
        format!("On Monday Ann wrote:\n> > join us: «{head}\n> > {middle}\n> > {tail}»\nOK"),
        format!("`muster join {head}{middle}-\r\n{tail}`. Sent from my phone"),
    ];
    for message in messages {
        let bob = Device::new("Bob");
        let _as_argument = bob.join(&message);
        let cy = Device::new("Cy");
        let mut command = cy.peer(&["join", "-"]);
        command.stdin(Stdio::piped());
        let mut piped = Process::spawn(command);
        piped.child.stdin.take().unwrap().write_all(message.as_bytes()).unwrap();
        piped.next("view");
        // Hanging up keeps the call's majority for the next message.
        [bob, cy].iter().for_each(|device| drop(device.ask(&["leave"])));
    }
}

#[test]
fn each_refusal_has_its_own_message_and_exit_status() {
    let join = |ticket: &str| {
        let device = Device::new("Zed");
        (device.start(&["join", ticket]), device)
    };
    let refusals: [&(dyn Fn() -> String + Sync); 6] = [
        &|| {
            let mut ticket = Device::new("Ann").call(&[]).1.into_bytes();
            ticket[30] = if ticket[30] == b'a' { b'b' } else { b'a' };
            join(str::from_utf8(&ticket).unwrap()).0.fails(10, "damaged_ticket")
        },
        &|| {
            let ann = Device::new("Ann");
            let (_caller, ticket) = ann.call(&[]);
            ann.invite(&["--cancel"]);
            join(&ticket).0.fails(11, "cancelled")
        },
        &|| {
            let ann = Device::new("Ann");
            let (caller, ticket) = ann.call(&[]);
            caller.signal(Signal::SIGSTOP);
            join(&ticket).0.fails(12, "unreachable")
        },
        &|| {
            let devices = ["Ann", "Bob"].map(Device::new);
            let [mut ann, bob] = call_of(&devices);
            let ticket = devices[0].invite(&[]);
            bob.signal(Signal::SIGSTOP);
            ann.phase("cut_off");
            join(&ticket).0.fails(13, "cut_off")
        },
        &|| {
            let (mut crowd, ticket) = Crowd::of(MAX_MEMBERS);
            let (mut joiner, _device) = join(&ticket.to_string());
            while joiner.child.try_wait().unwrap().is_none() {
                crowd.tick();
                thread::sleep(Duration::from_millis(1));
            }
            joiner.fails(14, "full")
        },
        &|| {
            let devices = ["Ann", "Bob", "Eve"].map(Device::new);
            let [_ann, mut bob, mut eve] = call_of(&devices);
            devices[0].ask(&["expel", "Eve"]);
            bob.next("poll");
            devices[1].ask(&["vote", "yes"]);
            eve.exit();
            devices[2].start(&["join", &devices[0].invite(&[])]).fails(15, "barred")
        },
    ];
    let messages = thread::scope(|scope| {
        refusals.map(|refusal| scope.spawn(refusal)).map(|thread| thread.join().unwrap())
    });
    assert_eq!(BTreeSet::from_iter(&messages).len(), 6, "{messages:#?}");
}

/// A call too large to run as processes. Its members have real ports for outsiders, but reach each
/// other in memory and on a clock of their own, so that a slow machine drops none of them.
struct Crowd {
    now: Time,
    members: BTreeMap<SocketAddr, (Peer, UdpSocket)>,
}

impl Crowd {
    fn of(size: usize) -> (Self, Ticket) {
        let member = |number: usize| {
            let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
            socket.set_nonblocking(true).unwrap();
            let (address, seed) = (socket.local_addr().unwrap(), [number as u8; 32]);
            let peer = Peer::new(Config {
                identity: Identity::from_seed(&seed),
                card: None,
                name: format!("Member {number}").parse().unwrap(),
                kind: Default::default(),
                random: Random::from_seed(seed),
                addresses: vec![address],
                probe: muster_node::Probe { seats: Some(size), ..Default::default() },
            });
            (address, (peer, socket))
        };
        let mut crowd = Self { now: Time::default(), members: (0..size).map(member).collect() };
        let (now, mut peers) = (crowd.now, crowd.members.values_mut().map(|(peer, _)| peer));
        let founder = peers.next().unwrap();
        let branch_id = founder.start_call(now, "Crowd".parse().unwrap(), false);
        let ticket = founder.invite(now, branch_id).unwrap();
        peers.for_each(|peer| _ = peer.join(now, &ticket));
        let is_in = |peer: &Peer, now| peer.status(now)[0].phase == Phase::Live;
        while !crowd.members.values().all(|(peer, _)| is_in(peer, crowd.now)) {
            crowd.tick();
            assert!(crowd.now - now < Duration::from_secs(30), "the crowd never formed");
        }
        (crowd, ticket)
    }

    fn tick(&mut self) {
        self.now = self.now + Duration::from_millis(2);
        let (now, mut sent, mut buffer) = (self.now, Vec::new(), [0; 1_500]);
        for (address, (peer, socket)) in &mut self.members {
            while let Ok((length, from)) = socket.recv_from(&mut buffer) {
                peer.handle_datagram(now, from, &mut buffer[..length]);
            }
            peer.handle_timeout(now);
            while let Some(action) = peer.poll_action(now) {
                match action {
                    Action::Send(transmit) => sent.push((*address, transmit)),
                    Action::Save(branch_id, _) => peer.handle_saved(now, branch_id, true),
                    _ => {}
                }
            }
        }
        for (from, mut transmit) in sent {
            match self.members.get_mut(&transmit.to) {
                Some((peer, _)) => peer.handle_datagram(now, from, &mut transmit.bytes),
                None => _ = self.members[&from].1.send_to(&transmit.bytes, transmit.to),
            }
        }
    }
}

#[test]
fn other_users_cannot_read_the_ticket_in_the_list_of_processes() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let (_anns, ticket) = ann.call(&[]);
    let (start, end) = ticket.split_at(ticket.len() / 2);
    let mut bobs = bob.start(&["join", "Come in:", start, end]);
    bobs.view_of(&["Ann", "Bob"]);
    let listed = std::fs::read_to_string(format!("/proc/{}/cmdline", bobs.child.id())).unwrap();
    assert!(!listed.contains(start) && !listed.contains(end), "{listed}");
    assert!(listed.contains("\0join\0") && listed.contains("\0--name\0Bob\0"), "{listed}");
}

#[test]
fn nor_can_they_read_a_card_while_init_waits_for_the_disk() {
    let (ann, new) = (Device::enrolled("Ann", "A1", ""), Device::new("new"));
    let card = std::fs::read_to_string(ann.home.join("card")).unwrap();
    std::fs::create_dir_all(new.home.join("calls")).unwrap();
    let stall = new.home.join("calls/notices");
    assert!(std::process::Command::new("mkfifo").arg(stall).status().unwrap().success());
    let init = new.run(&["init", &card]);
    let listed = || std::fs::read_to_string(format!("/proc/{}/cmdline", init.child.id())).unwrap();
    crate::support::eventually(|| listed().contains(&"x".repeat(card.len())).then_some(()));
}

#[test]
fn tickets_that_are_cancelled_as_the_call_closes_are_cancelled_in_its_successor() {
    let devices = ["Ann", "Bob", "Cat"].map(Device::new);
    let [anns, bobs, _cats] = crate::support::call_of(&devices);
    let old = devices[2].invite(&[]);
    drop((anns, bobs));
    let mut cancel = devices[2].run(&["invite", "--cancel"]);
    let _back = [0, 1].map(|at| devices[at].start(&["join"]));
    // On a slow machine the call may be known to be cut off first.
    match cancel.exit() {
        0 => _ = Device::new("Max").start(&["join", &old]).fails(11, "cancelled"),
        status => assert_eq!(status, 13),
    }
}
