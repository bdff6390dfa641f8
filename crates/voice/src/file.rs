//! Sound from and to WAV files and pipes of raw PCM, which is 16-bit, little-endian and mono.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, BufWriter, Cursor, ErrorKind, Read, Write};
use std::ops::RangeInclusive;
use std::path::Path;

use hound::{SampleFormat, WavSpec, WavWriter};
use symphonia::core::audio::SampleBuffer;
use symphonia::core::codecs::Decoder;
use symphonia::core::errors::Error as WavError;
use symphonia::core::formats::FormatReader;
use symphonia::core::io::{MediaSourceStream, ReadOnlySource};
use symphonia::default::formats::WavReader;

use crate::resample::Resampler;
use crate::{BLOCK, Block, RATE, from_pcm, to_pcm};

/// The sample rates that can be read and written.
pub const RATES: RangeInclusive<u32> = 4_000..=384_000;
/// A WAV's header counts its bytes in 32 bits.
const MAX_WAV_SAMPLES: u32 = u32::MAX / 2 - RATES.end().next_power_of_two();
/// How often a WAV's header is brought up to date: even a crash loses only a quarter second.
const BLOCKS_PER_HEADER: u32 = 25;

/// Reads sound, and converts it to mono at [`RATE`].
pub struct Reader {
    /// None after the end.
    input: Option<Input>,
    rate: u32,
    resampler: Resampler,
    ready: VecDeque<f32>,
}

enum Input {
    Wav(Box<WavReader>, Box<dyn Decoder>),
    Raw(Box<dyn Read + Send>),
}

impl Reader {
    /// Opens a WAV file: integer, floating-point, A-law, µ-law or ADPCM, with any channels.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::sniff(File::open(path)?, None)
    }

    /// Reads raw PCM at `rate`, or a WAV if `pipe` starts like one. Waits for the first bytes.
    pub fn pipe(pipe: impl Read + Send + Sync + 'static, rate: u32) -> io::Result<Self> {
        Self::sniff(pipe, Some(rate))
    }

    fn sniff(mut bytes: impl Read + Send + Sync + 'static, raw: Option<u32>) -> io::Result<Self> {
        let mut magic = Vec::new();
        bytes.by_ref().take(4).read_to_end(&mut magic)?;
        let is_wav = magic == b"RIFF";
        let bytes = Cursor::new(magic).chain(bytes);
        let (input, rate) = match raw {
            _ if is_wav => open_wav(bytes).map_err(explain)?,
            Some(rate) => (Input::Raw(Box::new(bytes)), rate),
            None => return Err(io::Error::other("it is not a WAV file")),
        };
        let resampler = Resampler::new(checked(rate)?, RATE);
        Ok(Self { input: Some(input), rate, resampler, ready: VecDeque::new() })
    }

    /// The next block, or none after the end. A file that was cut short ends where it was cut.
    pub fn read(&mut self) -> io::Result<Option<Block>> {
        let block_length = (self.rate as usize * BLOCK).div_ceil(RATE as usize);
        while self.ready.len() < BLOCK
            && let Some(input) = &mut self.input
        {
            let samples = input.read(block_length)?.unwrap_or_else(|| {
                self.input = None;
                // Pushes the last samples through the resampler.
                vec![0.0; 2 * block_length]
            });
            self.ready.extend(self.resampler.convert(&samples));
        }
        let any = !self.ready.is_empty();
        Ok(any.then(|| std::array::from_fn(|_| self.ready.pop_front().unwrap_or(0.0))))
    }
}

