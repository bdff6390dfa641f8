//! The calls' summaries on their way to a watcher. They are sealed, so a holder knows only which is the latest.
//!
//! A summary travels once. While it holds, its poster sends a *beat* of a few bytes. Each holder adds the time
//! for which it has kept either, so a watcher knows their age with no clock in common.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use muster_base::{Digest, Time, ms, wire};
use serde::{Deserialize, Serialize};

use crate::Pulse;

/// The most bytes in a sealed summary.
pub const MAX_POST: usize = 866;
const MAX_POSTS: usize = 8_192;
/// The unit of ages on the wire.
const TICK: Duration = ms(100);
/// A holder on the way forgets a post that has had no beat for the second of these. So after the first it is sent whole.
const LAPSE: [Duration; 2] = [ms(20_000), ms(60_000)];
/// With all that wraps them, posts go to the next holder at 88 kbit/s at most.
const BYTE: Duration = Duration::from_micros(91);
const WRAPPING: u32 = 130;
const LEAST_REST: Duration = ms(100);

/// Stands for one poster on one channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PostKey([u8; 5]);

/// What a summary is to its watcher.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Tidings {
    /// The last one holds.
    Same,
    /// It has changed.
    News,
    /// It tells of an alert, and so goes before all else. Whoever passes it on can see that.
    Urgent,
}

/// The latest summary of each poster.
#[derive(Default)]
pub struct Posts {
    all: BTreeMap<PostKey, Post>,
    rests_until: Time,
    is_owed: bool,
}

/// One summary.
pub struct Post {
    /// It, sealed.
    pub sealed: Arc<[u8]>,
    /// When it was made.
    pub made: Age,
    /// When it was last said to hold. [`crate::Pulses`] tells whether its poster said so.
    pub fresh: Age,
    pub(crate) pulse: Pulse,
    print: Print,
    is_urgent: bool,
    /// What the next holder has confirmed, and how fresh that was.
    handed: Option<(Print, Age)>,
}

/// A moment that may be before this device's clock began.
#[derive(Clone, Copy, PartialEq)]
pub struct Age(Time, Duration);

/// Tells a poster's summaries apart.
type Print = [u8; 8];

/// A beat, or with `whole` the summary itself, its age and whether it is urgent. Ages are in [`TICK`]s.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct PostNews {
    pub key: PostKey,
    /// For its writer to know what has been confirmed. A reader takes a beat to be for the summary that it has.
    #[serde(skip)]
    print: Print,
    pulse: Pulse,
    age: u32,
    whole: Option<(u32, bool, serde_bytes::ByteBuf)>,
}

impl Posts {
    /// All of them.
    pub fn iter(&self) -> impl Iterator<Item = (PostKey, &Post)> {
        self.all.iter().map(|(key, post)| (*key, post))
    }

    /// The summary that it has of that poster, sealed.
    pub fn sealed(&self, key: PostKey) -> Option<&[u8]> {
        self.all.get(&key).map(|it| &*it.sealed)
    }

    /// Takes a summary of our own, which may be the last one again.
    pub(crate) fn post(
        &mut self,
        now: Time,
        key: PostKey,
        (sealed, is_urgent): (Vec<u8>, bool),
        pulse: Pulse,
    ) {
        let (print, whole) = (Print::default(), Some((0, is_urgent, sealed.into())));
        self.take(now, PostNews { key, print, pulse, age: 0, whole });
    }

    pub(crate) fn take(&mut self, now: Time, PostNews { key, pulse, age, whole, .. }: PostNews) {
        if let Some((_, is_urgent, _)) = whole.as_ref().filter(|_| !self.all.contains_key(&key)) {
            self.make_room(now, *is_urgent);
        }
        let (fresh, has_room) = (Age(now, TICK * age), self.all.len() < MAX_POSTS);
        let old = self.all.get_mut(&key);
        let print = whole.as_ref().map(|(.., sealed)| prefix(Digest::of("muster post", sealed)));
        let Some(print) = print.or(old.as_ref().map(|it| it.print)) else { return };
        match (old, whole) {
            (Some(post), _) if post.print == print && fresh.at(now) < post.fresh.at(now) => {
                (post.fresh, post.pulse) = (fresh, pulse)
            }
            // One that has come a longer way may be the earlier, though rounding makes it seem as new.
            (old, Some((made, is_urgent, sealed)))
                if old.as_ref().map_or(has_room, |it| {
                    it.print != print && fresh.at(now) <= it.fresh.at(now) + TICK
                }) =>
            {
                let (sealed, made) = (sealed.into_vec().into(), Age(now, TICK * made));
                let handed = old.and_then(|it| it.handed);
                self.all.insert(key, Post { sealed, made, fresh, pulse, print, is_urgent, handed });
            }
            _ => return,
        }
        self.is_owed = true;
    }

