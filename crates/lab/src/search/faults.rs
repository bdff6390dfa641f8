//! The episodes from which scenarios are invented. Most undo themselves after a while; the rest are
//! undone at the end.

use rand::seq::SliceRandom;

use super::invent::{Sketch, seconds};
use super::setting::tight_cap;
use crate::scenario::Peers;

pub(super) type Fault = fn(&mut Sketch);

/// Those that never make the call smaller than it began.
pub(super) const STEADY: &[Fault] = &[guests, quick_restart, slow_disk, move_house, wrong_clock];
pub(super) const BAD_DISKS: &[Fault] =
    &[bad_disk, bad_disk, bad_disk_at_a_moment, small_beginnings];
pub(super) const ANYWHERE: &[Fault] = &[
    comings_and_goings,
    intruder,
    expulsion,
    outage,
    outage,
    mishap_in_a_vehicle,
    leader_outage,
    outage_at_a_moment,
    outage_at_a_moment,
    blackout,
    split,
    split,
    split_at_a_moment,
    regroup,
    bad_links,
    full_disk,
    churn,
];

/// Those that set ballots against each other. Chance alone seldom lines their steps up.
pub(super) const DUELS: &[Fault] = &[rival_ballots, shifting_majority];

const MOMENTS: [&str; 3] = ["proposed", "chosen", "announced"];
/// How long a step waits for its moment, in milliseconds.
const PATIENCE: u32 = 600;

pub(super) fn comings_and_goings(draft: &mut Sketch) {
    let who = draft.some(draft.peers / 2 + 1);
    if draft.chance(0.6) {
        draft.step(0, format_args!("do = 'leave', call = 'ops', who = '{who}'"));
    }
    let (after, over) = (draft.gap(), draft.pick(&[0, 0, 200]));
    draft.lasts(after + over);
    draft.step(
        after,
        format_args!("do = 'join', call = 'ops', who = '{who}', over_s = {}", seconds(over)),
    );
}

/// A peer that did not start in the call joins, or leaves and joins.
fn guests(draft: &mut Sketch) {
    let (who, after) = (draft.range(draft.members..draft.peers), draft.range(0..200));
    draft.step(0, format_args!("do = 'leave', call = 'ops', who = {who}"));
    draft.step(after, format_args!("do = 'join', call = 'ops', who = {who}"));
}

fn intruder(draft: &mut Sketch) {
    // A peer of its own, which has never had a seat to return to.
    let who = draft.peers;
    draft.step(0, format_args!("do = 'join', call = 'ops', who = {who}, invite = 'invalid'"));
}

fn expulsion(draft: &mut Sketch) {
    let who = if draft.chance(0.3) { "leader".into() } else { draft.some(1).to_string() };
    let against =
        if draft.chance(0.3) { format!(", vote_no = '{}'", draft.some(3)) } else { String::new() };
    draft.step_within(PATIENCE, format_args!("do = 'expel', who = '{who}'{against}"));
}

fn quick_restart(draft: &mut Sketch) {
    let who = draft.some(draft.peers);
    if draft.chance(0.5) {
        draft.step(0, format_args!("do = 'power_loss', who = '{who}'"));
    }
    draft.step(0, format_args!("do = 'restart', who = '{who}'"));
}

fn bad_disk(draft: &mut Sketch) {
    let (who, disk) = bad_disk_of(draft);
    if disk == "old" && draft.chance(0.5) {
        draft.step(0, format_args!("do = 'snapshot', who = '{who}'"));
        guests(draft);
        draft.now += draft.gap();
    }
    draft.step(0, format_args!("do = 'restart', who = '{who}', disk = '{disk}'"));
}

/// The disk forgets a vote that may have counted, and the leader forgets nothing but is no longer sure.
fn bad_disk_at_a_moment(draft: &mut Sketch) {
    let ((who, disk), moment) = (bad_disk_of(draft), draft.pick(&MOMENTS));
    if disk == "old" {
        draft.step(0, format_args!("do = 'snapshot', who = '{who}'"));
    }
    draft.step_within(PATIENCE, format_args!("do = 'kill', who = 'leader', when = '{moment}'"));
    guests(draft);
    let (after, all) = (draft.range(50..PATIENCE), Peers::all(draft.peers));
    draft.step(after, format_args!("do = 'restart', who = '{who}', disk = '{disk}'"));
    draft.step(PATIENCE + 1, format_args!("do = 'restart', who = '{all}', only_dead = true"));
}

