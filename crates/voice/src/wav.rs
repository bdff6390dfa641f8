//! Reads a WAV's header and samples from a stream. It never seeks or reads ahead, so it serves a
//! live pipe too, and no header can make it panic: a bad file must not end a call.

use std::io::{self, ErrorKind, Read};

use crate::{from_pcm, power};

/// The tag of a format whose real tag follows in an extension.
const EXTENSIBLE: u16 = 0xfffe;
const MAX_CHANNELS: u16 = 64;
/// The bytes that may follow a WAV's end, as tags that its header does not count do.
const MAX_TRAILER: usize = 1 << 20;
/// Of those, so many may be of no tag that gives its length. An ID3v1 tag has 128.
const MAX_STRAY: usize = 256;
/// The chunks that taggers add to a WAV without counting them into its length.
const UNCOUNTED: [&[u8]; 4] = [b"LIST", b"id3 ", b"ID3 ", b"_PMX"];
/// `RIFF`, a length, and `WAVE`.
pub const OPENING: usize = 12;
/// Some writers count the first bytes of a file into its length, which leaves them out.
const MISCOUNTED: usize = 8;

/// How a stream's samples are laid out.
pub struct Format {
    pub rate: u32,
    channels: usize,
    /// Bytes a sample.
    width: usize,
    sample: fn(&[u8]) -> f32,
    /// The bytes of the file that follow its sound.
    tags: u64,
}

impl Format {
    /// 16-bit mono.
    pub fn raw(rate: u32) -> Self {
        Self { rate, channels: 1, width: 2, sample: integer, tags: 0 }
    }

    /// Reads from a WAV's start up to its sound, and returns the sound's length.
    pub fn read(stream: &mut impl Read) -> io::Result<(Self, u64)> {
        Self::find_sound(stream).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => damaged(),
            _ => error,
        })
    }

    /// The same for the next WAV, from the end of the last one's sound. None if the stream ends.
    pub fn read_next(&self, stream: &mut impl Read) -> io::Result<Option<(Self, u64)>> {
        let mut last = [0; OPENING];
        for count in 1..MAX_TRAILER {
            last.rotate_left(1);
            match stream.read_exact(&mut last[OPENING - 1..]) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
                read => read?,
            }
            if is_opening(&last) {
                return Self::read(&mut last.chain(stream)).map(Some);
            } else if count == OPENING + 1 {
                // No WAV follows at once, or after a byte of padding, so the tags are really there.
                let rest = self.tags.saturating_sub((count + MISCOUNTED) as u64);
                io::copy(&mut stream.take(rest), &mut io::sink())?;
            }
        }
        Err(not_another())
    }

    /// How many bytes after the sound [`Self::check_trailer`] needs.
    pub fn reach(&self) -> usize {
        (self.tags as usize).min(64 * MAX_TRAILER) + MAX_TRAILER
    }

    /// Refuses what follows the sound, if more than tags would be passed over.
    pub fn check_trailer(&self, bytes: &[u8]) -> io::Result<()> {
        let (mut at, mut strays) = (0, 0);
        while bytes.get(at..at + OPENING).is_some_and(|it| !is_opening(it)) {
            let counted = (self.tags as usize).saturating_sub(at);
            let tag = tag_length(&bytes[at..], counted).filter(|it| *it <= bytes.len() - at);
            strays += usize::from(tag.is_none() && bytes[at] != 0);
            at += tag.unwrap_or(1);
        }
        match &bytes[at..] {
            _ if strays > MAX_STRAY && self.tags > MAX_STRAY as u64 => Err(damaged()),
            _ if strays > MAX_STRAY => Err(not_another()),
            rest if rest.len() < OPENING && rest.starts_with(b"RIFF") => Err(damaged()),
            _ => Ok(()),
        }
    }

    fn find_sound(stream: &mut impl Read) -> io::Result<(Self, u64)> {
        let [_, size, kind] = words(stream)?;
        if kind != *b"WAVE" {
            return Err(not_a_wav());
        }
        let (mut format, mut left) = (None, known(size).unwrap_or(0).saturating_sub(4));
        let mut long_length = None;
        loop {
            let mut head = words::<2>(stream)?;
            head[1] = long_length.filter(|_| head == [*b"data", [0xff; 4]]).unwrap_or(head[1]);
            let length = u64::from(u32::from_le_bytes(head[1]));
            left = left.saturating_sub(8 + length);
            if head[0] == *b"data" {
                let format = Self { tags: left, ..format.ok_or_else(damaged)? };
                return Ok((format, known(head[1]).unwrap_or(u64::MAX)));
            }
            let mut chunk = stream.take(length.next_multiple_of(2));
            if head[0] == *b"fmt " {
                let mut fields = Vec::new();
                chunk.by_ref().take(26).read_to_end(&mut fields)?;
                format = Some(Self::parse(&fields)?);
            } else if head[0] == *b"ds64"
                && let [file, [0, 0, 0, 0], sound, [0, 0, 0, 0]] = words(&mut chunk)?
            {
                // An RF64 file has its lengths here, in its first chunk.
                left = known(file).unwrap_or(0).saturating_sub(12 + length);
                long_length = Some(sound);
            }
            io::copy(&mut chunk, &mut io::sink())?;
        }
    }

    fn parse(fields: &[u8]) -> io::Result<Self> {
        let words: Vec<_> = fields.as_chunks().0.iter().map(|w| u16::from_le_bytes(*w)).collect();
        let [tag, channels @ 1..=MAX_CHANNELS, low, high, _, _, align, bits, ..] = words[..] else {
            return Err(damaged());
        };
        let tag = if tag == EXTENSIBLE { *words.get(12).ok_or_else(damaged)? } else { tag };
        let width = usize::from(align / channels);
        let sample: fn(&[u8]) -> f32 = match (tag, width) {
            (1 | 3 | 6 | 7, _) if align % channels != 0 || usize::from(bits) > 8 * width => {
                return Err(damaged());
            }
            (1, 1) => |bytes| (f32::from(bytes[0]) - 128.0) / 128.0,
            (1, 2..=4) => integer,
            (3, 4) => |bytes| f32::from_le_bytes(bytes.as_chunks().0[0]),
            (3, 8) => |bytes| f64::from_le_bytes(bytes.as_chunks().0[0]) as f32,
            (6, 1) => |bytes| from_pcm(audio_codec_algorithms::decode_alaw(bytes[0])),
            (7, 1) => |bytes| from_pcm(audio_codec_algorithms::decode_ulaw(bytes[0])),
            _ => return Err(io::Error::other("it is compressed: save it as 16-bit PCM")),
        };
        let rate = u32::from(high) << 16 | u32::from(low);
        Ok(Self { rate, channels: channels.into(), width, sample, tags: 0 })
    }

    /// The bytes that `count` instants take.
    pub fn size(&self, count: usize) -> u64 {
        (count * self.channels * self.width) as u64
    }

    /// Reads `count` instants, or fewer at the end, each as the mean of its channels. Where those
    /// cancel each other, as after a cable that is wired the wrong way, the first stands for all.
    pub fn read_mono(&self, stream: &mut impl Read, count: usize) -> io::Result<Vec<f32>> {
        let (mut bytes, size) = (Vec::new(), self.channels * self.width);
        stream.take(self.size(count)).read_to_end(&mut bytes)?;
        let sum = |instant: &[u8]| instant.chunks(self.width).map(self.sample).sum::<f32>();
        let mean =
            Vec::from_iter(bytes.chunks_exact(size).map(|it| sum(it) / self.channels as f32));
        let first = bytes.chunks_exact(size).map(|it| (self.sample)(&it[..self.width]));
        let first = Vec::from_iter(first);
        let is_cancelled = power(&mean) * (5.0 * self.channels as f32).powi(2) < power(&first);
        Ok(if is_cancelled { first } else { mean })
    }
}

