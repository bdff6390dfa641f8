//! Reading a message, and playing those that the session has queued.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, IsTerminal, Read};
use std::path::Path;
use std::time::Duration;

use muster_node::{FRAME_PERIOD, Handle, Stopped, now};
use muster_session::failure::{Failure, Reason};
use muster_session::message::{Message, Turn};
use muster_session::session::Session;
use muster_voice::FRAME;
use muster_voice::file::Reader;

use super::Sound;
use super::options::is_pipe;
use super::pace::Ticker;

/// The longest message.
const LONGEST: Duration = Duration::from_secs(300);

/// Reads WAVs from a file or, for `-`, from standard input. With a `rate`, raw PCM will do too.
pub fn read_message(path: &Path, rate: Option<u32>) -> Result<Message, Failure> {
    let refusal = |error: io::Error| {
        let name = if is_pipe(path) { "standard input".into() } else { format!("{path:?}") };
        let advice = match error.kind() {
            ErrorKind::FileTooLarge => ". Split it, or start a peer with --mic",
            ErrorKind::InvalidData => ". Save it as one, or give --rate if it is raw PCM",
            _ => "",
        };
        Reason::NotPossible.because(format!("cannot say {name}: {error}{advice}"))
    };
    Ok(Message::from_iter(read_samples(path, rate).map_err(refusal)?))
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

/// Encodes the session's messages, until it is told [`Turn::Stop`].
pub fn play(sound: &Sound, session: &Handle<Session>) -> Result<(), Stopped> {
    let mut pace = Ticker::new(FRAME_PERIOD);
    loop {
        pace.wait();
        let (branch_id, words) = match session.call(Session::next_turn)? {
            Turn::Say(branch_id, words) => (branch_id, Some(words)),
            Turn::AskForRoom(branch_id) => (branch_id, None),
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
        let frames = mouth.say(now(), &words.unwrap_or([0.0; FRAME]), branch_id);
        session.post(move |session, cx| session.finish_turn(cx, frames, words.is_some()));
    }
}
