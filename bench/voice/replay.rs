//! Plays a scenario in the simulator, then speech through it. `simulated.py` runs this and scores
//! the result.
//!
//! The protocol cannot tell one frame from another of its size, so each Opus frame is given to the
//! listener's jitter buffer at the moment when the simulated frame in its place was decrypted.

use std::collections::{BTreeMap, VecDeque};
use std::error::Error;
use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use muster_lab::record::{capture_time, next_sequence};
use muster_lab::scenario::Scenario;
use muster_lab::sim::{Options, Sim};
use muster_node::{BranchId, FRAME_PERIOD, Frame, Time};
use muster_voice::file::{Reader, Writer};
use muster_voice::{BLOCK, Ears, FRAME, Mouth, RATE, Reception};

const MAX_PAIRS: usize = 24;

#[derive(Parser)]
struct Replay {
    /// A scenario in which no peer restarts
    scenario: PathBuf,
    /// A WAV that is at least as long as the scenario
    speech: PathBuf,
    /// Gets N.wav, which is what the Nth pair's listener hears from the start of the speech
    out: PathBuf,
    /// Pairs of peers that stay throughout: a speaker, then a listener. Those whose speaker is silent
    /// are passed over
    pairs: Vec<usize>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let Replay { scenario, speech, out, pairs } = Replay::parse();
    let said = Reader::open(&speech)?.read_whole(Duration::from_secs(3_600))?;
    let run = Sim::new(Scenario::load(&scenario, None)?, Options::default()).run();
    if !run.log.failures.is_empty() || run.records.len() != run.log.devices.len() {
        return Err(format!("a peer failed or restarted: {:?}", run.log.failures).into());
    }
    let first_of =
        |peer: usize| next_sequence(&run.log.devices[peer], run.log.started + FRAME_PERIOD);
    let talks =
        |&&[speaker, _]: &&[usize; 2]| run.records[speaker].talks_at(first_of(speaker) + 50);
    let pairs = Vec::from_iter(pairs.as_chunks().0.iter().filter(talks).take(MAX_PAIRS));
    let mut encoded = BTreeMap::new();
    for (pair, &&[speaker, listener]) in pairs.iter().enumerate() {
        let (first, bitrate_levels) = (first_of(speaker), run.records[speaker].bitrate_levels());
        let bitrate_levels =
            bitrate_levels.into_iter().map(|(from, bytes)| (from.saturating_sub(first), bytes));
        let frames = encoded
            .entry(Vec::from_iter(bitrate_levels))
            .or_insert_with_key(|it| encode(&said, it));
        let speaker = run.log.devices[speaker];
        let arrival = |(sequence, delay): (u32, Duration)| {
            let frame = frames.get(&sequence.checked_sub(first)?)?;
            Some((capture_time(&speaker, sequence) + delay, frame.clone()))
        };
        let arrivals = run.records[listener].arrivals(&speaker).into_iter().filter_map(arrival);
        let mut arrivals: VecDeque<(Time, Frame)> = arrivals.collect();
        let bytes: usize = arrivals.iter().map(|(_, frame)| frame.payload.len()).sum();
        let bytes = bytes.checked_div(arrivals.len()).unwrap_or(0);

        // A frame is captured when its last sample has been spoken. No two sound cards are in
        // step, so each listener's blocks start at another phase.
        let phase = BLOCK * (2 * pair + 1) / pairs.len();
        let length = |samples: usize| Duration::from_secs(samples as u64) / RATE;
        let spoken = capture_time(&speaker, first - 1);
        let (mut ears, mut heard) = (Ears::default(), vec![0.0; phase]);
        let (mut real, mut real_at, mut gap) = (0, None, Duration::ZERO);
        let mut got = Reception::default();
        while spoken + length(heard.len()) < run.log.ended {
            let now = spoken + length(heard.len());
            while let Some((_, frame)) = arrivals.pop_front_if(|(at, _)| *at <= now) {
                ears.handle_frame(speaker, frame);
            }
            heard.extend(ears.play());
            got = ears.reception(&speaker).unwrap_or(got);
            if std::mem::replace(&mut real, got.played + got.recovered) < real {
                let since = now - real_at.replace(now).unwrap_or(now);
                gap = gap.max(since.saturating_sub(FRAME_PERIOD));
            }
        }
        gap = gap.max((run.log.ended - real_at.unwrap_or(spoken)).saturating_sub(FRAME_PERIOD));
        let mut wav = Writer::create(&out.join(format!("{pair}.wav")), RATE)?;
        heard.as_chunks().0.iter().try_for_each(|block| wav.write(block))?;
        let Reception { played, recovered, concealed, stretched } = got;
        println!("{played} {recovered} {concealed} {stretched} {bytes} {}", gap.as_millis());
    }
    Ok(())
}

/// The frames of what is `said`, by number. Each of the `bitrate_levels` is a first number and a size.
fn encode(said: &[f32], bitrate_levels: &[(u32, usize)]) -> BTreeMap<u32, Frame> {
    let (mut mouth, at) = (Mouth::default(), Time::default());
    let spoken = said.chunks(FRAME).zip(0..).flat_map(|(samples, number)| {
        bitrate_levels
            .iter()
            .rfind(|(from, _)| *from <= number)
            .inspect(|(_, bytes)| mouth.set_bitrate_level(*bytes));
        mouth.capture(at, at, samples, Some(BranchId([0; 16])))
    });
    spoken.map(|it| (it.frame.sequence, it.frame)).collect()
}
