//! How long getting on the air takes by channel and by ticket, in the simulator.
//!
//! `cargo run --release -p muster-lab --example channel_times [SEEDS]` prints the tables of
//! `journal/earlier-figures.md`.

use std::time::Duration;

use muster_lab::sim::Incident;
use muster_node::Opening::WithCompany;
use rayon::prelude::*;

const CHANNEL: &str = "MED-1";
const NETWORKS: [(&str, &str); 2] = [
    ("10 ms", "delay_ms = 10"),
    ("25 ms, 3% loss", "delay_ms = 25, jitter_ms = 10, loss_percent = 3"),
];

/// Plays a story on a site of six, with this many other addresses on its LAN.
type Story = fn(&mut Incident, u16) -> Duration;

fn main() {
    let seeds = std::env::args().nth(1).map_or(200, |seeds| seeds.parse().expect("a number"));
    let stories: [(&str, Story, &[u16]); 5] = [
        ("Joining five by ticket", by_ticket, &[0]),
        ("Joining five by channel", by_channel, &[0, 300, 1_000]),
        ("Five start at once", morning, &[0, 300, 1_000]),
        ("Two calls of three that never met", meeting, &[0, 300, 1_000]),
        ("The same, if the heal brings the addresses", meeting_anew, &[300, 1_000]),
    ];
    println!("| Story | Other addresses | {} | {} |", NETWORKS[0].0, NETWORKS[1].0);
    println!("| --- | --- | --- | --- |");
    for (name, story, crowds) in stories {
        for &strangers in crowds {
            let cells = NETWORKS.map(|(_, network)| {
                let play = |seed| story(&mut site(seed, network), strangers).as_millis();
                let mut times: Vec<_> = (0..seeds).into_par_iter().map(play).collect();
                times.sort_unstable();
                format!("{} / {}", times[seeds / 2], times[(seeds * 99).div_ceil(100) - 1])
            });
            println!("| {name} | {strangers} | {} |", cells.join(" | "));
        }
    }
}

fn site(seed: usize, network: &str) -> Incident {
    let mut site = Incident::by_hand_with(6, &format!("seed = {seed}\nnetwork = {{ {network} }}"));
    site.issue_cards("0-5", &[CHANNEL]);
    site
}

fn until_all_hear(site: &mut Incident, people: &str) -> Duration {
    site.within(120_000, |site| site.all_hear(people))
}

fn morning(site: &mut Incident, strangers: u16) -> Duration {
    site.show_lan("0-4", strangers).join_channel("0-4", CHANNEL, WithCompany);
    site.within(120_000, |site| site.is_call_of("0-4"))
}

fn by_ticket(site: &mut Incident, strangers: u16) -> Duration {
    morning(site, strangers);
    let ticket = site.advance(2_000).invite(2);
    until_all_hear(site.join("5", &ticket), "0-5")
}

fn by_channel(site: &mut Incident, strangers: u16) -> Duration {
    morning(site, 0);
    site.advance(2_000).show_lan("5", strangers).join_channel("5", CHANNEL, WithCompany);
    until_all_hear(site, "0-5")
}

fn meeting(site: &mut Incident, strangers: u16) -> Duration {
    form_two_calls(site.show_lan("0-5", strangers));
    until_all_hear(site.heal(), "0-5")
}

fn meeting_anew(site: &mut Incident, strangers: u16) -> Duration {
    form_two_calls(site.show_lan("0-5", 0));
    (0..6).for_each(|person| site.operate(person, |peer, _| peer.set_nearby(Vec::new())));
    until_all_hear(site.advance(5_000).heal().show_lan("0-5", strangers), "0-5")
}

fn form_two_calls(site: &mut Incident) {
    site.split(&["0-2", "3-5"]).join_channel("0-5", CHANNEL, WithCompany);
    site.within(120_000, |site| site.is_call_of("0-2") && site.is_call_of("3-5"));
    site.advance(10_000);
}
