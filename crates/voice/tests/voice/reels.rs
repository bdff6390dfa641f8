//! A transmission's frames as an Ogg Opus file.

use muster_media::Frame;
use muster_voice::Reel;
use opus_pure::OggOpusReader;

use crate::signal::*;

fn packets(file: &[u8]) -> Vec<Vec<u8>> {
    let mut reader = OggOpusReader::new(file).unwrap();
    std::iter::from_fn(|| reader.read_packet().ok()?).map(|packet| packet.data).collect()
}

fn payloads(frames: &[Frame]) -> Vec<Vec<u8>> {
    frames.iter().map(|frame| frame.payload.clone()).collect()
}

#[test]
fn frames_go_in_unchanged_and_in_order_and_a_lost_one_keeps_its_time() {
    let (frames, mut reel) = (encode(&vowel(2)), Reel::new([("CHANNEL", "MED=1\n")]));
    // The first two are swapped, one comes 300 ms late and again, one too late, and one is no voice.
    let mut order = Vec::from_iter([1, 0].into_iter().chain(2..100).filter(|it| it % 30 != 29));
    order.splice(44..44, [29, 29]);
    order.insert(95, 59);
    for (period, number) in order.into_iter().enumerate() {
        reel.add(at(period * 20), frames[number].clone());
        reel.wind(at(period * 20));
    }
    reel.add(at(2_000), Frame { sequence: 100, payload: vec![7; 80] });
    let (file, mut expected) = (reel.finish(), payloads(&frames));
    for lost in [59, 89] {
        expected[lost] = vec![frames[lost + 1].payload[0] & !3];
    }
    assert_eq!(packets(&file), expected);
    assert_eq!(OggOpusReader::new(&file[..]).unwrap().tags().get("CHANNEL"), Some("MED=1\n"));
}

#[test]
fn the_file_so_far_is_never_over_600_ms_behind_and_only_grows() {
    let (frames, mut reel, mut before) = (encode(&vowel(3)), Reel::new([]), Vec::new());
    for (period, frame) in frames.iter().enumerate() {
        reel.add(at(period * 20), frame.clone());
        let file = reel.wind(at(period * 20)).to_vec();
        assert!(file.starts_with(&before) && packets(&file).len() + 30 > period, "{period}");
        before = file;
    }
    assert!(reel.finish().starts_with(&before));
}

#[test]
fn a_speaker_who_counts_afresh_is_kept_with_no_long_hole() {
    let (mut frames, mut reel) = (encode(&vowel(1)), Reel::new([]));
    frames[..20].iter_mut().for_each(|frame| frame.sequence += 5_000);
    frames[40..].iter_mut().for_each(|frame| frame.sequence += u32::MAX - 50);
    frames.iter().for_each(|frame| reel.add(at(0), frame.clone()));
    assert_eq!(packets(&reel.finish()), payloads(&frames));
}
