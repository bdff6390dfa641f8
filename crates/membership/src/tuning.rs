//! Timers. None affects safety: a wrong one costs time or packets.

use std::time::Duration;

use muster_base::ms;
use muster_net::CROWD;

/// What is put off for this long waits only for the driver to read, write and send what it has.
pub const INSTANT: Duration = Duration::from_micros(1);
/// How often the timers run while anything is unsettled.
pub const BUSY_TICK: Duration = ms(20);
/// The time between a member's beats, and between the hub's bulletins: see [`beat`].
pub const BEAT: Duration = ms(500);
/// How long after its time a beat or a bulletin is overdue.
pub const OVERDUE: Duration = ms(60);
/// Those who do not watch the hub leave this long instead, for a stand-in to come forward.
pub const UNWATCHED: Duration = ms(350);
/// A member is out of touch this long and two round trips after its beat was due.
pub const PATIENCE: Duration = ms(650);
/// Nobody sets out for a relative on older signs of its own quorum, however slow the links are.
pub const FRESH_QUORUM: Duration = ms(1_500);
/// How much longer a member who is out of touch is still sent audio.
pub const AUDIO_GRACE: Duration = ms(400);
/// The least time between bulletins that bring news.
pub const NEWS_EVERY: Duration = ms(120);
/// How many of the most senior members watch the hub closely, and for how long after each view.
pub const WATCHERS: usize = 2;
/// See [`WATCHERS`].
pub const BUSY_FOR: Duration = ms(1_000);
/// How often the hub beats to them meanwhile.
pub const BRISK: Duration = ms(40);
/// The silence after which they probe it.
pub const LULL: Duration = ms(55);
/// The least time between probes of a silent member.
pub const PROBE_EVERY: Duration = ms(60);
/// In a call this small, all members look for a silent one, and not only the hub.
pub const FEW: usize = 8;
/// The silence after which the leader asks whether to drop a member.
pub const DROP_AFTER: Duration = ms(2_000);
/// Those who have been silent this long go in the same view.
pub const DROP_TOGETHER: Duration = ms(1_500);
/// How long a link to a peer without a seat outlives its last use.
pub const GUEST_LIFE: Duration = ms(5_000);
/// How long a returner keeps its links to those who were dropped with it.
pub const FORMER_SIDE_LIFE: Duration = ms(12_000);
/// How long a request waits without being repeated.
pub const WISH_LIFE: Duration = ms(1_500);
/// How often requests, unanswered ballots and answered knocks are repeated.
pub const REPEAT_EVERY: Duration = ms(300);
/// How long commits and trees are kept for laggards.
pub const KEYING_LIFE: Duration = ms(5_000);
/// A write that takes this long makes its peer unfit to lead.
pub const SLOW_WRITE: Duration = ms(600);
/// What slow disks may add to one phase of a ballot.
pub const SLOWEST_BALLOT: Duration = ms(10_000);
/// A write that has taken this long counts as failed, until it ends.
pub const HUNG_WRITE: Duration = ms(15_000);
/// A disk whose writes take this long is worth sparing one.
pub const SLOW_SYNC: Duration = ms(25);
/// The longest that a write then waits for more.
pub const GATHER_WRITES: Duration = ms(20);
/// The longest that the views which a returner has missed wait to be written with its seat.
pub const SEAT_WRITE: Duration = ms(400);
/// How soon a failed write is tried again.
pub const WRITE_RETRY: Duration = ms(200);
/// How long a newcomer knocks before it reports that nobody answers.
pub const UNREACHABLE_AFTER: Duration = ms(1_500);
/// How long a peer looks for a chain that it can verify before it tells its person.
pub const UNPROVEN_AFTER: Duration = ms(2_000);
/// The same for a newcomer with a ticket, whose issuer may only have stalled.
pub const ISSUER_STALLS_FOR: Duration = ms(8_000);
/// The same for a newcomer, while a source that it has asked is alive and has yet to offer one.
pub const SLOWEST_SOURCE: Duration = ms(30_000);
/// How long a leaver that asks to join again waits to be shown the view that records its leave.
pub const UNSHOWN_AFTER: Duration = ms(1_000);
/// How long a leaver whose leave is certified waits for a majority to have that view.
pub const LINGER_FOR: Duration = ms(30_000);
/// How long a leaver whose leave is not certified keeps its vote.
pub const LEAVE_FOR: Duration = ms(2 * 3_600_000);
/// How long the people have to answer a question.
pub const POLL_LIFE: Duration = ms(300_000);
/// For how long after somebody has dropped out a new question is put to them too.
pub const AWAITED_FOR: Duration = ms(30_000);
/// Views that come this shortly before the one that takes our seat are taken for old news too.
pub const CAUGHT_UP_WITHIN: Duration = ms(1_000);
/// How often a member repeats its answer, for those who missed it or came later.
pub const POLL_REPEAT: Duration = ms(1_500);

/// How long after meeting a member we show it our credential. By then a joiner is on the air.
pub const SHOW_AFTER: Duration = ms(250);
/// The time between showings to different members.
pub const SHOW_EVERY: Duration = ms(20);
/// How soon a member who has shown nothing in return is asked.
pub const SHOW_AGAIN: Duration = ms(3_000);
/// How long a page of notices, or of the long chain, may take.
pub const PAGE_PATIENCE: Duration = ms(2_000);
/// How soon a revoked device that the people have spared is put to them again.
pub const MOVE_AGAIN: Duration = ms(60_000);

/// A thin uplink that has this much to send takes on no fetch that can wait.
pub const CONGESTED: Duration = ms(200);
/// With fewer old members than this, even a thin leader sends entrants their keys itself.
pub const MIN_WELCOMERS: usize = 4;
/// In a call this large, a thin leader has no room to acknowledge votes.
pub const MANY_ANSWERS: usize = 16;
/// The time in which every member finds a cap that they all have.
pub const CAPS_KNOWN: Duration = ms(3_000);
/// A thin leader with less [`slack`] stays: a handover would cost more, and a nominee that seems wide
/// may only not have met the same cap yet.
pub const WORTH_RELIEF: Duration = ms(80);
/// The most seats that a leader on a thin uplink gives in one view.
pub const THIN_ENTRANTS: usize = 16;

/// A large call beats more slowly, since it must also leave the air for larger views.
pub fn beat(members: usize) -> Duration {
    if members <= 40 { BEAT } else { BEAT * 3 / 2 }
}

/// How much longer a member is probed if its link loses this share of packets.
pub fn lost_tries(loss: f32) -> Duration {
    ms(1_000).mul_f32(loss.min(0.3))
}

/// What a leader's thin uplink adds to a round trip: about the time for a view to be spread.
pub fn slack(thin_kbit: u16) -> Duration {
    ms(160_000u64.checked_div(thin_kbit.into()).unwrap_or(0).min(600))
}

/// For how long the leader of so many `members` may say nothing while it computes, beyond what a
/// smaller call allows.
pub fn computing(members: usize) -> Duration {
    Duration::from_micros(300) * members.saturating_sub(CROWD) as u32
}

/// The time between knocks of a side that has been cut off for `so_far`, if nothing else would tell
/// it of a heal.
pub fn knock_every(so_far: Duration) -> Duration {
    match so_far.as_secs() {
        ..15 => ms(20),
        15..60 => ms(100),
        _ => ms(250),
    }
}

/// An uplink of fewer bits a second is thin, and its member says so.
pub const THIN: u32 = 25_000_000;