/// A few keep disks from when they were the whole call, and bring those back, cut off or not.
fn small_beginnings(draft: &mut Sketch) {
    let few = draft.some(3);
    let rest: Peers = (0..=draft.peers).filter(|&peer| !few.contains(peer)).collect();
    let others: Peers = rest.iter().filter(|&peer| peer < draft.peers).collect();
    if others.iter().next().is_none() {
        return;
    }
    for (deed, who) in [("join", &few), ("leave", &others), ("join", &others)] {
        if (deed, who) == ("join", &others) {
            draft.step(0, format_args!("do = 'snapshot', who = '{few}'"));
        }
        draft.step(0, format_args!("do = '{deed}', call = 'ops', who = '{who}'"));
        draft.now += draft.range(300..1_500);
    }
    if draft.chance(0.7) {
        draft.step(0, format_args!("do = 'split', sides = ['{few}','{rest}']"));
    }
    draft.step(1, format_args!("do = 'restart', who = '{few}', disk = 'old'"));
    heal_later(draft);
}

/// Any peers, up to all of them. An old disk is from the start, or from any snapshot since.
fn bad_disk_of(draft: &mut Sketch) -> (Peers, &'static str) {
    let most = draft.pick(&[1, draft.members / 2 + 1, draft.peers]);
    let disks = if draft.copies { ["old", "copied", "copied"] } else { ["old", "old", "empty"] };
    (draft.some(most), draft.pick(&disks))
}

fn outage(draft: &mut Sketch) {
    let (who, (deed, undo)) = (draft.some(draft.members / 2 + 1), stoppage(draft));
    draft.step(0, format_args!("do = '{deed}', who = '{who}'"));
    let after = draft.gap() + draft.gap();
    draft.step(after, format_args!("{undo}, who = '{who}'"));
}

/// One fault hits several neighbours at one instant.
fn mishap_in_a_vehicle(draft: &mut Sketch) {
    let aboard = draft.range(2..=draft.peers.min(8));
    let first = draft.range(0..=draft.peers - aboard);
    let who: Peers = (first..first + aboard).collect();
    let back_in_range = format!("do = 'network', {}", draft.usual_network);
    let (fault, undo) = draft.pick(&[
        ("do = 'move'", "do = 'move'"),
        ("do = 'network', loss_percent = 100", &back_in_range),
        ("do = 'power_loss'", "do = 'restart', only_dead = true"),
        ("do = 'disk', full = true", "do = 'disk', full = false"),
    ]);
    let after = draft.gap() + draft.gap();
    draft.step(0, format_args!("{fault}, who = '{who}'"));
    draft.step(after, format_args!("{undo}, who = '{who}'"));
}

fn leader_outage(draft: &mut Sketch) {
    let (deed, undo) = stoppage(draft);
    if draft.chance(0.25) {
        return draft.step_within(PATIENCE, format_args!("do = 'leave', who = 'leader'"));
    }
    draft.step_within(PATIENCE, format_args!("do = '{deed}', who = 'leader'"));
    undo_for_all(draft, undo);
}

fn outage_at_a_moment(draft: &mut Sketch) {
    let ((deed, undo), moment) = (stoppage(draft), draft.pick(&MOMENTS));
    let who = if draft.chance(0.7) { "leader".into() } else { draft.some(draft.peers).to_string() };
    draft.step_within(PATIENCE, format_args!("do = '{deed}', who = '{who}', when = '{moment}'"));
    provoke_ballot(draft);
    undo_for_all(draft, undo);
}

fn blackout(draft: &mut Sketch) {
    let (all, after, over) = (Peers::all(draft.peers), draft.gap(), draft.gap());
    draft.step(0, format_args!("do = 'power_loss', who = '{all}'"));
    draft.lasts(after + over);
    let over = seconds(over);
    draft.step(
        after,
        format_args!("do = 'restart', who = '{all}', only_dead = true, over_s = {over}"),
    );
}

fn split(draft: &mut Sketch) {
    let keys = split_keys(draft);
    draft.step(0, format_args!("{keys}"));
    heal_later(draft);
}

fn split_at_a_moment(draft: &mut Sketch) {
    let (keys, moment) = (split_keys(draft), draft.pick(&MOMENTS));
    draft.step_within(PATIENCE, format_args!("{keys}, when = '{moment}'"));
    provoke_ballot(draft);
    heal_later(draft);
}

