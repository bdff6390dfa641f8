//! Sound devices through `cpal`, which calls back on a thread of its own, at the device's own rate.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use cpal::traits::{DeviceTrait, HostTrait, StreamTrait};
use cpal::{
    BufferSize, ErrorKind, InputCallbackInfo, Stream, StreamConfig, SupportedBufferSize,
    SupportedStreamConfig,
};

use super::{Capture, Playback, missing};
use crate::{BLOCK, Block, Mix, RATE, Resampler};

/// The blocks that may wait for the loudspeaker, beside what the system holds.
const AHEAD: usize = 2;
/// The periods of the microphone that may wait. After that the device overruns.
const BEHIND: usize = 16;
/// How long the loudspeaker waits for a block, before it plays silence.
const GRACE: Duration = Duration::from_millis(3);
/// How long a stream that has reported an error has to show that it goes on.
const RECOVERY: Duration = Duration::from_millis(500);
/// What the resampler holds back.
const FILTER: Duration = Duration::from_millis(5);

/// Opens the default microphone.
pub fn microphone() -> io::Result<Box<dyn Capture>> {
    let device = cpal::default_host().default_input_device().ok_or_else(missing)?;
    let config = in_blocks(device.default_input_config().map_err(io::Error::other)?);
    let (channels, (sender, periods)) = (usize::from(config.channels), mpsc::sync_channel(BEHIND));
    let (resampler, failures) = (Resampler::new(config.sample_rate, RATE), sender.clone());
    let take = move |samples: &[f32], info: &InputCallbackInfo| {
        let age = info.timestamp().callback.saturating_duration_since(info.timestamp().capture);
        let mono = samples.chunks(channels).map(|all| all.iter().sum::<f32>() / channels as f32);
        let _ = sender.send(Ok((earlier(Instant::now(), age + FILTER), Vec::from_iter(mono))));
    };
    let fail = move |error| fatal(error).into_iter().for_each(|it| _ = failures.send(Err(it)));
    let stream = device.build_input_stream(config, take, fail, None).map_err(io::Error::other)?;
    let (pending, stream) = (Vec::new(), Lazy::new(stream));
    Ok(Box::new(Microphone { periods, resampler, pending, pending_from: Instant::now(), stream }))
}

struct Microphone {
    /// Dropped before the stream, whose thread may be waiting to send.
    periods: Receiver<io::Result<(Instant, Vec<f32>)>>,
    resampler: Resampler,
    pending: Vec<f32>,
    /// None of `pending` was captured before this time.
    pending_from: Instant,
    stream: Lazy,
}

impl Capture for Microphone {
    fn read(&mut self) -> io::Result<(Duration, Block)> {
        self.stream.start()?;
        let mut from = self.pending_from;
        while self.pending.len() < BLOCK {
            let (captured, period) = next(&self.periods)?;
            from = if self.pending.is_empty() { captured } else { from.min(captured) };
            self.pending.extend(self.resampler.convert(&period));
            self.pending_from = captured;
        }
        let block = std::array::from_fn(|at| self.pending[at]);
        self.pending.drain(..BLOCK);
        Ok((from.elapsed(), block))
    }
}

/// Opens the default loudspeaker.
pub fn loudspeaker() -> io::Result<Box<dyn Playback>> {
    let device = cpal::default_host().default_output_device().ok_or_else(missing)?;
    let config = in_blocks(device.default_output_config().map_err(io::Error::other)?);
    let ((blocks, waiting), (grant, room)) = (mpsc::channel::<Vec<(f32, f32)>>(), mpsc::channel());
    (0..AHEAD).for_each(|_| _ = grant.send(Ok(())));
    let resamplers = [(); 2].map(|()| Resampler::new(RATE, config.sample_rate));
    let failures = grant.clone();
    let (channels, mut playing) = (usize::from(config.channels), Vec::new().into_iter());
    let give = move |output: &mut [f32], _: &_| {
        output.fill(0.0);
        for all in output.chunks_mut(channels) {
            if playing.len() == 0 {
                let Ok(block) = waiting.recv_timeout(GRACE) else { return };
                (playing, _) = (block.into_iter(), grant.send(Ok(())));
            }
            let (left, right) = playing.next().unwrap_or_default();
            all.iter_mut().zip([left, right].iter().cycle()).for_each(|(out, it)| *out = *it);
        }
    };
    let fail = move |error| fatal(error).into_iter().for_each(|it| _ = failures.send(Err(it)));
    let stream = device.build_output_stream(config, give, fail, None).map_err(io::Error::other)?;
    Ok(Box::new(Loudspeaker {
        blocks,
        room,
        resamplers,
        is_mono: channels == 1,
        stream: Lazy::new(stream),
    }))
}

struct Loudspeaker {
    /// Left and right.
    blocks: Sender<Vec<(f32, f32)>>,
    /// One for each block that may be sent.
    room: Receiver<io::Result<()>>,
    resamplers: [Resampler; 2],
    is_mono: bool,
    stream: Lazy,
}

impl Playback for Loudspeaker {
    fn write(&mut self, mix: &Mix) -> io::Result<()> {
        next(&self.room)?;
        let sides = if self.is_mono { [mix.mono; 2] } else { mix.stereo };
        let [left, right] = [0, 1].map(|ear| self.resamplers[ear].convert(&sides[ear]));
        self.blocks.send(left.into_iter().zip(right).collect()).map_err(|_| missing())?;
        self.stream.start()
    }
}

/// A stream that is started when it is first used.
struct Lazy {
    stream: Stream,
    is_started: bool,
}

impl Lazy {
    fn new(stream: Stream) -> Self {
        Self { stream, is_started: false }
    }

    fn start(&mut self) -> io::Result<()> {
        match std::mem::replace(&mut self.is_started, true) {
            true => Ok(()),
            false => self.stream.play().map_err(io::Error::other),
        }
    }
}

/// The device's own rate and channels, with periods as near to a block as it allows.
fn in_blocks(usual: SupportedStreamConfig) -> StreamConfig {
    let block = usual.sample_rate() * BLOCK as u32 / RATE;
    let buffer_size = match *usual.buffer_size() {
        SupportedBufferSize::Range { min, max } => BufferSize::Fixed(block.max(min).min(max)),
        SupportedBufferSize::Unknown => BufferSize::Default,
    };
    StreamConfig { buffer_size, ..usual.config() }
}

/// What a stream gives next. An error counts only if nothing good follows: a sound server can give one
/// while the stream starts.
fn next<T>(stream: &Receiver<io::Result<T>>) -> io::Result<T> {
    stream.recv().map_err(|_| missing())?.or_else(|error| {
        let until = Instant::now() + RECOVERY;
        let later = || stream.recv_timeout(until.checked_duration_since(Instant::now())?).ok();
        std::iter::from_fn(later).find_map(Result::ok).ok_or(error)
    })
}

fn fatal(error: cpal::Error) -> Option<io::Error> {
    let goes_on = [ErrorKind::Xrun, ErrorKind::DeviceChanged, ErrorKind::RealtimeDenied];
    (!goes_on.contains(&error.kind())).then(|| io::Error::other(error))
}

fn earlier(now: Instant, by: Duration) -> Instant {
    now.checked_sub(by).unwrap_or(now)
}