    /// If it is full, the stalest post goes: for an urgent one, or if it has lapsed, as many have at a watcher.
    fn make_room(&mut self, now: Time, is_urgent: bool) {
        let ages = self.all.iter().map(|(key, it)| (it.fresh.at(now), *key));
        let stalest = if self.all.len() < MAX_POSTS { None } else { ages.max() };
        if let Some((_, key)) = stalest.filter(|(age, _)| is_urgent || *age >= LAPSE[1]) {
            self.all.remove(&key);
        }
    }

    /// Whether the next holder lacks an urgent summary.
    pub(crate) fn has_urgent(&self) -> bool {
        self.all.values().any(|it| it.is_urgent && it.is_lacked())
    }

    /// What the next holder lacks, as far as it fits the `room` that is left, but for those `on_the_way`.
    /// Urgent summaries go first. Then goes one other, so that no number of beats stops the news. Then
    /// go the beats, since without them every team would seem silent, and then more summaries.
    pub(crate) fn next_part(
        &mut self,
        now: Time,
        on_the_way: &BTreeSet<PostKey>,
        room: &mut usize,
    ) -> Vec<PostNews> {
        if self.due().is_none_or(|due| now < due) {
            return Vec::new();
        }
        self.all.retain(|_, post| post.fresh.at(now) < LAPSE[1]);
        let is_whole =
            |it: &Post| it.is_lacked() || it.handed.is_some_and(|it| it.1.at(now) > LAPSE[0]);
        let due = self.all.iter().filter(|(_, it)| it.handed != Some((it.print, it.fresh)));
        let mut due = Vec::from_iter(due);
        let is_any_due = !due.is_empty();
        due.retain(|(key, _)| !on_the_way.contains(key));
        // The stalest goes first, and a change before a row that is not yet on the board.
        due.sort_by_cached_key(|(_, it)| {
            let age = it.handed.map(|it| it.1.at(now));
            (!(it.is_urgent && it.is_lacked()), is_whole(it), std::cmp::Reverse(age))
        });
        let urgent = due.partition_point(|(_, it)| it.is_urgent && it.is_lacked());
        let first = due.iter().skip(urgent).position(|it| it.1.is_lacked());
        first.into_iter().for_each(|at| due[urgent..=urgent + at].rotate_right(1));
        let ticks = |age: Age| age.at(now).as_millis().div_ceil(TICK.as_millis()) as u32;
        let (before, mut part) = (*room, Vec::new());
        for (key, post) in &due {
            let whole = is_whole(post).then(|| {
                (ticks(post.made), post.is_urgent && post.is_lacked(), post.sealed.to_vec().into())
            });
            let Post { print, pulse, .. } = **post;
            let news = PostNews { key: **key, print, pulse, age: ticks(post.fresh), whole };
            let Some(left) = room.checked_sub(wire::encode(&news).len()) else { break };
            part.push(news);
            *room = left;
        }
        self.is_owed = is_any_due;
        if self.is_owed {
            self.rests_until = now + (BYTE * (WRAPPING + (before - *room) as u32)).max(LEAST_REST);
        }
        part
    }

    /// When there may be a next part.
    pub(crate) fn due(&self) -> Option<Time> {
        self.is_owed.then_some(self.rests_until)
    }

    /// The next holder has what was sent at that time.
    pub(crate) fn note_handed(&mut self, sent_at: Time, news: &PostNews) {
        if let Some(post) = self.all.get_mut(&news.key) {
            let is_latest = post.print == news.print && post.fresh.0 <= sent_at;
            post.handed = Some((
                news.print,
                if is_latest { post.fresh } else { Age(sent_at, TICK * news.age) },
            ));
        }
    }

    /// There is a new next holder.
    pub(crate) fn hand_afresh(&mut self) {
        self.all.values_mut().for_each(|post| post.handed = None);
        self.is_owed = true;
    }
}

