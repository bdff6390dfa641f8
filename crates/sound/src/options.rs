//! What a person types about sound.

use std::path::{Path, PathBuf};

use clap::builder::RangedI64ValueParser;
use clap::{Args, value_parser};
use muster_node::{Kind, files};
use muster_session::failure::{Failure, Reason};
use muster_session::session::Audio;
use muster_voice::file::RATES;

use super::{RadioOptions, pipes};

/// Files and pipes in the place of devices.
#[derive(Args, Clone, Default)]
pub struct SoundOptions {
    /// Talk from a WAV file, with no button; - reads live raw PCM from standard input
    #[arg(long, value_name = "FILE", conflicts_with = "add")]
    pub mic: Option<PathBuf>,
    /// Let this gateway follow a member's regroup even when it has no key, as after a restart in a call without a majority
    #[arg(long, requires = "mic")]
    pub follow_without_key: bool,
    /// Record to a new WAV file; - writes raw PCM to standard output, and events to standard error
    #[arg(long, value_name = "FILE", conflicts_with = "add")]
    pub speaker: Option<PathBuf>,
    /// Record each transmission to an Ogg Opus file of its own, in this folder
    #[arg(long, value_name = "DIR", conflicts_with = "add")]
    pub record: Option<PathBuf>,
    /// The sample rate of raw PCM (16-bit, little-endian, mono) and of a recording
    #[arg(long, value_name = "HZ", default_value_t = 48_000, conflicts_with = "add")]
    #[arg(value_parser = rates())]
    pub rate: u32,
    /// Only for `muster gateway`.
    #[arg(skip)]
    pub radio: Option<Box<RadioOptions>>,
}

impl SoundOptions {
    /// How the others see this peer.
    pub fn kind(&self) -> Kind {
        match (&self.mic, self.speaker.as_ref().or(self.record.as_ref())) {
            _ if self.radio.is_some() => Kind::Radio,
            (Some(_), _) => Kind::Gateway,
            (None, Some(_)) => Kind::Recorder,
            (None, None) => Kind::Person,
        }
    }

    /// Whether what is heard only goes to `--record`, and so is never decoded.
    pub fn only_records(&self) -> bool {
        self.record.is_some() && self.speaker.is_none() && self.radio.is_none()
    }

    /// Whether a person decides when the microphone is heard.
    pub fn has_button(&self) -> bool {
        self.mic.is_none() && self.radio.is_none()
    }

    /// Whether what is heard is for a person, at the system's loudspeaker or a page.
    pub fn plays_aloud(&self) -> bool {
        self.record.is_none() && self.speaker.is_none() && self.radio.is_none()
    }

    /// Whether a recording must be closed at the exit.
    pub fn records(&self) -> bool {
        self.record.is_some() || self.recording().is_some()
    }

    pub fn takes_stdin(&self) -> bool {
        self.mic.as_deref().is_some_and(is_pipe)
    }

    pub fn takes_stdout(&self) -> bool {
        self.speaker.as_deref().is_some_and(is_pipe)
    }

    pub fn is_piped_both_ways(&self) -> bool {
        self.takes_stdin() && self.takes_stdout()
    }

    /// The file to record to.
    pub fn recording(&self) -> Option<&Path> {
        self.speaker.as_deref().filter(|path| !is_pipe(path))
    }

    /// Refuses what would be ignored, or is surely a slip.
    pub fn check(&self, audio: Audio) -> Result<(), Failure> {
        let file = |path: &Option<PathBuf>| {
            files::id_at(path.as_deref().filter(|path| !is_pipe(path) && path.is_file())?).ok()
        };
        let problem = if audio != Audio::Voice && self.kind() != Kind::Person {
            "a gateway or recorder needs real sound: leave out --audio"
        } else if let Some(problem) = self.radio.as_ref().and_then(|radio| radio.problem()) {
            problem
        } else if file(&self.mic).is_some_and(|mic| Some(mic) == file(&self.speaker)) {
            "--speaker cannot overwrite the file that --mic reads"
        } else if self.mic.as_deref().is_some_and(is_fifo) {
            "--mic FILE says a recording, and that is a pipe, whose sound may be live: use --mic - <FILE"
        } else if self.takes_stdin() && pipes::is_input_a_file() {
            "--mic - is for live sound, and standard input is a file: use --mic FILE or `muster say`"
        } else if self.speaker.as_deref().is_some_and(is_fifo) {
            "--speaker FILE writes a WAV, which a pipe cannot take: use --speaker - >FILE"
        } else {
            return Ok(());
        };
        Err(Reason::NotPossible.because(problem))
    }
}

/// Parses a sample rate.
pub fn rates() -> RangedI64ValueParser<u32> {
    value_parser!(u32).range(i64::from(*RATES.start())..=i64::from(*RATES.end()))
}

fn is_fifo(path: &Path) -> bool {
    !is_pipe(path) && pipes::is_fifo(path)
}

pub fn is_pipe(path: &Path) -> bool {
    path == Path::new("-")
}
