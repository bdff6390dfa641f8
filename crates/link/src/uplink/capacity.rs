//! Infers the uplink's cap from how long datagrams were queued.
//!
//! A wait, give or take the jitter, fits some range of rates: the bytes ahead of the datagram over
//! the time that they took. A ladder of rates competes for the cap, with "no cap" as its top rung.
//! A rung scores when it fits a wait that the present cap does not, and loses more when it does not
//! fit. Jitter, a longer route or a stalled host delay datagrams too, but not in proportion to the
//! bytes ahead, so they keep no rung ahead for long. One rule thus finds a cap, corrects it, and
//! drops it.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::ledger::{Departure, Ledger, bit_rate};
use super::overflow::Overflow;
use super::{LOADED, Mark};
use crate::{Time, ms};

/// The rungs are a sixth of an octave apart, from this rate up to 23 Mbit/s.
const SLOWEST: f32 = 128_000.0;
const RUNGS_AN_OCTAVE: f32 = 6.0;
const RUNGS: usize = 47;
/// The top rung.
const NO_CAP: usize = RUNGS - 1;
/// The scores that take the cap from none, which is dear if it is false, and from another rate.
const TO_FIND: u8 = 10;
const TO_CORRECT: u8 = 8;
const PENALTY: u8 = 3;
/// A wait that fits no more rungs than this scores twice.
const NARROW: usize = 6;
/// What may be added to twice the mean noise and still be no queue, with no cap and with one.
const MARGIN: Duration = ms(8);
const CAPPED_MARGIN: Duration = ms(2);
/// The least delay ever seen on a link, from which waits are counted, had about this much jitter.
const BASE_ERROR: Duration = ms(4);
const LONG_WAIT: Duration = ms(60);
/// A wait that is more doubtful says only how long the queue is at least.
const MAX_DOUBT: Duration = ms(15);
/// The cap that is tried first when a queue overflows, which hides its rate.
pub(super) const GUESS: u32 = 1_000_000;
/// No higher cap is tried when a lower one is beaten.
const MOST_TRIED: u32 = 3_000_000;
/// No lower cap is guessed.
const LEAST_GUESS: u32 = 250_000;
/// What is assumed of a path until it has been measured.
const USUAL_NOISE: Duration = ms(5);
/// No lower cap is taken on another member's word.
const LEAST_SUSPICION: u32 = 400_000;
/// How long a prompt burst vouches for its rate.
const PROOF_LIFETIME: Duration = ms(1_500);

/// What became of one marked datagram.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub mark: Mark,
    /// With the path's jitter.
    pub queued: Duration,
    /// By how much `queued` may be too short, if its link has never been seen without a queue.
    pub doubt: Duration,
    /// Whether its link has carried a pulse that can't have been queued.
    pub seen_at_rest: bool,
    /// Whether the way back was not held up as well. If it was, the wait may be the path's.
    pub outward: bool,
}

/// Why a cap is believed.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Ground {
    /// There is no sign of one, but it could go unseen.
    #[default]
    Caution,
    /// Another member has one.
    Hearsay,
    /// Our listeners complain, or a lower one was suspected and then beaten.
    Suspicion,
    Waits,
    /// A lower one was measured, and then beaten.
    Trial,
}

impl Ground {
    /// How long the cap lasts if nothing runs into it.
    fn lifetime(self) -> Duration {
        ms(match self {
            Self::Caution => 700,
            Self::Trial => 2_000,
            Self::Hearsay | Self::Suspicion => 20_000,
            Self::Waits => 60_000,
        })
    }
}

impl Sample {
    fn is_calibrated(&self) -> bool {
        self.doubt <= MAX_DOUBT
    }
}

pub(super) struct Capacity {
    cap: Option<u32>,
    ground: Ground,
    expires_at: Time,
    /// What was sent before this may have been dropped, and seem to have been carried.
    lowered_at: Time,
    scores: [u8; RUNGS],
    /// When the latest prompt burst was sent, and a rate that it reached.
    proof: (Time, u32),
    /// Whether a cap has ever been tried, or a burst has left faster than the first guess allows.
    tried: bool,
    /// Whether one has beaten the cap since anything last waited. Jitter can fake one.
    beaten: bool,
    /// The share of samples whose links have been seen at rest.
    sight: f32,
    /// The mean delay that no queue explains.
    noise: Duration,
    previous: Departure,
    overflow: Overflow,
}

impl Default for Capacity {
    fn default() -> Self {
        Self {
            cap: None,
            ground: Ground::default(),
            expires_at: Time::default(),
            lowered_at: Time::default(),
            scores: [0; RUNGS],
            proof: Default::default(),
            tried: false,
            beaten: false,
            sight: 0.0,
            noise: USUAL_NOISE,
            previous: Departure::default(),
            overflow: Overflow::default(),
        }
    }
}

impl Capacity {
    pub fn get(&self) -> Option<u32> {
        self.cap
    }

    pub fn is_measured(&self) -> bool {
        self.cap.is_some() && matches!(self.ground, Ground::Waits | Ground::Trial)
    }

