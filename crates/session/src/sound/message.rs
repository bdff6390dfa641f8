//! A message: sound that is whole before it is sent. It can wait, so none of it is ever dropped, and
//! each frame counts as said when it is played.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, IsTerminal, Read};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use data_encoding::BASE64;
use muster_node::{CallId, FRAME_PERIOD, Handle, Stopped, now};
use muster_voice::file::Reader;
use muster_voice::{FRAME, RATE, from_pcm, to_pcm};
use serde::{Deserialize, Serialize};

use super::Sound;
use super::options::is_pipe;
use super::pace::Ticker;
use crate::failure::{Failure, Reason};
use crate::session::Session;

/// The longest message.
const LONGEST: Duration = Duration::from_secs(300);
/// Silent frames after the last word. They flush the encoder, and part one message from the next.
const TAIL: usize = 10;

/// Mono PCM at [`RATE`], 16-bit and little-endian.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Message(Vec<u8>);

/// What there is to do for the queued messages in one frame's period.
#[expect(clippy::large_enum_variant, reason = "it is only ever returned, never kept")]
pub enum Turn {
    Say(CallId, [f32; FRAME]),
    /// The network is full. Only a speaker who goes on talking learns that there is room again.
    AskForRoom(CallId),
    Wait,
    /// None is left.
    Stop,
}

impl Message {
    /// Reads WAVs from a file or, for `-`, from standard input. With a `rate`, raw PCM will do too.
    pub fn read(path: &Path, rate: Option<u32>) -> Result<Self, Failure> {
        let refusal = |error: io::Error| {
            let name = if is_pipe(path) { "standard input".into() } else { format!("{path:?}") };
            let advice = match error.kind() {
                ErrorKind::FileTooLarge => ". Split it, or start a peer with --mic",
                ErrorKind::InvalidData => ". Save it as one, or give --rate if it is raw PCM",
                _ => "",
            };
            Reason::NotPossible.because(format!("cannot say {name}: {error}{advice}"))
        };
        Ok(Self::from_iter(read_samples(path, rate).map_err(refusal)?))
    }

    /// How long it lasts, to the millisecond.
    pub fn seconds(&self) -> f64 {
        (self.0.len() / (2 * RATE as usize / 1_000)) as f64 / 1e3
    }

    /// The samples of a frame, or none after the last.
    pub fn frame(&self, number: usize) -> Option<[f32; FRAME]> {
        let pcm = self.0.as_chunks().0;
        let sample = |at| pcm.get(at).map_or(0.0, |it| from_pcm(i16::from_le_bytes(*it)));
        let is_there = number < pcm.len().div_ceil(FRAME) + TAIL;
        is_there.then(|| std::array::from_fn(|at| sample(number * FRAME + at)))
    }
}

fn read_samples(path: &Path, rate: Option<u32>) -> io::Result<Vec<f32>> {
    let bytes: Box<dyn Read + Send> = match is_pipe(path) {
        true if io::stdin().is_terminal() => return Err(io::Error::other("it is a terminal")),
        true => Box::new(io::stdin()),
        false => Box::new(BufReader::new(File::open(path)?)),
    };
    let reader = match rate {
        Some(rate) => Reader::pipe(bytes, rate)?,
        None => Reader::wavs(bytes)?,
    };
    let samples = reader.read_whole(LONGEST)?;
    if samples.is_empty() { Err(io::Error::other("it holds no sound")) } else { Ok(samples) }
}

impl FromIterator<f32> for Message {
    fn from_iter<T: IntoIterator<Item = f32>>(samples: T) -> Self {
        Self(samples.into_iter().flat_map(|sample| to_pcm(sample).to_le_bytes()).collect())
    }
}

impl From<Message> for String {
    fn from(message: Message) -> Self {
        BASE64.encode(&message.0)
    }
}

impl TryFrom<String> for Message {
    type Error = data_encoding::DecodeError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        BASE64.decode(text.as_bytes()).map(Self)
    }
}

impl Sound {
    /// Encodes the session's messages, on a thread that ends when it is told [`Turn::Stop`].
    pub fn play_messages(self: &Arc<Self>) {
        let sound = self.clone();
        thread::spawn(move || play(&sound, sound.session.wait()));
    }
}

fn play(sound: &Sound, session: &Handle<Session>) -> Result<(), Stopped> {
    let mut pace = Ticker::new(FRAME_PERIOD);
    loop {
        pace.wait();
        let (call, words) = match session.call(Session::next_turn)? {
            Turn::Say(call, words) => (call, Some(words)),
            Turn::AskForRoom(call) => (call, None),
            Turn::Wait => {
                sound.mouth().break_off();
                continue;
            }
            Turn::Stop => {
                sound.mouth().break_off();
                return Ok(());
            }
        };
        let mut mouth = sound.mouth();
        let frames = mouth.say(now(), &words.unwrap_or([0.0; FRAME]), call);
        session.post(move |session, cx| session.finish_turn(cx, frames, words.is_some()));
    }
}
