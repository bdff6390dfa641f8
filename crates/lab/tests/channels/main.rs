//! Standing channels, played in the simulator and judged by who hears whom.
//!
//! `MUSTER_SEEDS=FROM..TO` plays other seeds, and `MUSTER_TIMELINE=views` shows what happens.

mod bars;
mod deputies;
mod doors;
mod drills;
mod former;
mod guests;
mod guests_alone;
mod hosts;
mod left_out;
mod meetings;
mod notices;
mod opening;
mod outcasts;
mod periods;
mod scenarios;
#[path = "../seeds/mod.rs"]
mod seeds;
mod shut_out;
mod slow_links;
mod spreading;
mod sweep;
mod told;

use muster_lab::sim::Incident;
use muster_node::Opening::{Alone, WithCompany};
use muster_node::Refusal;

use crate::seeds::for_seeds;

const MED: &str = "MED-1";
/// One or two lost frames, in milliseconds: nobody would notice.
const UNNOTICED: u128 = 60;
/// The longest gap that the time promise allows, in milliseconds.
const PROMISED_GAP: u128 = 500;

/// Peers `0..people` on one LAN, each with a card for [`MED`], on a network like `network`.
fn site_with(people: usize, seed: u64, network: &str) -> Incident {
    let mut site =
        Incident::by_hand_with(people, &format!("seed = {seed}\nnetwork = {{ {network} }}"));
    let all = format!("0-{}", people - 1);
    site.issue_cards(&all, &[MED]).show_lan(&all, 0);
    site
}

fn site(people: usize, seed: u64) -> Incident {
    site_with(people, seed, "delay_ms = 10")
}

/// Has these people start on the channel, and waits until they are one call.
#[track_caller]
fn gather(site: &mut Incident, people: &str) {
    site.join_channel(people, MED, WithCompany).becomes_call_of(people, 5_000);
}

/// Has `person` open a call with nobody else in it.
#[track_caller]
fn open(site: &mut Incident, person: usize) {
    site.join_channel(&person.to_string(), MED, Alone);
    site.within(3_000, |site| site.members(person) == [person]);
}

/// Has `person` wait for the offer of another call, and take it.
#[track_caller]
fn follow(site: &mut Incident, person: usize) {
    site.within(5_000, |site| site.status(person).is_some_and(|it| it.regroup_offer.is_some()));
    site.command(person, |peer, now, branch_id| peer.regroup(now, branch_id)).unwrap();
}

fn refusal(site: &mut Incident, person: usize) -> Option<Refusal> {
    site.status(person)?.refusal
}

/// Has `voters` expel `subject` from the call of the first of them.
#[track_caller]
fn expel(site: &mut Incident, voters: &[usize], subject: usize) {
    let device = site.device(subject);
    for &voter in voters {
        site.command(voter, |peer, now, branch_id| peer.expel(now, branch_id, device)).unwrap();
    }
    site.within(1_000, |site| bars(site, voters[0], subject));
}

fn bars(site: &mut Incident, member: usize, subject: usize) -> bool {
    let subject = site.device(subject);
    site.status(member).and_then(|status| status.view).is_some_and(|v| v.barred.contains(&subject))
}