    /// The rate at which the latest prompt burst left, if that was sent no earlier than `since`.
    pub fn proven(&self, since: Time) -> u32 {
        if self.proof.0 >= since { self.proof.1 } else { 0 }
    }

    /// Whether a cap could go unseen. A queue that is full from the time that links are opened
    /// passes for the length of their routes.
    pub fn is_blind(&self) -> bool {
        !self.tried && self.sight < 0.5
    }

    pub fn suspect(&mut self, now: Time, cap: u32) {
        let cap = cap.max(LEAST_SUSPICION);
        let belied = now - self.proof.0 < PROOF_LIFETIME && self.proof.1 / 2 > cap;
        if self.cap.is_none() && !belied {
            self.set(now, Some(cap), Ground::Hearsay);
        }
    }

    pub fn forget_hearsay(&mut self) {
        self.cap.take_if(|_| self.ground == Ground::Hearsay);
    }

    /// Tries a low cap for a moment.
    pub fn take_care(&mut self, now: Time) {
        self.set(now, Some(GUESS), Ground::Caution);
    }

    /// Listeners say that `rate` is too high. Returns false if a low enough cap is known already.
    pub fn handle_flood(&mut self, now: Time, rate: u32) -> bool {
        self.lower(now, rate, Ground::Suspicion)
    }

    /// Returns whether `sample` has lowered the cap, by completing the proof of a standing queue.
    pub fn watch_for_overflow(&mut self, now: Time, sample: Sample) -> bool {
        if sample.mark.place.at < self.lowered_at {
            return false;
        }
        let rate = self.overflow.handle_sample(sample, self.noise, self.cap.is_some());
        let Some(rate) = rate.filter(|&rate| rate > LEAST_GUESS) else { return false };
        // The queue was taken for noise.
        self.noise = self.noise.min(USUAL_NOISE);
        self.lower(now, rate, Ground::Waits)
    }

    /// Guesses a cap below a `rate` that is too high.
    fn lower(&mut self, now: Time, rate: u32, ground: Ground) -> bool {
        let guess = (rate / 4 * 3).max(self.cap.map_or(0, |cap| cap / 5 * 3));
        let guess = guess.clamp(LEAST_GUESS, GUESS);
        let news = self.cap.is_none_or(|cap| cap > guess * 5 / 4);
        if news {
            self.set(now, Some(guess), ground);
        }
        news
    }

    /// Returns when the sample left, if it tells.
    pub fn handle_sample(
        &mut self,
        now: Time,
        sample: Sample,
        ledger: &Ledger,
    ) -> Option<Departure> {
        let Sample { mark, queued, doubt, .. } = sample;
        self.measure_noise(sample);
        self.sight += (f32::from(sample.seen_at_rest) - self.sight) / 16.0;
        self.cap.take_if(|_| now >= self.expires_at);
        if !sample.outward {
            return None;
        }
        let wait = (queued + doubt.min(MAX_DOUBT) / 2).saturating_sub(self.noise);
        let departure = Departure { place: mark.place, wait };
        let slop = 2 * self.noise + if self.cap.is_some() { CAPPED_MARGIN } else { MARGIN };
        if queued <= slop && mark.burst >= LOADED && mark.place.at >= self.lowered_at {
            let rate = bit_rate(mark.burst, queued + doubt + BASE_ERROR + MARGIN / 2);
            self.proof = self.proof.max((mark.place.at, rate));
            self.tried |= sample.seen_at_rest && rate > 2 * GUESS;
            if self.ground != Ground::Waits
                && sample.seen_at_rest
                && self.cap.is_some_and(|cap| rate / 2 > cap)
                && std::mem::replace(&mut self.beaten, true)
            {
                self.set(now, None, Ground::Suspicion);
            }
        }
        self.beaten &= queued <= slop;
        let idle = self.cap.is_none() && queued <= slop && self.scores == [0; RUNGS];
        if !idle {
            self.weigh(now, sample, departure, slop, ledger);
        }
        sample.is_calibrated().then_some(departure)
    }

    /// Noise shows in datagrams that had nothing ahead of them, and in those that seem to have left
    /// before one that was ahead of them.
    fn measure_noise(&mut self, sample @ Sample { mark, queued, .. }: Sample) {
        if !sample.is_calibrated() {
            return;
        }
        let this = Departure { place: mark.place, wait: queued };
        let other = std::mem::replace(&mut self.previous, this);
        let (first, second) =
            if other.place.total < this.place.total { (other, this) } else { (this, other) };
        let overtaken = (first.left_at() - second.left_at()) * 3 / 2;
        let own = self.cap.map_or(0, |cap| mark.burst * 8_000_000 / u64::from(cap));
        let noise =
            if mark.light { queued.saturating_sub(Duration::from_micros(own)) } else { overtaken };
        if mark.light || !noise.is_zero() {
            // Quick to rise, so that a change of weather is seen here before it is misread.
            let noise = noise.min(4 * self.noise + MARGIN);
            let memory = if noise > 2 * self.noise + MARGIN / 2 { 4 } else { 16 };
            self.noise = (self.noise * (memory - 1) + noise) / memory;
        }
    }

