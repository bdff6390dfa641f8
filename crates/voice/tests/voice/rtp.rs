//! RTP from one gateway's sender to another's receiver. `ffmpeg` judges both in the commands' tests.

use std::collections::VecDeque;
use std::ops::Range;

use muster_base::Time;
use muster_voice::rtp::{Payload, Receiver, Sender};
use muster_voice::{BLOCK, RATE};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::signal::*;

const PAYLOADS: [Payload; 3] = [Payload::Opus(96), Payload::Pcmu, Payload::Pcma];

/// Two seconds of talk. Its sequence numbers wrap.
fn packets(payload: Payload) -> Vec<Vec<u8>> {
    let mut sender = Sender::new(payload, 65_500);
    vowel(2).as_chunks::<BLOCK>().0.iter().filter_map(|block| sender.pack(Some(block))).collect()
}

/// `arrival` gives each packet's, in blocks.
fn receive(packets: &[Vec<u8>], own: u32, arrival: impl Fn(usize) -> usize) -> Vec<f32> {
    let mut receiver = Receiver::new(96, own);
    let play = |now: usize| {
        let due = packets.iter().enumerate().filter(|(number, _)| arrival(*number) == now);
        due.for_each(|(_, packet)| _ = receiver.handle(at(1_000 + now * 10), packet));
        receiver.play(at(1_000 + now * 10)).1
    };
    (0..250).flat_map(play).collect()
}

#[test]
fn jitter_changes_nothing_and_a_loss_only_its_own_place() {
    for payload in PAYLOADS {
        let packets = packets(payload);
        let steady = receive(&packets, 1, |number| 2 * number);
        assert!((level(&steady[..2 * RATE as usize]) / level(&vowel(2)) - 1.0).abs() < 0.15);
        assert_eq!(receive(&packets, 1, |number| 2 * number + number % 4 * 5 % 7), steady);
        let lossy = receive(&packets, 1, |number| if number == 20 { 999 } else { 2 * number });
        let end = 3 * RATE as usize / 2..;
        assert!(difference(&lossy[end.clone()], &steady[end]) < 0.02, "{payload:?}");
        assert_eq!(level(&receive(&packets, 65_500, |number| 2 * number)), 0.0, "its own");
    }
}

#[test]
fn the_clock_runs_on_through_a_silence_and_each_transmission_is_marked() {
    let (mut sender, block) = (Sender::new(Payload::Opus(111), 7), [0.1; BLOCK]);
    let aired = (0..104).map(|at| (!(4..100).contains(&at)).then_some(&block));
    let head = |packet: Vec<u8>| {
        (packet[1], packet[3], u32::from_be_bytes(packet[4..8].try_into().unwrap()) / 480 - 8)
    };
    let heads = Vec::from_iter(aired.filter_map(|block| sender.pack(block)).map(head));
    assert_eq!(heads, [(128 + 111, 8, 0), (111, 9, 2), (128 + 111, 10, 100), (111, 11, 102)]);
}

#[test]
fn damaged_packets_do_no_lasting_harm() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for payload in PAYLOADS {
        let (good, mut receiver) = (packets(payload), Receiver::new(96, 1));
        for step in 0..5_000 {
            let mut packet = good[step % good.len()].clone();
            packet[random.random_range(0..16)] = random.random();
            packet.truncate(random.random_range(0..300));
            let _ = receiver.handle(at(step * 10), &packet);
            assert!(receiver.play(at(step * 10)).1.iter().all(|it| it.is_finite()));
        }
        receiver.play(at(60_000));
        good.iter().take(10).for_each(|packet| receiver.handle(at(60_000), packet).unwrap());
        let played = Vec::from_iter((0..20).flat_map(|it| receiver.play(at(60_100 + it * 10)).1));
        assert!(level(&played) > 0.1);
    }
}

#[test]
fn a_sender_that_numbers_each_transmission_afresh_is_heard_whole() {
    let energy = |sound: Vec<f32>| level(&sound).powi(2);
    for payload in PAYLOADS {
        let once = &packets(payload)[..40];
        let alone = energy(receive(once, 1, |number| 2 * number));
        for pause in [0, 5, 60] {
            let twice = receive(&[once, once].concat(), 1, |at| 2 * at + at / 40 * pause);
            assert!((energy(twice) / alone - 2.0).abs() < 0.1, "{payload:?} after {pause}");
        }
    }
}

#[test]
fn packets_that_the_network_has_copied_are_played_once() {
    let once = &packets(Payload::Pcmu)[..40];
    let copied = receive(&[once, once].concat(), 1, |at| 2 * (at % 40) + at / 40 * 30);
    assert_eq!(copied, receive(once, 1, |number| 2 * number));
}

