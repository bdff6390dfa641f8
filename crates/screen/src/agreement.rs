//! No two things that are said of hearing disagree.

use std::collections::BTreeMap;
use std::time::Duration;

use muster_node::{DeviceId, Kind, Site, Time};
use muster_session::hearing::*;
use muster_session::report::Somebody;
use muster_session::report::{CallState, ViewReport};
use muster_voice::{Microphone, Tone};

use crate::button::Button;
use crate::scene::Mood;

const WHYS: [Option<Why>; 8] = [
    None,
    Some(Why::OutOfTouch),
    Some(Why::OutOfRange),
    Some(Why::NoKey),
    Some(Why::NotListening),
    Some(Why::Losing),
    Some(Why::ShutOut),
    Some(Why::NotLetIn),
];

fn at(ms: u64) -> Time {
    Time::default() + Duration::from_millis(ms)
}

fn somebody(name: impl ToString) -> Somebody {
    Somebody { name: name.to_string(), device: name.to_string(), subject: name.to_string() }
}

fn lost(name: &str, site: Option<&str>) -> Lost {
    Lost { who: somebody(name), listed: false, seconds: Some(5), site: site.map(Into::into) }
}

fn hearing(standing: Standing, voice: Voice, whys: &[Option<Why>]) -> Hearing {
    let other = |(at, why): (usize, &_)| Other { who: somebody(at), listed: true, why_not: *why };
    let others = whys.iter().enumerate().map(other).collect();
    Hearing { standing, voice, others, ..Hearing::default() }
}

/// Every list of up to three of these.
fn lists<T: Copy>(of: &[T]) -> Vec<Vec<T>> {
    let longer = |lists: &Vec<Vec<T>>| {
        Some(
            lists.iter().flat_map(|list| of.iter().map(|it| [list, &[*it][..]].concat())).collect(),
        )
    };
    std::iter::successors(Some(vec![Vec::new()]), longer).take(4).flatten().collect()
}

/// Every call of up to four members, with and without a listener from outside, and somebody or a carrier lost.
fn all() -> Vec<Hearing> {
    use {Standing::*, Voice::*};
    let mut all = Vec::new();
    for standing in [Joining, Returning, Seated, NoMajority, VotedOut, Leaving] {
        for voice in [Quiet, Starting, Sent, Stopped, Held, NoMicrophone, NoSound] {
            for whys in lists(&WHYS).iter().filter(|it| standing != Returning || it.is_empty()) {
                for extras in 0..5 {
                    let mut it = hearing(standing, voice, whys);
                    let outsider = Other { who: somebody("out"), listed: false, why_not: None };
                    it.others.extend((extras & 1 > 0).then_some(outsider));
                    it.lost.extend((extras & 2 > 0).then(|| lost("gone", None)));
                    it.lacks_carrier = extras == 4;
                    all.push(it);
                }
            }
        }
    }
    all
}

fn call(hearing: Hearing) -> CallState {
    let listed = hearing.others.iter().filter(|it| it.listed).map(|it| it.who.name.clone());
    let members = Vec::from_iter(listed.chain(["me".into()]));
    let (devices, kinds) = (members.clone(), vec![Kind::Person; members.len()]);
    let number = u32::from(hearing.standing != Standing::Returning);
    let view = ViewReport { number, members, devices, kinds, ..ViewReport::default() };
    CallState { view, hearing, writable: true, ..CallState::default() }
}

/// The banner, the tile, `status` and the button, and the colours of the first and the last.
fn said(call: &CallState, microphone: Microphone) -> (String, [Mood; 2]) {
    let banner = call.hearing.banner("");
    let button = match call.hearing.voice {
        Voice::NoSound => Button::without_sound(),
        Voice::NoMicrophone => Button::without_microphone(microphone, false),
        _ => Button::new(microphone, &[Some(call)], false, false),
    };
    let (tile, status, button) = (
        format!("{:?}", call.hearing.tile(None)),
        muster_session::wording::state(call),
        button.banner,
    );
    let all = [banner.headline, banner.detail, tile, status, button.headline, button.detail];
    (all.join(" | "), [banner.mood, button.mood])
}

/// The two numbers of each "`label`2 of 4".
fn counts(text: &str, label: &str) -> Vec<(usize, usize)> {
    let number = |text: &str| text[..1].parse().ok();
    let pair = |text: &str| Some((number(text)?, number(text.get(1..)?.strip_prefix(" of ")?)?));
    text.split(label).skip(1).filter_map(pair).collect()
}

