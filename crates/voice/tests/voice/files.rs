use std::f32::consts::TAU;
use std::io::{self, Cursor};
use std::time::Duration;

use muster_voice::file::{Reader, Writer};
use muster_voice::{BLOCK, RATE, to_pcm};

use crate::signal::*;

/// One second of a note.
fn note(hertz: f32, rate: u32) -> Vec<f32> {
    (0..rate).map(|at| 0.5 * (TAU * (hertz * at as f32 / rate as f32).fract()).sin()).collect()
}

/// A WAV as editors save it, with a tag of odd length before the sound.
fn wav(format: u16, bits: u16, channels: u16, rate: u32, data: &[u8]) -> Vec<u8> {
    let align = channels * bits / 8;
    let words = |words: [u16; 2]| words.map(u16::to_le_bytes).concat();
    let long = |long: usize| (long as u32).to_le_bytes();
    #[rustfmt::skip]
    let parts: [&[u8]; 10] = [
        b"RIFF", &long(data.len() + 48), b"WAVEfmt \x10\0\0\0", &words([format, channels]),
        &long(rate as usize), &long(rate as usize * usize::from(align)), &words([align, bits]),
        b"note\x03\0\0\0odd\0data", &long(data.len()), data,
    ];
    parts.concat()
}

fn pcm(samples: &[f32]) -> Vec<u8> {
    samples.iter().flat_map(|sample| to_pcm(*sample).to_le_bytes()).collect()
}

fn drain(mut reader: Reader) -> io::Result<Vec<f32>> {
    let blocks = std::iter::from_fn(|| reader.read().transpose());
    Ok(blocks.collect::<io::Result<Vec<_>>>()?.concat())
}

fn read(bytes: &[u8]) -> io::Result<Vec<f32>> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, bytes)?;
    drain(Reader::open(file.path())?)
}

#[track_caller]
fn assert_is_the_note(samples: &[f32]) {
    assert!((100..=104).contains(&(samples.len() / BLOCK)), "{} samples", samples.len());
    let middle = &samples[800..15_200];
    let rises = middle.windows(2).filter(|pair| pair[0] < 0.0 && pair[1] >= 0.0).count();
    assert!((395..=397).contains(&rises) && (level(middle) - 0.354).abs() < 0.01, "{rises}");
}

#[test]
fn every_ordinary_wav_gives_the_same_sound() {
    type Sample = fn(f32) -> Vec<u8>;
    let formats: [(u16, u16, Sample); 6] = [
        (1, 8, |sample| vec![(sample * 128.0 + 128.5) as u8]),
        (1, 16, |sample| pcm(&[sample])),
        (1, 24, |sample| [vec![0], pcm(&[sample])].concat()),
        (1, 32, |sample| [vec![0, 0], pcm(&[sample])].concat()),
        (3, 32, |sample| sample.to_le_bytes().into()),
        (3, 64, |sample| f64::from(sample).to_le_bytes().into()),
    ];
    let layouts = [(1, 8_000), (1, 11_025), (2, 16_000), (2, 44_100), (6, 48_000), (1, 96_000)];
    for (format, bits, encode) in formats {
        for (channels, rate) in layouts {
            let instant = |sample| encode(sample).repeat(channels.into());
            let data: Vec<_> = note(440.0, rate).into_iter().flat_map(instant).collect();
            let bytes = wav(format, bits, channels, rate, &data);
            assert_is_the_note(&read(&bytes).unwrap());
            assert_is_the_note(&whole(bytes, 1).unwrap());
        }
    }
}

#[test]
fn the_telephone_scales_span_their_known_ranges() {
    let scales = [
        (6, [0x2a, 0x55, 0xd5, 0xaa], [-32_256, -8, 8, 32_256]),
        (7, [0, 0x7e, 0xff, 0x80], [-32_124, -8, 0, 32_124]),
    ];
    for (format, codes, values) in scales {
        let samples = read(&wav(format, 8, 1, RATE, &codes)).unwrap();
        assert_eq!([0, 1, 2, 3].map(|at| to_pcm(samples[at])), values);
    }
}

#[test]
fn a_note_too_high_to_carry_is_removed_and_not_folded_down() {
    let samples = read(&wav(1, 16, 1, 48_000, &pcm(&note(12_000.0, 48_000)))).unwrap();
    assert!(level(&samples[800..15_200]) < 0.001);
}

#[test]
fn a_pipe_carries_raw_samples_or_a_wav() {
    let raw = pcm(&note(440.0, 8_000));
    for (bytes, rate) in [(wav(1, 16, 1, 8_000, &raw), 48_000), (raw, 8_000)] {
        assert_is_the_note(&drain(Reader::pipe(Cursor::new(bytes), rate).unwrap()).unwrap());
    }
}