#[test]
fn a_telephone_s_keys_among_the_sound_are_no_loss_and_no_unknown_codec() {
    for payload in PAYLOADS {
        let (plain, mut keyed, mut arrivals) = (packets(payload), Vec::new(), Vec::new());
        for (number, packet) in plain.iter().enumerate() {
            let key = [&[0x80, 101], &packet[2..12], &[5, 10, 1, 64]].concat();
            assert_eq!(Receiver::new(96, 1).handle(at(0), &key), Ok(()));
            for mut packet in [packet.clone()].into_iter().chain((number % 3 == 1).then_some(key)) {
                packet[2..4].copy_from_slice(&(keyed.len() as u16).to_be_bytes());
                keyed.push(packet);
                arrivals.push(2 * number);
            }
        }
        let heard = receive(&keyed, 1, |number| arrivals[number]);
        assert!(heard == receive(&plain, 1, |number| 2 * number), "{payload:?}");
    }
}

#[test]
fn senders_of_nothing_or_of_silence_keep_no_talker_out() {
    let talk = packets(Payload::Pcmu);
    for (idle, sound) in [(100, &[][..]), (30, &[0xff; 160])] {
        let with_idle = |packet: &Vec<u8>| {
            let of = |unit: u32| [&packet[..8], &(2 + unit).to_be_bytes(), sound].concat();
            Vec::from_iter((0..idle).map(of).chain([packet.clone()]))
        };
        let all = Vec::from_iter(talk.iter().flat_map(with_idle));
        let heard = receive(&all, 1, |number| number / (idle as usize + 1) * 2);
        assert!(heard == receive(&talk, 1, |number| 2 * number), "{idle}");
    }
}

#[test]
fn a_stall_of_the_network_loses_no_sound_and_its_delay_goes_in_the_next_silence() {
    let blocks = |seconds: usize| seconds * 100;
    let said = [vowel(6), vec![0.0; 6 * RATE as usize], vowel(1)].concat();
    for payload in PAYLOADS {
        let sounding = |stall: usize| {
            let (mut sender, mut receiver) = (Sender::new(payload, 7), Receiver::new(96, 1));
            let (mut said, mut held) = (said.as_chunks::<BLOCK>().0.iter(), Vec::new());
            Vec::from_iter((0..blocks(20)).filter(|block| {
                let now = at(1_000 + block * 10);
                held.extend(sender.pack(said.next()));
                if !(blocks(1)..blocks(1) + stall).contains(block) {
                    held.drain(..).for_each(|packet| receiver.handle(now, &packet).unwrap());
                }
                level(&receiver.play(now).1) > 0.02
            }))
        };
        let steady = sounding(0);
        for stalled in [150, 450].map(sounding) {
            assert!(stalled.len() + 1 >= steady.len(), "{} of {}", stalled.len(), steady.len());
            assert!(stalled.last().unwrap() - steady.last().unwrap() <= blocks(1));
        }
    }
}

/// What is played in each block, with its date, if the network holds `said` back through the blocks of a `stall`.
fn through_a_stall(said: &[f32], stall: Range<usize>) -> Vec<(Time, f32)> {
    let (mut sender, mut receiver) = (Sender::new(Payload::Pcmu, 7), Receiver::new(96, 1));
    let (mut said, mut held) = (said.as_chunks::<BLOCK>().0.iter(), VecDeque::new());
    Vec::from_iter((0..2_500).map(|block| {
        let now = at(1_000 + block * 10);
        held.extend(sender.pack(said.next()));
        let count = if stall.contains(&block) { 0 } else { held.len().min(3) };
        held.drain(..count).for_each(|packet| receiver.handle(now, &packet).unwrap());
        let (captured, block) = receiver.play(now);
        (captured, level(&block))
    }))
}

#[test]
fn sound_that_a_stall_has_held_back_is_as_old_as_it_is() {
    for stall in [0..0, 100..150, 100..900] {
        let played = through_a_stall(&vowel(12), stall.clone());
        let dates = played.iter().filter(|(_, level)| *level > 0.02).map(|(date, _)| *date);
        for (block, date) in dates.enumerate() {
            let said_at = 1_000 + block * 10;
            assert!((at(said_at - 300)..at(said_at + 50)).contains(&date), "{stall:?} {block}");
        }
    }
}

#[test]
fn a_faint_talker_is_not_dropped_as_silence_after_a_stall() {
    let mut said = vowel(6);
    let gain = 0.003 / level(&vowel(1));
    let is_word = |at: usize| at / BLOCK % 50 >= 10;
    said.iter_mut().enumerate().for_each(|(at, it)| *it *= if is_word(at) { gain } else { 0.0 });
    let heard = |stall| through_a_stall(&said, stall).iter().filter(|it| it.1 > 0.001).count();
    assert!(heard(0..0) > 400 && heard(100..400) + 1 >= heard(0..0));
}