/// One proposal is stranded on a side, the other side chooses another, and its proposer dies with
/// the certificate. Whoever takes over hears of both.
fn rival_ballots(draft: &mut Sketch) {
    let (keys, (deed, undo), apart) = (split_keys(draft), stoppage(draft), draft.range(500..1_400));
    draft.step(0, format_args!("{keys}"));
    comings_and_goings(draft);
    draft.now += 100;
    draft.step_within(apart, format_args!("do = '{deed}', who = 'leader', when = 'chosen'"));
    draft.step(apart, format_args!("do = 'heal'"));
    draft.now += apart + draft.range(500..1_500);
    undo_for_all(draft, undo);
}

/// Some peers help one side to a majority, lose their disks, and then offer it to the other.
fn shifting_majority(draft: &mut Sketch) {
    let (forgetful, disk) = bad_disk_of(draft);
    let mut others: Vec<_> = (0..draft.peers).filter(|&peer| !forgetful.contains(peer)).collect();
    if others.len() < 2 {
        return;
    }
    others.shuffle(&mut draft.dice);
    let (first, second) = others.split_at(others.len() / 2);
    if disk == "old" {
        draft.step(0, format_args!("do = 'snapshot', who = '{forgetful}'"));
    }
    for (helped, rest) in [(first, second), (second, first)] {
        let side: Peers = helped.iter().copied().chain(forgetful.iter()).collect();
        let (rest, guest) = (rest.iter().copied().collect::<Peers>(), draft.pick(helped));
        draft.step(0, format_args!("do = 'split', sides = ['{side}','{rest}']"));
        if helped == second {
            draft.step(0, format_args!("do = 'restart', who = '{forgetful}', disk = '{disk}'"));
        }
        draft.step(0, format_args!("do = 'leave', call = 'ops', who = {guest}"));
        draft.step(1, format_args!("do = 'join', call = 'ops', who = {guest}"));
        draft.now += draft.range(400..1_400);
    }
    draft.step(0, format_args!("do = 'heal'"));
}

/// While one member is away, nearly all whom it knew leave, and the one who is left has joined anew
/// and so keeps no chain that reaches back. The returner must take a view on trust.
pub(super) fn turnover(draft: &mut Sketch) {
    let (away, link, guest) = (draft.members - 1, 0, draft.members);
    let (deed, undo) = stoppage(draft);
    let pace = draft.range(250..450);
    let then = |draft: &mut Sketch, deed: &str, who: &dyn std::fmt::Display| {
        draft.step(0, format_args!("do = '{deed}', call = 'ops', who = '{who}'"));
        draft.now += pace;
    };
    then(draft, deed, &away);
    then(draft, "join", &guest);
    then(draft, "leave", &(1..away).collect::<Peers>());
    for _ in 0..draft.range(5..9) {
        then(draft, "leave", &link);
        draft.now += pace;
        then(draft, "join", &link);
    }
    draft.step(0, format_args!("do = 'restart', who = {guest}, disk = 'empty'"));
    draft.now += pace;
    draft.step(0, format_args!("{undo}, who = {away}"));
    draft.now += draft.gap() + 1_000;
}

/// Sometimes the peer is in a minority and its press works, and sometimes it is refused.
fn regroup(draft: &mut Sketch) {
    let (keys, who, after) =
        (split_keys(draft), draft.range(0..draft.members), draft.range(300..2_500));
    draft.step(0, format_args!("{keys}"));
    draft.step(after, format_args!("do = 'regroup', call = 'ops', who = {who}"));
    draft.now += after;
    heal_later(draft);
}

fn bad_links(draft: &mut Sketch) {
    let who = if draft.chance(0.5) { Peers::all(draft.peers) } else { draft.some(2) };
    let (loss, delay, jitter) = (draft.range(6..=30), draft.range(60..=250), draft.range(0..=50));
    let keys = match draft.range(0..7) {
        0 => format!("loss_percent = {loss}"),
        1 => format!("loss_percent = {loss}, loss_burst = {}", draft.range(2..6)),
        2 => format!("delay_ms = {delay}, jitter_ms = {jitter}"),
        3 => format!("delay_ms = {delay}, jitter_ms = {jitter}, loss_percent = {loss}"),
        4 => "duplicate_percent = 20, corrupt_percent = 2".into(),
        5 => format!("mtu = 1280, uplink_kbit = {}", 500 + 100 * draft.peers),
        _ => format!("uplink_kbit = {}", tight_cap(draft)),
    };
    draft.step(0, format_args!("do = 'network', who = '{who}', {keys}"));
    if draft.chance(0.5) {
        let (after, usual) = (draft.range(500..4_000), draft.usual_network.clone());
        draft.step(after, format_args!("do = 'network', who = '{who}', {usual}"));
    }
}