pub fn is_opening(bytes: &[u8]) -> bool {
    matches!(&bytes[..4], b"RIFF" | b"RF64") && bytes.ends_with(b"WAVE")
}

/// As most MP3s begin.
pub fn is_id3(bytes: &[u8]) -> bool {
    matches!(bytes, [b'I', b'D', b'3', 2..=4, 0, 0, ..])
}

/// That of the ID3 tag or the chunk with which `bytes` begin, which are at least [`OPENING`].
/// A chunk of an unknown kind must be within those that their WAV has `counted`.
fn tag_length(bytes: &[u8], counted: usize) -> Option<usize> {
    let (name, length) = (&bytes[..4], u32::from_le_bytes(bytes.as_chunks().0[1]) as usize);
    if is_id3(bytes) {
        return Some(10 + bytes[6..10].iter().fold(0, |sum, it| sum << 7 | usize::from(*it)));
    }
    let is_name = name.iter().all(|it| it.is_ascii_alphanumeric() || b" _".contains(it));
    let is_counted = is_name && name != b"data" && length < counted;
    (is_counted || UNCOUNTED.contains(&name)).then_some(length.saturating_add(8))
}

fn not_another() -> io::Error {
    io::Error::other("what follows a WAV must be another")
}

/// A writer that was cut short, or wrote to a pipe, may leave a huge number for a length.
fn known(length: [u8; 4]) -> Option<u64> {
    Some(u32::from_le_bytes(length).into()).filter(|it| *it < 0x7fff_0000)
}

fn words<const N: usize>(stream: &mut impl Read) -> io::Result<[[u8; 4]; N]> {
    let mut words = [[0; 4]; N];
    stream.read_exact(words.as_flattened_mut()).map(|()| words)
}

/// The top 16 bits are more than the codec keeps.
fn integer(bytes: &[u8]) -> f32 {
    from_pcm(i16::from_le_bytes([bytes[bytes.len() - 2], bytes[bytes.len() - 1]]))
}

pub fn not_a_wav() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "it is not a WAV file")
}

fn damaged() -> io::Error {
    io::Error::other("it is damaged: the header is cut short or makes no sense")
}