#[test]
fn no_two_sentences_disagree_and_each_is_true() {
    const YES: [&str; 4] = ["On the air", "You can talk", "can hear you, from outside", "Heard by"];
    const NO: [&str; 9] = [
        "Nobody can hear you",
        "Nobody hears you",
        "None hears you",
        "Not heard",
        "Heard by 0",
        "Off the air",
        "Listening only",
        "No voice",
        "Network full",
    ];
    let all = all();
    assert!(all.len() > 50_000);
    for call in all.into_iter().map(call) {
        let Hearing { standing, voice, others, lost, .. } = &call.hearing;
        let listeners = others.iter().filter(|it| it.why_not.is_none()).count();
        let is_heard =
            listeners > 0 && [Voice::Quiet, Voice::Starting, Voice::Sent].contains(voice);
        for microphone in [Microphone::Muted, Microphone::Pressed(at(0)), Microphone::Open] {
            let (text, moods) = said(&call, microphone);
            let says_yes = YES.iter().any(|it| text.replace("Heard by 0", "").contains(it));
            let says_no = NO.iter().any(|it| text.contains(it));
            assert!(!(says_yes || moods.contains(&Mood::Good)) || is_heard, "{text}");
            assert!(!says_no || !is_heard, "{text}");
            let has_seat = matches!(standing, Standing::Seated | Standing::NoMajority);
            assert!(says_yes || says_no || !has_seat, "{text}");
            for (by, of) in counts(&text, "Heard by ") {
                assert_eq!(
                    (by, of),
                    (if is_heard { listeners } else { 0 }, others.len()),
                    "{text}"
                );
            }
            for (together, seats) in counts(&text, "Cut off: ") {
                assert!(2 * together <= seats && *standing == Standing::NoMajority, "{text}");
            }
            assert_eq!(
                text.contains("Nobody can join"),
                *standing == Standing::NoMajority,
                "{text}"
            );
            let is_whole = lost.is_empty() && !call.hearing.lacks_carrier;
            assert!(moods[0] != Mood::Good || is_whole && *standing == Standing::Seated, "{text}");
            assert!(lost.is_empty() || *standing != Standing::Seated || text.contains("1 lost"));
            for Other { who, why_not, .. } in others.iter().filter(|it| it.listed) {
                let line = text.lines().find(|it| it.starts_with(&format!("  {} ", who.name)));
                let is_marked = |why: Why| line.unwrap().contains(why.words());
                assert!(WHYS.iter().flatten().all(|it| is_marked(*it) == (*why_not == Some(*it))));
            }
        }
    }
}

#[test]
fn a_press_that_was_missed_in_part_is_not_one_that_nobody_heard() {
    for got in lists(&[Got::Nothing, Got::Unknown, Got::Part, Got::All]) {
        let count = |kind| got.iter().filter(|it| **it == kind).count();
        let seated = hearing(Standing::Seated, Voice::Quiet, &vec![None; got.len()]);
        let call = call(Hearing { press: Some(Press::Settled(got.clone())), ..seated });
        let (text, _) = said(&call, Microphone::Muted);
        let tile = call.hearing.reach(false).unwrap().1;
        assert_eq!(text.contains("Nobody heard"), count(Got::Nothing) == got.len(), "{text}");
        assert_eq!(tile == "Heard by nobody", count(Got::Nothing) == got.len(), "{tile}");
        assert_eq!(text.contains("part "), count(Got::Part) > 0, "{text}");
        let whole = Vec::from_iter((count(Got::All) > 0).then_some((count(Got::All), got.len())));
        assert_eq!([counts(&text, "Last heard by "), counts(&tile, "Heard by ")], [&whole[..]; 2]);
    }
}

#[test]
fn a_press_on_several_channels_is_good_only_if_each_hears_it() {
    let one = |(voice, why): (Voice, Option<Why>)| call(hearing(Standing::Seated, voice, &[why]));
    let kinds = [(Voice::Sent, None), (Voice::Held, None), (Voice::Sent, Some(Why::NotListening))];
    for list in lists(&kinds).into_iter().filter(|it| it.len() > 1) {
        let calls = Vec::from_iter(list.iter().copied().map(one));
        let group = Vec::from_iter(calls.iter().map(Some));
        let button = Button::new(Microphone::Open, &group, false, true).banner;
        let tiles = Vec::from_iter(calls.iter().map(|it| it.hearing.reach(true).unwrap().0));
        let is_good = list.iter().all(|it| *it == kinds[0]);
        assert_eq!([button.mood == Mood::Good, !tiles.contains(&Mood::Bad)], [is_good; 2]);
    }
}

#[test]
fn status_calls_no_member_cut_off_who_still_has_its_majority() {
    for (standing, is_said) in [(Standing::Seated, false), (Standing::NoMajority, true)] {
        let refusal = Some(muster_node::Refusal::CutOff.into());
        let call = CallState { refusal, ..call(hearing(standing, Voice::Quiet, &[None; 2])) };
        assert_eq!(muster_session::wording::state(&call).contains("cut off"), is_said);
    }
}

