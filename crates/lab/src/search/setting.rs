//! Who talks in an invented scenario, and what the network can carry.
//!
//! Caps and radios come near to what the speech needs. They leave out only a load that no design
//! could carry.

use super::invent::{CROWD, Sketch};
use crate::scenario::Peers;

/// One talker's frames, each in a packet of its own.
const STREAM_KBIT: usize = 52;
/// So many streams take three quarters of a Wi-Fi radio as unicast, at 250 µs a packet.
const STREAMS_ON_WIFI: usize = 60;
const WIFI: &str = "kbit = 24000, packet_us = 200";
const HALOW: &str = "kbit = 2600, packet_us = 1500, multicast_kbit = 650";
/// No one radio carries a crowd.
const CAMPS: [&str; 5] = ["base", "bridge", "shelter", "depot", "clinic"];

/// What the faults must know of the load.
#[derive(Default)]
pub(super) struct Setting {
    /// The most that can talk at once to one peer, arrivals included.
    talking: usize,
    /// The radios that could carry the speech without multicast.
    sturdy_radios: Vec<&'static str>,
    /// Who is at each site.
    pub sites: Vec<Peers>,
    /// The longest wait in any queue, as a key, if that is not the usual.
    queue: Option<String>,
}

/// Writes `network`, `media` and `radio`.
pub(super) fn write_setting(draft: &mut Sketch, has_side_call: bool) {
    let on_radios = draft.chance(0.25) || draft.on_sites;
    // Only an open microphone can be led astray, and it takes five to expel behind a laggard's back.
    let small = if draft.channel { 7 } else { 4 };
    let all_talk = !on_radios && draft.chance(if draft.members <= small { 0.6 } else { 0.1 });
    let is_crowd = draft.members > CROWD;
    let all_talk = all_talk && !is_crowd;
    let listen = is_crowd || on_radios && draft.peers > 7 || draft.chance(0.3);
    let talkers = draft.pick(&[0, 1, 1, 1, 1, 2, 2, 2, 3, 4]).max(usize::from(all_talk));
    let in_one_call = if all_talk || !listen { draft.peers } else { talkers.max(1) };
    draft.setting.talking = in_one_call + if has_side_call { in_one_call.min(4) } else { 0 };

    let cap = if draft.chance(0.1) || draft.buckets { tight_cap(draft) } else { 0 };
    let mut network = draft.usual_network.clone();
    if draft.deep_queues {
        let queue = format!("queue_ms = {}", draft.pick(&[500, 1_000, 1_500]));
        network += &format!(", {}", draft.setting.queue.insert(queue));
    }
    if draft.buckets {
        network += &format!(", burst_bytes = {}", draft.pick(&[4_000, 16_000, 64_000]));
    }
    let (talk, arrivals) =
        (if all_talk { "all" } else { "turns" }, if listen { "listen" } else { "talk" });
    draft.write(format_args!("network = {{ {network}, uplink_kbit = {cap} }}"));
    draft.write(format_args!(
        "media = {{ talk = '{talk}', talkers = {talkers}, spurt_s = 1, arrivals = '{arrivals}' }}"
    ));
    if draft.on_sites {
        write_sites(draft);
    } else if on_radios && is_crowd {
        for (place, name) in CAMPS.into_iter().enumerate() {
            let members = (place..=draft.peers).step_by(CAMPS.len()).collect();
            write_radio(draft, name, members, 20_000);
        }
    } else if on_radios && draft.chance(0.7) {
        write_radio(draft, "camp", Peers::all(draft.peers + 1), 0);
    } else if on_radios {
        // Every stream may have to cross, with room for the votes.
        let (border, backhaul) = (draft.range(1..draft.peers), 2 * tight_cap(draft));
        write_radio(draft, "north", (0..border).collect(), backhaul);
        if draft.chance(0.6) {
            write_radio(draft, "south", (border..=draft.peers).collect(), backhaul);
        }
    }
}

/// One to three sites of unequal size. Some peers may be at none.
fn write_sites(draft: &mut Sketch) {
    let names = &["base", "bridge", "shelter"][..draft.range(1..=3.min(draft.peers / 2))];
    let has_loose = names.len() == 1 || draft.chance(0.3);
    let places = names.len() + usize::from(has_loose);
    let last = draft.peers;
    // The first of each are in the call.
    let draw = |peer| {
        if peer < places { peer } else { draft.range(0..places).min(draft.range(0..=places)) }
    };
    let homes = Vec::from_iter((0..=last).map(draw));
    for (place, name) in names.iter().enumerate() {
        let members: Peers = (0..homes.len()).filter(|&peer| homes[peer] == place).collect();
        let backhaul = draft.pick(&[2, 2, 4, 10]) * tight_cap(draft);
        draft.setting.sites.push(members.clone());
        write_radio(draft, name, members, backhaul);
    }
}

fn write_radio(draft: &mut Sketch, name: &'static str, members: Peers, backhaul: usize) {
    let (talking, size) = (draft.setting.talking, members.iter().count());
    let rates = if talking == 1 && size <= 12 && backhaul == 0 && draft.chance(0.3) {
        HALOW.into()
    } else {
        let sturdy = talking * size <= STREAMS_ON_WIFI;
        draft.setting.sturdy_radios.extend(sturdy.then_some(name));
        format!("{WIFI}, multicast_kbit = {}", if sturdy && draft.chance(0.3) { 0 } else { 6_000 })
    };
    let (rates, loss) = (rates.replace(", ", "\n"), draft.pick(&[0, 5, 5, 10]));
    draft.write(format_args!(
        "\n[[radio]]\nname = '{name}'\nmembers = '{members}'\n{rates}\n\
         multicast_loss_percent = {loss}\nbackhaul_kbit = {backhaul}"
    ));
    if let Some(queue) = draft.setting.queue.clone() {
        draft.write(format_args!("{queue}"));
    }
}

/// An uplink in kbit/s, from 1.4 to 3 times what a peer needs if all share the forwarding.
pub(super) fn tight_cap(draft: &mut Sketch) -> usize {
    let need = (STREAM_KBIT * (draft.setting.talking + 1)).max(90 + 4 * draft.peers);
    // Each member of a crowd passes on its share of every commit.
    let need = if draft.members > CROWD { need.max(12 * draft.peers) } else { need };
    need * draft.range(14..=30) / 10
}

/// A radio's multicast stops, is held back or is lossy for a while.
pub(super) fn multicast_trouble(draft: &mut Sketch) {
    let radios = draft.setting.sturdy_radios.clone();
    if radios.is_empty() {
        return;
    }
    let (trouble, cure) = draft.pick(&[
        ("multicast_kbit = 0", "multicast_kbit = 6000"),
        ("multicast_delay_ms = 100", "multicast_delay_ms = 0"),
        ("multicast_delay_ms = 300", "multicast_delay_ms = 0"),
        ("multicast_loss_percent = 40", "multicast_loss_percent = 5"),
    ]);
    let (radio, after) = (draft.pick(&radios), draft.range(200..4_000));
    draft.step(0, format_args!("do = 'radio', radio = '{radio}', {trouble}"));
    draft.step(after, format_args!("do = 'radio', radio = '{radio}', {cure}"));
}