#[test]
fn a_wav_whose_writer_never_knew_its_length_is_read_to_its_end() {
    for length in [0, 0x7fff_ffff, u32::MAX] {
        let mut bytes = wav(1, 16, 1, RATE, &pcm(&note(440.0, RATE)));
        bytes[4..8].copy_from_slice(&length.saturating_add(48).to_le_bytes());
        bytes[52..56].copy_from_slice(&length.to_le_bytes());
        assert_is_the_note(&read(&bytes).unwrap());
        assert_is_the_note(&whole(bytes, 1).unwrap());
    }
}

#[test]
fn what_is_not_a_usable_wav_is_refused_with_the_cause() {
    let cause = |bytes: &[u8]| read(bytes).unwrap_err().to_string();
    assert_eq!(cause(b""), "it is not a WAV file");
    assert_eq!(cause(b"ID3\x04 an MP3"), "it is not a WAV file");
    assert!(cause(b"RIFF\x24\0\0\0WAVEfmt ").starts_with("it is damaged"));
    assert!(cause(&wav(1, 16, 1, 5, &[0; 8])).starts_with("5 Hz is not"));
}

#[test]
fn no_damage_to_a_header_panics() {
    for (format, bits) in [(1, 16), (3, 32), (7, 8), (17, 4)] {
        let sound = wav(format, bits, 2, 8_000, &[7; 64]);
        for (at, value) in (0..56).flat_map(|at| [0, 1, 128, 255].map(|value| (at, value))) {
            let mut bytes = sound.clone();
            bytes[at] = value;
            assert!(read(&bytes).map_or(0, |samples| samples.len()) < RATE as usize);
        }
    }
    let mut no_rate = wav(1, 16, 1, 0, &[0; 8]);
    assert!(read(&no_rate).is_err());
    no_rate.truncate(30);
    assert!(read(&no_rate).is_err());
}

#[test]
fn a_recording_is_a_whole_wav_even_if_it_is_never_closed() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("call.wav");
    let mut writer = Writer::create(&path, 44_100).unwrap();
    assert_eq!(hound::WavReader::open(&path).unwrap().len(), 0);
    note(440.0, RATE).as_chunks().0.iter().for_each(|block| writer.write(block).unwrap());
    let format = hound::WavReader::open(&path).unwrap().spec();
    assert_eq!((format.sample_rate, format.bits_per_sample, format.channels), (44_100, 16, 1));
    assert_is_the_note(&drain(Reader::open(&path).unwrap()).unwrap());
}

#[test]
fn wavs_that_follow_each_other_in_a_pipe_are_all_read() {
    let one = |rate| wav(1, 16, 1, rate, &pcm(&note(440.0, rate)));
    let pipe = [one(8_000), b"LIST\x04\0\0\0INFO".to_vec(), one(44_100), one(16_000)].concat();
    let mut reader = Reader::pipe(Cursor::new(pipe), 48_000).unwrap();
    let blocks = std::iter::from_fn(|| reader.read().unwrap());
    let loud = blocks.filter(|block| level(block) > 0.2).count();
    assert!((297..=303).contains(&loud), "{loud}");
}

#[test]
fn an_empty_wav_in_a_pipe_does_not_swallow_the_next() {
    let (one, empty) =
        (wav(1, 16, 1, 8_000, &pcm(&note(440.0, 8_000))), wav(1, 16, 1, 48_000, &[]));
    for pipe in [[&one, &empty, &one, &empty], [&empty, &empty, &one, &one]] {
        let pipe = Cursor::new(pipe.map(Vec::as_slice).concat());
        let samples = drain(Reader::pipe(pipe, 48_000).unwrap()).unwrap();
        let loud = samples.chunks(BLOCK).filter(|block| level(block) > 0.2).count();
        assert!((198..=202).contains(&loud), "{loud}");
    }
}

fn whole(bytes: Vec<u8>, seconds: u64) -> io::Result<Vec<f32>> {
    Reader::wavs(Cursor::new(bytes))?.read_whole(Duration::from_secs(seconds))
}

#[test]
fn a_message_is_read_whole_or_refused_with_the_cause() {
    let one = wav(1, 16, 1, 44_100, &pcm(&note(440.0, 44_100)));
    let tagged = [&one[..], b"LIST\x04\0\0\0INFO"].concat();
    assert_is_the_note(&whole(tagged.clone(), 1).unwrap());
    let twice = whole(tagged.repeat(2), 2).unwrap();
    twice.chunks(twice.len() / 2).for_each(assert_is_the_note);
    let cause = |result: io::Result<_>| result.unwrap_err().to_string();
    assert_eq!(cause(whole(tagged.repeat(2), 1)), "it lasts over 1 s");
    assert!(cause(whole(one[..50_000].to_vec(), 1)).starts_with("it is cut short"));
    let endless = Reader::pipe(io::repeat(7), 8_000).unwrap();
    assert_eq!(cause(endless.read_whole(Duration::from_secs(9))), "it lasts over 9 s");
}