fn slow_disk(draft: &mut Sketch) {
    let (who, sync) = (draft.some(draft.peers), draft.pick(&[5, 30, 100, 250, 800]));
    let after = draft.range(500..3_000);
    draft.step(0, format_args!("do = 'disk', who = '{who}', sync_ms = {sync}"));
    draft.step(after, format_args!("do = 'disk', who = '{who}', sync_ms = 0"));
}

fn full_disk(draft: &mut Sketch) {
    let who = if draft.chance(0.4) { "leader".into() } else { draft.some(2).to_string() };
    draft.step_within(PATIENCE, format_args!("do = 'disk', who = '{who}', full = true"));
    provoke_ballot(draft);
    undo_for_all(draft, "do = 'disk', full = false");
}

fn move_house(draft: &mut Sketch) {
    let who = draft.some(draft.members / 2 + 1);
    draft.step(0, format_args!("do = 'move', who = '{who}'"));
}

fn wrong_clock(draft: &mut Sketch) {
    let (who, offset) = (draft.some(2), draft.pick(&[-1_800_000_000, -600, 31_536_000]));
    draft.step(0, format_args!("do = 'clock', who = '{who}', offset_s = {offset}"));
}

fn churn(draft: &mut Sketch) {
    let (lasts, away) = (draft.range(500..2_500), draft.pick(&[100, 600, 2_600]));
    let (from, to) = (seconds(draft.now), seconds(draft.now + lasts));
    let (rate, minority) = (draft.range(2..10), draft.chance(0.5));
    draft.lasts(lasts + away);
    draft.write(format_args!(
        "\n[[churn]]\nfrom_s = {from}\nto_s = {to}\nper_s = {rate}\naway_s = '0-{}'\n\
         do = {{ leave = 4, kill = 1, power_loss = 1, pause = 1, cut = 1 }}\n\
         allow_minority = {minority}",
        seconds(away)
    ));
}

/// A way to stop a peer, and the keys that undo it.
fn stoppage(draft: &mut Sketch) -> (&'static str, &'static str) {
    let restart = "do = 'restart', only_dead = true";
    draft.pick(&[("kill", restart), ("power_loss", restart), ("pause", "do = 'resume'")])
}

/// For a step whose victim is not known until it fires.
fn undo_for_all(draft: &mut Sketch, undo: &str) {
    let (all, after) = (Peers::all(draft.peers), draft.gap() + draft.gap());
    draft.step(after, format_args!("{undo}, who = '{all}'"));
}

fn provoke_ballot(draft: &mut Sketch) {
    if draft.chance(0.5) { guests(draft) } else { comings_and_goings(draft) }
}

/// Two or three sides. Some peers may be on none, which makes links partial.
pub(super) fn split_keys(draft: &mut Sketch) -> String {
    let mut peers: Vec<_> = (0..draft.peers).collect();
    peers.shuffle(&mut draft.dice);
    if draft.chance(0.25) {
        peers.truncate(draft.range(2..=peers.len()));
    }
    let mut sides = vec![peers.split_off(draft.range(1..peers.len()))];
    if peers.len() > 1 && draft.chance(0.2) {
        sides.push(peers.split_off(draft.range(1..peers.len())));
    }
    sides.push(peers);
    let quoted = |side: &mut Vec<_>| {
        side.sort_unstable();
        format!("'{}'", side.iter().copied().collect::<Peers>())
    };
    let sides: Vec<_> = sides.iter_mut().map(quoted).collect();
    format!("do = 'split', sides = [{}], one_way = {}", sides.join(","), draft.chance(0.25))
}

fn heal_later(draft: &mut Sketch) {
    let after = draft.gap() + draft.gap() + draft.pick(&[0, 2_000]);
    draft.step(after, format_args!("do = 'heal'"));
}