impl Post {
    fn is_lacked(&self) -> bool {
        self.handed.is_none_or(|(print, _)| print != self.print)
    }
}

impl Age {
    /// How long ago it is.
    pub fn at(self, now: Time) -> Duration {
        self.1 + (now - self.0)
    }
}

impl PostKey {
    /// That of whatever tells a poster and its channel from all others.
    pub fn of(poster: &impl Serialize) -> Self {
        Self(prefix(Digest::of("muster poster", poster)))
    }
}

fn prefix<const N: usize>(digest: Digest) -> [u8; N] {
    *digest.0.first_chunk().expect("a digest is longer")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Heart, Pulses};

    #[test]
    fn only_a_new_pulse_of_its_poster_s_vouches_for_a_summary() {
        let (mut heart, mut forger) = (Heart::new([1; 32]), Heart::new([2; 32]));
        let (key, other) = (heart.key(&"MED"), forger.key(&"MED"));
        let (mut posts, mut pulses, mut now) =
            (Posts::default(), Pulses::default(), Time::default());
        let mut is_taken = |sealed: &[u8], pulse| {
            now = now + ms(3_000);
            posts.post(now, PostKey([0; 5]), (sealed.to_vec(), false), pulse);
            pulses.take(key, posts.iter().next().unwrap().1)
        };
        let first = heart.beat(key, b"well");
        assert!(is_taken(b"well", first) && !is_taken(b"well", first));
        assert!((0..1_000).all(|_| !is_taken(b"well", forger.beat(other, b"well"))));
        let (withheld, later) = (heart.beat(key, b"well"), heart.beat(key, b"alert"));
        assert!(!is_taken(b"well", later) && is_taken(b"alert", later));
        assert!(!is_taken(b"well", withheld));
        assert!(is_taken(b"alert", heart.beat(key, b"alert")));
    }

    #[test]
    fn a_watcher_who_has_had_many_posters_still_takes_a_new_one() {
        let (mut posts, mut heart, start) =
            (Posts::default(), Heart::new([0; 32]), Time::default());
        let pulse = heart.beat(heart.key(&0), b"");
        let mut is_taken = |now, poster: usize, is_urgent| {
            posts.post(now, PostKey::of(&poster), (Vec::new(), is_urgent), pulse);
            posts.sealed(PostKey::of(&poster)).is_some()
        };
        assert!((0..MAX_POSTS).all(|it| is_taken(start, it, false)));
        assert!(!is_taken(start, MAX_POSTS, false) && is_taken(start, MAX_POSTS, true));
        assert!(is_taken(start + LAPSE[1], MAX_POSTS + 1, false));
    }

    #[test]
    fn the_posts_of_1500_calls_stay_fresh_on_100_kbit_s() {
        let (mut carrier, mut watcher) = (Posts::default(), Posts::default());
        let (mut bytes, mut filled_at, mut oldest) = ([0; 12], None, Duration::ZERO);
        let mut heart = Heart::new([0; 32]);
        for step in 0..12_000_u32 {
            let now = Time::default() + ms(10) * step;
            for poster in (step % 300..1_500).step_by(300) {
                let sealed = poster.to_le_bytes().repeat(54);
                let pulse = heart.beat(heart.key(&poster), &sealed);
                carrier.post(now, PostKey::of(&poster), (sealed, false), pulse);
            }
            let part = carrier.next_part(now, &BTreeSet::new(), &mut 1_000);
            if !part.is_empty() {
                bytes[step as usize / 1_000] += wire::encode(&part).len() + WRAPPING as usize;
            }
            for news in part {
                carrier.note_handed(now, &news);
                watcher.take(now, news);
            }
            if step % 50 == 0 {
                oldest = watcher.iter().map(|it| it.1.fresh.at(now)).fold(oldest, Duration::max);
                filled_at = filled_at.or((watcher.all.len() == 1_500).then_some(step / 100));
            }
        }
        let kbit_s = bytes.map(|it| it * 8 / 10_000);
        println!("{kbit_s:?} kbit/s, full after {filled_at:?} s, {oldest:?} old at most");
        assert!(kbit_s.iter().all(|it| *it <= 100) && filled_at.is_some() && oldest < ms(6_000));
    }
}