    fn weigh(
        &mut self,
        now: Time,
        sample: Sample,
        left: Departure,
        slop: Duration,
        ledger: &Ledger,
    ) {
        let anchor = ledger.anchor(left);
        let standing = anchor.filter(|anchor| anchor.wait > slop);
        let long = left.wait > LONG_WAIT + slop;
        // A wait that stays the same is a longer route, or a full queue that drops what is over.
        let full = standing.is_some_and(|anchor| anchor.wait.abs_diff(left.wait) <= slop);
        if full && !(long && self.cap.is_none_or(|cap| cap > GUESS)) {
            return;
        }
        let rate = |wait| ledger.rate(anchor, Departure { wait, ..left });
        let likeliest = rate(left.wait);
        // A datagram that got through shows that nothing before it in its burst was dropped.
        let exact = left.wait > slop && likeliest / 5 * 4 <= bit_rate(sample.mark.burst, left.wait);
        let since = anchor.map_or(left.place.at, |anchor| anchor.place.at);
        let carried = exact || (!full && since >= self.lowered_at);
        let longest = sample.queued
            + sample.doubt
            + BASE_ERROR
            + standing.map_or(Duration::ZERO, |_| self.noise);
        let slowest = if carried { rung(rate(longest)) } else { 0 };
        let fastest = sample.queued.checked_sub(slop).map_or(NO_CAP, |wait| rung(rate(wait)));
        let (fits, present) = (slowest..=fastest, self.cap.map_or(NO_CAP, rung));
        if let Some(cap) = self.cap.filter(|_| fits.contains(&present) && fastest < NO_CAP) {
            self.expires_at = now + Ground::Waits.lifetime();
            if fastest - slowest <= NARROW && (self.is_measured() || left.wait > 2 * slop) {
                // The longer the wait, the less its jitter matters.
                let parts = if left.wait > 3 * slop { 4 } else { 16 };
                self.cap = Some(cap - cap / parts + likeliest / parts);
                self.ground = Ground::Waits;
            }
        }
        // Too long for the cap, which may be only a little off.
        if let Some(cap) = self.cap.filter(|_| self.is_measured() && fastest < present) {
            self.cap = Some(cap - cap / 32);
        }
        // Any short wait fits an uplink that is only just fast enough, so that alone proves nothing.
        let telling = fastest >= present || long || rate(left.wait / 2) / 5 * 4 > likeliest;
        let scores = telling && !fits.contains(&present);
        let gain = u8::from(scores) << u8::from(fastest - slowest <= NARROW);
        let Some((least, most)) = self.score(&fits, gain) else { return };
        let cap = match (least, most) {
            // Nothing waited, so only a bound is known. The next try is as far beyond it, but double
            // the cap at most: links that were opened behind a queue understate their waits.
            (least, NO_CAP) => {
                let step = (2 * least.saturating_sub(present)).min(RUNGS_AN_OCTAVE as usize);
                Some(rate_of(present + step))
                    .filter(|&cap| cap < MOST_TRIED && self.ground != Ground::Caution)
            }
            (least, most) => {
                let rate = likeliest.clamp(rate_of(least), rate_of(most));
                // Short waits overstate the rate, and too high a cap is the worse mistake.
                let rate = self.cap.map_or(rate, |cap| rate.min(cap.midpoint(rate)));
                let inflated = !exact && (full || self.cap.is_none());
                Some(if inflated { rate.min(GUESS) } else { rate })
            }
        };
        let ground = match most {
            NO_CAP if self.is_measured() => Ground::Trial,
            NO_CAP => Ground::Suspicion,
            _ => Ground::Waits,
        };
        self.set(now, cap, ground);
    }

    /// Returns the best rungs, if they have won.
    fn score(&mut self, fits: &RangeInclusive<usize>, gain: u8) -> Option<(usize, usize)> {
        for (rung, score) in self.scores.iter_mut().enumerate() {
            let fit = rung > 0 && fits.contains(&rung);
            *score = if fit { *score + gain } else { score.saturating_sub(PENALTY) };
        }
        let needed = if self.cap.is_some() { TO_CORRECT } else { TO_FIND };
        let top = self.scores.iter().max().filter(|&&top| top >= needed)?;
        let is_top = |score: &u8| score + PENALTY >= *top;
        self.scores.iter().position(is_top).zip(self.scores.iter().rposition(is_top))
    }

    fn set(&mut self, now: Time, cap: Option<u32>, ground: Ground) {
        if cap.is_some_and(|cap| self.cap.is_none_or(|before| cap < before / 4 * 3)) {
            (self.lowered_at, self.proof.1) = (now, 0);
        }
        (self.cap, self.ground, self.scores) = (cap, ground, [0; RUNGS]);
        (self.tried, self.beaten) = (true, false);
        self.expires_at = now + ground.lifetime();
    }
}

fn rung(rate: u32) -> usize {
    (((rate as f32 / SLOWEST).log2() * RUNGS_AN_OCTAVE).round() as usize).min(NO_CAP)
}

fn rate_of(rung: usize) -> u32 {
    (SLOWEST * (rung as f32 / RUNGS_AN_OCTAVE).exp2()) as u32
}