#[test]
fn nothing_in_a_wav_s_tags_is_taken_for_sound() {
    let one = wav(1, 16, 1, 8_000, &pcm(&note(440.0, 8_000)));
    let clean = whole(one.repeat(2), 3).unwrap();
    let artist = b"INFOIART\x10\0\0\0COUNTY SHERIFF\0\0".to_vec();
    for (tags, is_counted) in
        [(&artist, true), (&artist, false), (&vec![7; 1_500_000], true), (&one, true)]
    {
        let mut tagged = [&one[..], b"LIST", &(tags.len() as u32).to_le_bytes(), tags].concat();
        let size = if is_counted { tagged.len() } else { one.len() } - 8;
        tagged[4..8].copy_from_slice(&(size as u32).to_le_bytes());
        assert!(whole(tagged.repeat(2), 3).unwrap() == clean, "{} bytes", tags.len());
    }
}

#[test]
fn a_message_s_wav_of_unknown_length_ends_where_the_next_begins() {
    let mut wavs =
        [48_000, 8_000, 44_100].map(|rate| wav(1, 16, 1, rate, &pcm(&note(440.0, rate))));
    let clean = whole(wavs.concat(), 4).unwrap();
    for unknown in [u32::MAX, 0x7fff_f000, 0] {
        wavs.iter_mut().for_each(|it| it[52..56].copy_from_slice(&unknown.to_le_bytes()));
        assert!(whole(wavs.concat(), 4).unwrap() == clean, "{unknown}");
    }
}

#[test]
fn sides_in_opposite_phase_are_not_silence() {
    let both = Vec::from_iter(note(440.0, 8_000).into_iter().flat_map(|it| [it, -it]));
    assert_is_the_note(&whole(wav(1, 16, 2, 8_000, &pcm(&both)), 1).unwrap());
}

#[test]
fn no_sound_after_a_message_s_first_wav_is_passed_over() {
    let sound = pcm(&note(440.0, 8_000));
    let one = wav(1, 16, 1, 8_000, &sound);
    let piped = [&one[..52], &[0xff; 4], &sound].concat();
    let id3 = b"ID3\x04\0\0\0\0\0\x02ab".as_slice();
    let cause = |parts: &[&[u8]]| whole(parts.concat(), 9).map(drop).unwrap_err().to_string();
    for (first, opening) in [(&one, id3), (&piped, id3), (&one, b"RIFX\0\0\x3e\xa4WAVE")] {
        assert_eq!(cause(&[first, opening, &sound]), "what follows a WAV must be another");
    }
    assert!(cause(&[&one[..9_000], &one]).starts_with("it is cut short"));
    let twice =
        whole([&one[..one.len() - 2], &one, id3, b"TAG", &[b' '; 125]].concat(), 9).unwrap();
    twice.chunks(twice.len().div_ceil(2)).for_each(assert_is_the_note);
}

#[test]
fn sound_does_not_pass_for_a_message_s_tags() {
    let sound = pcm(&note(440.0, 8_000));
    let (one, length) = (wav(1, 16, 1, 8_000, &sound), (sound.len() as u32).to_le_bytes());
    let understated = [&one[..52], &4_000_u32.to_le_bytes(), &sound].concat();
    let avi = [&one[..], b"RIFF", &length, b"AVI ", &sound[4..]].concat();
    let wavpack = [&one[..], b"wvpk", &length, &sound].concat();
    let begun = [&one[..], &one[..8]].concat();
    let said = [understated, avi, wavpack, begun].map(|bytes| whole(bytes, 9).is_ok());
    assert_eq!(said, [false; 4]);
}

#[test]
fn the_tags_of_an_rf64_file_are_not_played() {
    let one = wav(1, 16, 1, 8_000, &pcm(&note(440.0, 8_000)));
    let sizes = [20_092_u64, 16_000, 8_000].map(u64::to_le_bytes).concat();
    #[rustfmt::skip]
    let parts: [&[u8]; 8] = [
        b"RF64\xff\xff\xff\xffWAVEds64\x1c\0\0\0", &sizes, &[0; 4], &one[12..52], &[0xff; 4],
        &one[56..], b"levl\xa0\x0f\0\0", &[7; 4_000],
    ];
    assert_is_the_note(&whole(parts.concat(), 9).unwrap());
}
