use super::*;
use crate::{PARCELS, Random};

const TICK: Duration = ms(20);

/// Two ends, and a path between them that holds any amount, as a kernel or a proxy may.
struct Path {
    now: Time,
    ends: [Pipe; 2],
    delay: Duration,
    is_stalled: bool,
    under_way: [VecDeque<(Time, Vec<u8>)>; 2],
    /// What the second end has been given: whether it is voice, and its age.
    arrived: Vec<(bool, Duration)>,
}

fn datagram(is_voice: bool, made_at: Time) -> Transmit {
    let mut bytes = vec![PARCELS[usize::from(is_voice)]];
    bytes.extend(made_at.as_micros().to_be_bytes());
    bytes.resize(200, 0);
    Transmit { to: ([192, 0, 2, 1], 1).into(), bytes }
}

impl Path {
    fn new(delay: u64) -> Self {
        let now = Time::default() + ms(100_000);
        let (ends, (under_way, arrived)) = ([now, now].map(Pipe::new), Default::default());
        Self { now, ends, delay: ms(delay), is_stalled: false, under_way, arrived }
    }

    /// The first end sends voice and control at each tick. Gives the ages of the voice that arrives.
    fn talk(&mut self, millis: u64) -> Vec<Duration> {
        self.arrived.clear();
        for _ in 0..millis / 20 {
            self.now = self.now + TICK;
            let now = self.now;
            [true, false].into_iter().for_each(|it| self.ends[0].push(now, datagram(it, now)));
            for from in [0, 1] {
                self.under_way[from]
                    .push_back((now + self.delay, self.ends[from].poll_output(now)));
                while let Some((_, bytes)) =
                    self.under_way[from].pop_front_if(|(at, _)| *at <= now && !self.is_stalled)
                {
                    let note = |it: &[u8]| {
                        let made = u64::from_be_bytes(*it[1..].first_chunk().unwrap());
                        self.arrived.push((it[0] == PARCELS[1], now - Time::from_micros(made)));
                    };
                    self.ends[1 - from].handle_input(now, &bytes, note).unwrap();
                }
            }
        }
        self.arrived.iter().filter(|it| it.0).map(|it| it.1).collect()
    }

    fn stall(&mut self, millis: u64) {
        self.is_stalled = true;
        self.talk(millis);
        self.is_stalled = false;
    }
}

#[test]
fn a_sound_path_of_any_length_passes_everything_at_once() {
    for delay in [0, 40, 400] {
        let mut path = Path::new(delay);
        path.talk(1_000);
        // Long enough for the counts to wrap.
        assert_eq!(path.talk(700_000), vec![ms(delay); 35_000]);
        assert_eq!(path.arrived.len(), 70_000);
    }
}

#[test]
fn the_wait_for_one_lost_segment_loses_nothing() {
    let mut path = Path::new(40);
    path.talk(1_000);
    path.stall(240);
    assert_eq!(path.talk(1_000).len(), 50 + 12);
}

#[test]
fn a_long_stall_leaves_little_under_way_and_no_stale_voice_is_passed_on() {
    let mut path = Path::new(40);
    path.talk(1_000);
    path.stall(5_000);
    let held: usize = path.under_way[0].iter().map(|(_, bytes)| bytes.len()).sum();
    assert!(held <= 2 * 208 * 25, "{held} bytes");
    let ages = path.talk(1_000);
    assert!(ages.len() >= 45 && ages.iter().all(|age| *age <= ms(240)), "{ages:?}");
    assert!(path.arrived.iter().any(|(is_voice, age)| !is_voice && *age > ms(4_000)));
    assert!(!path.ends[0].is_dead(path.now));
    path.stall(10_100);
    assert!(path.ends[0].is_dead(path.now));
}

#[test]
fn a_path_that_becomes_slower_for_good_passes_everything_again() {
    let mut path = Path::new(20);
    path.talk(1_000);
    path.delay = ms(600);
    path.talk(20_000);
    assert_eq!(path.talk(2_000), vec![ms(600); 100]);
}

#[test]
fn what_waits_and_what_has_no_receipt_are_bounded() {
    let (now, mut written) = (Time::default(), 0);
    let mut pipe = Pipe::new(now);
    for _ in 0..10 {
        (0..1_000).for_each(|_| pipe.push(now, datagram(false, now)));
        written += pipe.poll_output(now).len();
    }
    assert!((ROOM / 2..=ROOM).contains(&written) && pipe.waiting.len() * 200 <= ROOM);
}

#[test]
fn frames_may_be_cut_anywhere_and_noise_is_refused() {
    let (now, mut random) = (Time::default(), Random::from_seed([1; 32]));
    let [mut sender, mut receiver] = [now, now].map(Pipe::new);
    (0..50).for_each(|n| sender.push(now, datagram(n % 2 == 0, now)));
    let (output, mut count) = (sender.poll_output(now), 0);
    for piece in output.chunks(7) {
        receiver.handle_input(now, piece, |it| count += usize::from(it.len() == 200)).unwrap();
    }
    assert_eq!(count, 50);
    let receipt_for_nothing = [0, 0, 0, 1, 0, 0, 0, 0];
    assert!(Pipe::new(now).handle_input(now, &receipt_for_nothing, |_| {}).is_err());
    for _ in 0..1_000 {
        assert!(Pipe::new(now).handle_input(now, &random.bytes::<2_000>(), |_| {}).is_err());
    }
}
