//! A message and the microphone share one mouth.

use muster_voice::{FRAME, Mouth, Spoken};

use crate::signal::*;

/// A message of 2 s for the operations call. The microphone talks to the medics from 0.5 to 1 s.
fn interrupted(mut mouth: Mouth, has_button: bool, gain: f32) -> Vec<Spoken> {
    let (sound, mut sent) = (vowel(2), Vec::new());
    let mut message = sound.as_chunks::<FRAME>().0.iter().peekable();
    for now in (0..5_000).step_by(20) {
        let talks = (500..1_000).contains(&now);
        let live = sound[..FRAME].iter().map(|sample| if talks { gain * sample } else { 0.0 });
        let branch_id = (talks || !has_button).then_some(MEDICS);
        sent.extend(mouth.capture(at(now), at(now), &Vec::from_iter(live), branch_id));
        if let Some(frames) = message.peek().and_then(|words| mouth.say(at(now), words, OPS)) {
            sent.extend(frames);
            message.next();
        }
    }
    sent
}

#[test]
fn a_message_gives_way_to_the_microphone_and_neither_loses_a_frame_or_shapes_the_other() {
    for (has_button, live_frames) in [(true, 25 + 2), (false, 5 + 25 + 49)] {
        let [loud, soft] = [1.0, 0.5].map(|gain| {
            let mut mouth = Mouth::default();
            mouth.set_squelch(!has_button);
            interrupted(mouth, has_button, gain)
        });
        assert!(loud.is_sorted_by(|one, next| one.frame.sequence < next.frame.sequence));
        let is_on_time = |it: &Spoken| it.frame.sequence < 120 + live_frames as u32;
        assert!(loud.iter().all(is_on_time), "a period is counted twice");
        let [message, same] =
            [&loud, &soft].map(|it| Vec::from_iter(it.iter().filter(|it| it.branch_id == OPS)));
        assert_eq!((message.len(), loud.len()), (100, 100 + live_frames));
        assert!(message == same);
    }
}

#[test]
fn what_was_played_before_a_join_shapes_no_frame_after_it() {
    let after_the_join = |gain: f32| {
        let (mut mouth, mut sent) = (Mouth::default(), Vec::new());
        for (n, words) in vowel(1).as_chunks::<FRAME>().0.iter().enumerate() {
            if n == 25 {
                mouth.cut(at(490));
            }
            let words = words.map(|sample| if n < 25 { gain * sample } else { sample });
            sent.extend(mouth.say(at(20 * n), &words, OPS).unwrap());
        }
        sent.retain(|it| it.began >= at(490));
        sent
    };
    assert_eq!(after_the_join(1.0).len(), 25);
    assert_eq!(after_the_join(1.0), after_the_join(0.0));
}
