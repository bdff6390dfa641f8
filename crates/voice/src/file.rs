//! Sound from and to WAV files and pipes of raw PCM, which is 16-bit, little-endian and mono.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Take, Write};
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use hound::{SampleFormat, WavSpec, WavWriter};

use crate::resample::Resampler;
use crate::wav::{Format, OPENING, is_id3, is_opening, not_a_wav};
use crate::{BLOCK, BLOCK_TIME, Block, RATE, to_pcm};

/// The sample rates that can be read and written.
pub const RATES: RangeInclusive<u32> = 4_000..=384_000;
/// A WAV with so many samples takes no more, since its header counts its bytes in 32 bits.
pub const MAX_WAV_SAMPLES: u32 = u32::MAX / 2 - RATES.end().next_power_of_two();
/// How often a WAV's header is brought up to date: even a crash loses only a quarter second.
const BLOCKS_PER_HEADER: u32 = 25;

/// A stream whose next bytes can be looked at.
struct Bytes {
    seen: VecDeque<u8>,
    rest: Box<dyn Read + Send>,
}

/// Reads sound, and converts it to mono at [`RATE`].
pub struct Reader {
    /// Up to the end of the sound.
    input: Take<Bytes>,
    is_at_end: bool,
    /// Whether another WAV may follow.
    may_go_on: bool,
    format: Format,
    resampler: Resampler,
    ready: VecDeque<f32>,
}

impl Reader {
    /// Opens a WAV file: integer, floating-point, A-law or µ-law, with any channels.
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { may_go_on: false, ..Self::wavs(BufReader::new(File::open(path)?))? })
    }

    /// Reads one WAV after another.
    pub fn wavs(bytes: impl Read + Send + 'static) -> io::Result<Self> {
        Self::new(bytes, None)
    }

    /// Reads raw PCM at `rate`, or WAVs if `pipe` starts like one. Waits for the first bytes.
    pub fn pipe(pipe: impl Read + Send + 'static, rate: u32) -> io::Result<Self> {
        Self::new(pipe, Some(rate))
    }

    fn new(bytes: impl Read + Send + 'static, raw: Option<u32>) -> io::Result<Self> {
        let mut input = Bytes { seen: VecDeque::new(), rest: Box::new(bytes) };
        let header = match (input.peek(4)?, raw) {
            (b"RIFF" | b"RF64", _) => Format::read(&mut input)?,
            (_, Some(rate)) => (Format::raw(rate), u64::MAX),
            (b"RIFX", None) => return Err(io::Error::other("it is big-endian: save it as usual")),
            (_, None) => return Err(not_a_wav()),
        };
        let (format, input) = sound_after(header, input)?;
        let resampler = Resampler::new(checked(format.rate)?, RATE);
        let ready = VecDeque::new();
        Ok(Self { input, is_at_end: false, may_go_on: true, format, resampler, ready })
    }

    /// The next block, or none after the end. A file that was cut short ends where it was cut.
    pub fn read(&mut self) -> io::Result<Option<Block>> {
        if self.is_at_end && self.ready.is_empty() {
            self.go_on()?;
        }
        while self.ready.len() < BLOCK && !self.is_at_end {
            let mut samples =
                self.format.read_mono(&mut self.input, block_length(self.format.rate))?;
            if samples.is_empty() {
                self.is_at_end = true;
                samples = flush(self.format.rate);
            }
            self.ready.extend(self.resampler.convert(&samples));
        }
        let any = !self.ready.is_empty();
        Ok(any.then(|| std::array::from_fn(|_| self.ready.pop_front().unwrap_or(0.0))))
    }

    /// All of the sound. It refuses any that lasts longer than `limit`, or was cut short.
    pub fn read_whole(mut self, limit: Duration) -> io::Result<Vec<f32>> {
        // Changing the rate is slow, so it waits until nothing is left to refuse.
        let (mut parts, mut seconds) = (vec![(self.format.rate, Vec::new())], 0.0);
        while let Some((rate, part)) = parts.last_mut() {
            let tenth = *rate as usize / 10;
            let (size, left) = (self.format.size(tenth), self.input.limit());
            let is_cut_short = |lacking| (size..u32::MAX.into()).contains(&lacking);
            // Only the next file shows where one ends that is cut short, or has no length.
            let begins = |it: &[u8]| is_opening(it) || left > u32::MAX.into() && is_id3(it);
            let ahead = self.input.get_mut().peek(size.min(left) as usize + OPENING)?;
            if let Some(end) = ahead.windows(OPENING).position(begins) {
                if is_cut_short(left - end as u64) {
                    return Err(cut_short());
                }
                self.input.set_limit(end as u64);
            }
            let samples = self.format.read_mono(&mut self.input, tenth)?;
            seconds += samples.len() as f64 / f64::from(*rate);
            if seconds > (limit + BLOCK_TIME).as_secs_f64() {
                let problem = format!("it lasts over {} s", limit.as_secs());
                return Err(io::Error::new(io::ErrorKind::FileTooLarge, problem));
            } else if !samples.is_empty() {
                part.extend(samples);
            } else if is_cut_short(self.input.limit()) {
                return Err(cut_short());
            } else {
                self.format.check_trailer(self.input.get_mut().peek(self.format.reach())?)?;
                if !self.go_on()? {
                    break;
                }
                parts.push((self.format.rate, Vec::new()));
            }
        }
        parts.retain(|(_, part)| !part.is_empty());
        let convert = |(rate, mut part): (u32, Vec<f32>)| {
            part.extend(flush(rate));
            Resampler::new(rate, RATE).convert(&part)
        };
        Ok(parts.into_iter().flat_map(convert).collect())
    }

    /// Goes from the end of one WAV to the sound of the next, and says whether there is one.
    fn go_on(&mut self) -> io::Result<bool> {
        if self.input.limit() > 0 || !self.may_go_on {
            return Ok(false);
        }
        let Some(header) = self.format.read_next(self.input.get_mut())? else { return Ok(false) };
        let nothing = Bytes { seen: VecDeque::new(), rest: Box::new(io::empty()) };
        let rest = std::mem::replace(self.input.get_mut(), nothing);
        let (format, input) = sound_after(header, rest)?;
        self.resampler = Resampler::new(checked(format.rate)?, RATE);
        (self.format, self.input, self.is_at_end) = (format, input, false);
        Ok(true)
    }
}

