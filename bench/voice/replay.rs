//! Plays a scenario in the simulator, then speech through it. `simulated.py` runs this and scores
//! the result.
//!
//! The protocol cannot tell one 80-byte frame from another, so each Opus frame is given to the
//! listener's jitter buffer at the moment when the simulated frame in its place was decrypted.

use std::collections::VecDeque;
use std::error::Error;
use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use muster_lab::record::{capture_time, next_sequence};
use muster_lab::scenario::Scenario;
use muster_lab::sim::{Options, Sim};
use muster_node::{CallId, FRAME_PERIOD, Frame, Time};
use muster_voice::file::{Reader, Writer};
use muster_voice::{BLOCK, Ears, Mouth, RATE, Reception};

#[derive(Parser)]
struct Replay {
    /// A scenario in which no peer restarts
    scenario: PathBuf,
    /// A WAV that is at least as long as the scenario
    speech: PathBuf,
    /// Gets N.wav, which is what the Nth pair's listener hears from the start of the speech
    out: PathBuf,
    /// Pairs of peers that stay throughout: a speaker, then a listener
    pairs: Vec<usize>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let Replay { scenario, speech, out, pairs } = Replay::parse();
    let (mut reader, mut mouth) = (Reader::open(&speech)?, Mouth::default());
    let mut frames = Vec::new();
    while let Some(block) = reader.read()? {
        let spoken = mouth.capture(Time::default(), Time::default(), &block, Some(CallId([0; 16])));
        frames.extend(spoken.into_iter().map(|it| it.frame));
    }
    let run = Sim::new(Scenario::load(&scenario, None)?, Options::default()).run();
    if !run.log.failures.is_empty() || run.records.len() != run.log.devices.len() {
        return Err(format!("a peer failed or restarted: {:?}", run.log.failures).into());
    }
    for (pair, &[speaker, listener]) in pairs.as_chunks().0.iter().enumerate() {
        let speaker = run.log.devices[speaker];
        let first = next_sequence(&speaker, run.log.started + FRAME_PERIOD);
        let arrival = |(sequence, delay): (u32, Duration)| {
            let frame = frames.get(sequence.checked_sub(first)? as usize)?;
            Some((capture_time(&speaker, sequence) + delay, frame.clone()))
        };
        let arrivals = run.records[listener].arrivals(&speaker).into_iter().filter_map(arrival);
        let mut arrivals: VecDeque<(Time, Frame)> = arrivals.collect();

        // A frame is captured when its last sample has been spoken. No two sound cards are in
        // step, so each listener's blocks start at another phase.
        let phase = BLOCK * (2 * pair + 1) / pairs.len();
        let length = |samples: usize| Duration::from_secs(samples as u64) / RATE;
        let spoken = capture_time(&speaker, first - 1);
        let (mut ears, mut heard) = (Ears::default(), vec![0.0; phase]);
        let (mut real, mut real_at, mut gap) = (0, None, Duration::ZERO);
        while spoken + length(heard.len()) < run.log.ended {
            let now = spoken + length(heard.len());
            while let Some((_, frame)) = arrivals.pop_front_if(|(at, _)| *at <= now) {
                ears.handle_frame(speaker, frame);
            }
            heard.extend(ears.play());
            let got = ears.reception(&speaker).unwrap_or_default();
            if std::mem::replace(&mut real, got.played + got.recovered) < real {
                let since = now - real_at.replace(now).unwrap_or(now);
                gap = gap.max(since.saturating_sub(FRAME_PERIOD));
            }
        }
        let mut wav = Writer::create(&out.join(format!("{pair}.wav")), RATE)?;
        heard.as_chunks().0.iter().try_for_each(|block| wav.write(block))?;
        let got = ears.reception(&speaker).ok_or("the speaker was not heard to the end")?;
        let Reception { played, recovered, concealed, stretched } = got;
        println!("{played} {recovered} {concealed} {stretched} {}", gap.as_millis());
    }
    Ok(())
}
