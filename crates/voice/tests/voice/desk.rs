//! Several channels at one desk: each heard in its own way, and one press on several.

use muster_base::{BranchId, DeviceId};
use muster_voice::{Ears, Mix, RATE, Route, Talk};

use crate::signal::*;

const BOB: DeviceId = DeviceId([2; 32]);
const LEFT: Route = Route { gains: [0.5, 0.0], is_chosen: false };
const RIGHT: Route = Route { gains: [0.0, 1.0], is_chosen: false };
const MUTED: Route = Route { gains: [0.0; 2], is_chosen: false };

/// The level in the second second, as a share of the talk's own: mono, left and right. Each of
/// `heard` says the same, on that route, and may be urgent.
fn levels(heard: &[(DeviceId, Route, bool)]) -> [f32; 3] {
    let quiet = Vec::from_iter(vowel(2).iter().map(|sample| sample / 2.0));
    let play = |heard: &[(DeviceId, Route, bool)]| {
        let mut ears = Ears::default();
        let mixes = Vec::from_iter(encode(&quiet).into_iter().flat_map(|frame| {
            for (speaker, route, is_urgent) in heard {
                is_urgent.then(|| ears.handle_urgent(*speaker));
                ears.handle_routed(*speaker, frame.clone(), *route);
            }
            [ears.play_mix(), ears.play_mix()]
        }));
        let part = |pick: fn(&Mix) -> [f32; 160]| {
            level(&Vec::from_iter(mixes.iter().flat_map(pick).skip(RATE as usize)))
        };
        [part(|it| it.mono), part(|it| it.stereo[0]), part(|it| it.stereo[1])]
    };
    let whole = play(&[(ANN, Route::default(), false)])[0];
    play(heard).map(|level| (level / whole * 100.0).round() / 100.0)
}

#[test]
fn a_channel_has_its_volume_and_its_ear_and_one_loudspeaker_loses_nothing() {
    assert_eq!(levels(&[(ANN, LEFT, false)]), [0.5, 0.5, 0.0]);
    assert_eq!(levels(&[(ANN, MUTED, false)]), [0.0; 3]);
    assert_eq!(levels(&[(ANN, LEFT, false), (BOB, RIGHT, false)]), [1.5, 0.5, 1.0]);
}

#[test]
fn the_chosen_channel_lowers_the_others_and_an_urgent_press_comes_through_everything() {
    let chosen = Route { is_chosen: true, ..LEFT };
    assert_eq!(levels(&[(ANN, chosen, false), (BOB, RIGHT, false)])[1..], [0.5, 0.25]);
    assert_eq!(levels(&[(BOB, MUTED, true)]), [1.0; 3]);
    assert_eq!(levels(&[(ANN, chosen, false), (BOB, MUTED, true)])[1..], [1.06, 1.0]);
}

#[test]
fn whoever_talks_on_several_of_our_channels_is_heard_once_by_the_loudest() {
    assert_eq!(
        levels(&[(ANN, LEFT, false), (ANN, MUTED, false), (ANN, RIGHT, false)]),
        [1.0, 0.5, 1.0]
    );
}

#[test]
fn a_press_reaches_the_added_calls_until_another_is_chosen() {
    let (mut talk, [rung, regrouped]) = (Talk::default(), [3, 4].map(|it| BranchId([it; 16])));
    talk.set_calls(&[OPS, MEDICS, rung]);
    talk.press(at(0));
    talk.set_also(MEDICS, true);
    assert!(!talk.reaches(OPS) && !talk.reaches(MEDICS), "no sentence gains listeners halfway");
    talk.release();
    talk.press(at(10));
    talk.follow(MEDICS, regrouped);
    assert_eq!([OPS, regrouped, rung].map(|it| talk.reaches(it)), [true, true, false]);
    talk.select(rung);
    talk.open(at(20));
    assert_eq!([OPS, regrouped, rung].map(|it| talk.reaches(it)), [false, false, true]);
    talk.set_also(OPS, true);
    talk.set_calls(&[OPS, regrouped]);
    assert_eq!(talk.also(), []);
}