fn cut_short() -> io::Error {
    io::Error::other("it is cut short: its header promises more sound")
}

fn block_length(rate: u32) -> usize {
    (rate as usize * BLOCK).div_ceil(RATE as usize)
}

/// The silence that pushes the last samples through a resampler.
fn flush(rate: u32) -> Vec<f32> {
    vec![0.0; 2 * block_length(rate)]
}

/// The sound that follows a header. A length of zero is that of an empty WAV if another comes next,
/// and otherwise one that its writer never knew.
fn sound_after(header: (Format, u64), mut rest: Bytes) -> io::Result<(Format, Take<Bytes>)> {
    let (mut format, mut length) = header;
    while length == 0 {
        if matches!(rest.peek(4)?, b"RIFF" | b"RF64") {
            (format, length) = Format::read(&mut rest)?;
        } else {
            length = u64::MAX;
        }
    }
    Ok((format, rest.take(length)))
}

impl Bytes {
    /// So many, or fewer at the end.
    fn peek(&mut self, count: usize) -> io::Result<&[u8]> {
        let lacking = count.saturating_sub(self.seen.len()) as u64;
        io::copy(&mut self.rest.by_ref().take(lacking), &mut self.seen)?;
        let seen = self.seen.make_contiguous();
        Ok(&seen[..count.min(seen.len())])
    }
}

impl Read for Bytes {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.seen.is_empty() { self.rest.read(buffer) } else { self.seen.read(buffer) }
    }
}

fn checked(rate: u32) -> io::Result<u32> {
    let (least, most) = (RATES.start(), RATES.end());
    let refusal = || io::Error::other(format!("{rate} Hz is not from {least} to {most} Hz"));
    RATES.contains(&rate).then_some(rate).ok_or_else(refusal)
}

/// Writes sound as 16-bit mono.
pub struct Writer {
    output: SoundSink,
    resampler: Resampler,
    blocks: u32,
}

enum SoundSink {
    Wav(WavWriter<BufWriter<File>>),
    Raw(Box<dyn Write + Send>),
}

impl Writer {
    /// Creates or replaces a WAV file.
    pub fn create(path: &Path, rate: u32) -> io::Result<Self> {
        checked(rate)?;
        Self::wav(File::create(path)?, rate)
    }

    /// Writes a WAV into an empty file.
    pub fn wav(file: File, rate: u32) -> io::Result<Self> {
        let (sample_rate, sample_format) = (checked(rate)?, SampleFormat::Int);
        let format = WavSpec { channels: 1, sample_rate, bits_per_sample: 16, sample_format };
        let mut wav = WavWriter::new(BufWriter::new(file), format).map_err(io::Error::other)?;
        wav.flush().map_err(io::Error::other)?;
        Ok(Self::new(SoundSink::Wav(wav), rate))
    }

    /// Completes the WAV, and goes on in an empty file. No sample is lost or doubled between them.
    pub fn go_on_in(&mut self, file: File, rate: u32) -> io::Result<()> {
        self.flush()?;
        self.output = Self::wav(file, rate)?.output;
        Ok(())
    }

    /// How many samples the WAV holds.
    pub fn samples(&self) -> u32 {
        match &self.output {
            SoundSink::Wav(wav) => wav.len(),
            SoundSink::Raw(_) => 0,
        }
    }

    /// Writes raw PCM, each block at once.
    pub fn pipe(pipe: impl Write + Send + 'static, rate: u32) -> io::Result<Self> {
        Ok(Self::new(SoundSink::Raw(Box::new(pipe)), checked(rate)?))
    }

    fn new(output: SoundSink, rate: u32) -> Self {
        Self { output, resampler: Resampler::new(RATE, rate), blocks: 0 }
    }

    /// Appends a block.
    pub fn write(&mut self, block: &Block) -> io::Result<()> {
        let mut samples = self.resampler.convert(block).into_iter().map(to_pcm);
        match &mut self.output {
            SoundSink::Raw(pipe) => {
                pipe.write_all(&samples.flat_map(i16::to_le_bytes).collect::<Vec<_>>())?;
                pipe.flush()
            }
            SoundSink::Wav(wav) if wav.len() >= MAX_WAV_SAMPLES => {
                Err(io::Error::other("a WAV file holds 4 GB at most"))
            }
            SoundSink::Wav(wav) => {
                samples.try_for_each(|pcm| wav.write_sample(pcm)).map_err(io::Error::other)?;
                self.blocks += 1;
                if self.blocks.is_multiple_of(BLOCKS_PER_HEADER) { self.flush() } else { Ok(()) }
            }
        }
    }

    /// Leaves a complete file, to which more can be written.
    pub fn flush(&mut self) -> io::Result<()> {
        match &mut self.output {
            SoundSink::Wav(wav) => wav.flush().map_err(io::Error::other),
            SoundSink::Raw(_) => Ok(()),
        }
    }
}