#[test]
fn a_held_speakers_button_says_so_whoever_listens() {
    let held = call(hearing(Standing::Seated, Voice::Held, &[None; 3]));
    let button = |microphone, urgent| {
        let banner = Button::new(microphone, &[Some(&held)], urgent, false).banner;
        (banner.mood, format!("{}. {}", banner.headline, banner.detail))
    };
    assert_eq!(
        button(Microphone::Open, false),
        (Mood::Bad, "Busy. Not heard. Wait for room".into())
    );
    assert!(button(Microphone::Open, true).1.ends_with("Earlier urgent presses go first"));
    assert!(button(Microphone::Muted, false).1.starts_with("Hold to talk"));
}

#[test]
fn the_alarm_sounds_once_and_just_when_a_press_has_gone_unheard_for_a_second() {
    let input = Input { is_pressed: true, is_sending: true, ..Input::default() };
    for hearing in all().iter().filter(|it| it.voice == Voice::Sent) {
        let mut watch = Watch::default();
        let tones = [0, 900, 1_000, 5_000].map(|ms| watch.tone(at(ms), hearing, input));
        let alarm = (hearing.listeners() == 0).then_some(Tone::Unheard);
        assert_eq!(tones[1..], [None, alarm, None]);
        assert!(tones[0].is_none() || alarm.is_none());
    }
}

#[test]
fn a_held_speaker_is_told_to_go_ahead_once_somebody_hears_it() {
    let look = |voice, why| hearing(Standing::Seated, voice, &[why]);
    let (unheard, heard) = (look(Voice::Sent, Some(Why::Losing)), look(Voice::Sent, None));
    for (keeps_pressing, go_ahead) in [(true, Some(Tone::OnAir)), (false, None)] {
        let mut watch = Watch::default();
        let mut tone = |ms, hearing: &Hearing, is_pressed| {
            watch.tone(at(ms), hearing, Input { is_pressed, ..Input::default() })
        };
        assert_eq!(tone(0, &look(Voice::Held, None), true), Some(Tone::Busy));
        assert_eq!(tone(100, &unheard, keeps_pressing), None);
        assert_eq!([200, 300].map(|ms| tone(ms, &heard, true)), [go_ahead, None]);
    }
}

#[test]
fn a_microphone_that_is_slow_to_start_is_told_of() {
    let input = Input { is_pressed: true, ..Input::default() };
    // It starts at once, is held up and then comes in a burst, or starts late.
    for (first, gap, is_lost) in [(100, 20, false), (600, 0, false), (600, 20, true)] {
        let mut watch = Watch::default();
        watch.handle_press(at(0));
        assert_eq!(
            [500, 1_000].map(|it| watch.voice(at(it), input)),
            [Voice::Starting, Voice::Stopped]
        );
        let alarms = (0..30).filter(|frame| watch.handle_frame(at(first + gap * frame)));
        assert_eq!(alarms.count(), usize::from(is_lost));
    }
}

#[test]
fn somebody_stays_lost_until_they_return_or_hang_up_or_are_cleared() {
    use Whereabouts::*;
    let mut missing = Missing::default();
    let mut look = |ms, all: &[Whereabouts], clear: Option<u8>| {
        let all = all.iter().zip(0..).map(|(it, at)| (DeviceId([at; 32]), *it));
        missing.follow(at(ms), &BTreeMap::from_iter(all));
        missing.clear(at(ms), |it| Some(it.0[0]) == clear);
        Vec::from_iter(missing.lost(at(ms), |_| false).iter().map(|it| it.who.0[0]))
    };
    let here = Present(Some(Site([1, 2])));
    assert!(look(0, &[here; 4], None).is_empty());
    // A move has left the last behind. Nobody is cleared before they are shown.
    assert!(look(1_000, &[Silent; 3], Some(2)).is_empty());
    assert_eq!(look(4_000, &[Silent; 3], None), [0, 1, 2, 3]);
    assert_eq!(look(86_400_000, &[here, Gone, Silent], Some(2)), [3]);
    assert_eq!(look(86_500_000, &[here, Gone, Silent], None), [3]);
    assert_eq!(look(86_600_000, &[here, Gone, here], None), [3]);
    look(86_700_000, &[here, Gone, Silent], None);
    assert_eq!(look(86_800_000, &[here, Gone, Silent], None), [2, 3]);
}

#[test]
fn a_site_is_one_loss_on_however_many_channels() {
    let med = [lost("Ann", Some("s")), lost("Bob", None), lost("Di", Some("t"))];
    let log = [lost("Bob", Some("s")), lost("Cy", None)];
    let calls = [("MED", med.to_vec()), ("LOG", log.to_vec())].map(|(name, lost)| {
        let mut call = call(Hearing { lost, ..Hearing::default() });
        call.view.call_name = name.into();
        call
    });
    let lines = muster_session::wording::all_lost(calls.iter(), &[]).into_iter();
    let lines = Vec::from_iter(lines.map(|it| it.headline + ": " + &it.detail));
    assert_eq!(
        lines,
        ["A site is lost on LOG, MED, just now: Ann, Bob.", "Lost on LOG, MED, just now: Cy, Di."]
    );
}