impl Input {
    /// Some mono samples; from a pipe, no more than `wanted`, so as not to wait for later ones.
    fn read(&mut self, wanted: usize) -> io::Result<Option<Vec<f32>>> {
        match self {
            Self::Raw(pipe) => {
                let mut bytes = Vec::new();
                pipe.take(2 * wanted as u64).read_to_end(&mut bytes)?;
                let samples = bytes.as_chunks().0.iter().map(|pcm| i16::from_le_bytes(*pcm));
                Ok((!bytes.is_empty()).then(|| samples.map(from_pcm).collect()))
            }
            Self::Wav(wav, decoder) => {
                let sound = match wav.next_packet().and_then(|packet| decoder.decode(&packet)) {
                    Err(WavError::IoError(end)) if end.kind() == ErrorKind::UnexpectedEof => {
                        return Ok(None);
                    }
                    sound => sound.map_err(explain)?,
                };
                let channels = sound.spec().channels.count();
                let mut samples = SampleBuffer::<f32>::new(sound.capacity() as u64, *sound.spec());
                samples.copy_interleaved_ref(sound);
                let mean = |instant: &[f32]| instant.iter().sum::<f32>() / channels as f32;
                Ok(Some(samples.samples().chunks(channels).map(mean).collect()))
            }
        }
    }
}

fn open_wav(bytes: impl Read + Send + Sync + 'static) -> Result<(Input, u32), WavError> {
    let stream = MediaSourceStream::new(Box::new(ReadOnlySource::new(bytes)), Default::default());
    let wav = WavReader::try_new(stream, &Default::default())?;
    let format = &wav.default_track().ok_or(WavError::DecodeError("no sound"))?.codec_params;
    let decoder = symphonia::default::get_codecs().make(format, &Default::default())?;
    let rate = format.sample_rate.unwrap_or(0);
    Ok((Input::Wav(Box::new(wav), decoder), rate))
}

fn explain(error: WavError) -> io::Error {
    io::Error::other(format!("it is damaged, or not a usual kind of WAV ({error})"))
}

fn checked(rate: u32) -> io::Result<u32> {
    let (least, most) = (RATES.start(), RATES.end());
    let refusal = || io::Error::other(format!("{rate} Hz is not from {least} to {most} Hz"));
    RATES.contains(&rate).then_some(rate).ok_or_else(refusal)
}

/// Writes sound as 16-bit mono.
pub struct Writer {
    output: Output,
    resampler: Resampler,
    blocks: u32,
}

enum Output {
    Wav(WavWriter<BufWriter<File>>),
    Raw(Box<dyn Write + Send>),
}

impl Writer {
    /// Creates or replaces a WAV file.
    pub fn create(path: &Path, rate: u32) -> io::Result<Self> {
        let (sample_rate, sample_format) = (checked(rate)?, SampleFormat::Int);
        let format = WavSpec { channels: 1, sample_rate, bits_per_sample: 16, sample_format };
        let mut wav = WavWriter::create(path, format).map_err(io::Error::other)?;
        wav.flush().map_err(io::Error::other)?;
        Ok(Self::new(Output::Wav(wav), rate))
    }

    /// Writes raw PCM, each block at once.
    pub fn pipe(pipe: impl Write + Send + 'static, rate: u32) -> io::Result<Self> {
        Ok(Self::new(Output::Raw(Box::new(pipe)), checked(rate)?))
    }

    fn new(output: Output, rate: u32) -> Self {
        Self { output, resampler: Resampler::new(RATE, rate), blocks: 0 }
    }

    /// Appends a block.
    pub fn write(&mut self, block: &Block) -> io::Result<()> {
        let mut samples = self.resampler.convert(block).into_iter().map(to_pcm);
        match &mut self.output {
            Output::Raw(pipe) => {
                pipe.write_all(&samples.flat_map(i16::to_le_bytes).collect::<Vec<_>>())?;
                pipe.flush()
            }
            Output::Wav(wav) if wav.len() >= MAX_WAV_SAMPLES => {
                Err(io::Error::other("a WAV file holds 4 GB at most"))
            }
            Output::Wav(wav) => {
                samples.try_for_each(|pcm| wav.write_sample(pcm)).map_err(io::Error::other)?;
                self.blocks += 1;
                if self.blocks.is_multiple_of(BLOCKS_PER_HEADER) { self.flush() } else { Ok(()) }
            }
        }
    }

    /// Leaves a complete file, to which more can be written.
    pub fn flush(&mut self) -> io::Result<()> {
        match &mut self.output {
            Output::Wav(wav) => wav.flush().map_err(io::Error::other),
            Output::Raw(_) => Ok(()),
        }
    }
}
