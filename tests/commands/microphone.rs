//! The microphone does what the screens say, and an urgent press is never missed.

use std::process::Stdio;

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::page::{Page, scene};
use crate::sound::drone;
use crate::support::{Device, Process, call_of, enrolled, eventually};

/// `up`, with a microphone.
fn up(device: &Device, address: &str) -> Process {
    let mut up = device.command(&["up", "--listen", "127.0.0.1:0", "--via", address]);
    up.env("ALSA_CONFIG_PATH", device.null_sound_card());
    let mut process = Process::spawn(up);
    process.next("started");
    process
}

fn shown(page: &Page, test: impl Fn(&Value) -> bool) -> Value {
    eventually(|| Some(scene(&mut page.watch(), |_| true)).filter(&test))
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_microphone_cannot_be_left_open_on_a_channel_that_has_no_call() {
    let [ann, bob] = enrolled([("Ann", "A1", "LOG"), ("Bob", "B1", "LOG")]);
    let (mut bobs, address) = bob.up(&[]);
    bob.ask(&["leave", "LOG"]);
    let mut anns = up(&ann, &address);
    let _waiting = ann.run(&["join", "LOG"]);
    let page = Page::of(&ann);
    shown(&page, |scene| scene["button"]["detail"].as_str().unwrap().contains("no call yet"));
    let mut socket = page.watch();
    // The second is refused, which shows that the first has been dealt with.
    for act in [json!("open"), json!({"ticket": "none"})] {
        socket.send(act.to_string().into()).unwrap();
    }
    while !socket.read().unwrap().to_text().unwrap().contains("ticket") {}
    let _joining = bob.run(&["join", "LOG"]);
    bobs.view_of(&["Ann", "Bob"]);
    anns.view_of(&["Ann", "Bob"]);
    let scene = shown(&page, |scene| scene["calls"] != json!([]));
    assert_eq!(scene["button"]["state"], "muted");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn answering_a_ring_closes_a_microphone_that_is_open_on_another_call() {
    let [ann, bob] = enrolled([("Ann", "A1", ""), ("Bob", "B1", "")]);
    let (bobs, address) = bob.up(&[]);
    let mut anns = up(&ann, &address);
    let page = Page::of(&ann);
    let mut socket = page.watch();
    let mut act = |act: Value, state: &str| {
        socket.send(act.to_string().into()).unwrap();
        shown(&page, |scene| scene["button"]["state"] == state)
    };
    act(json!("start"), "muted");
    act(json!("open"), "open");
    let _ringing = bob.run(&["ring", "A1"]);
    anns.until("ring", |ring| ring["state"] == "ringing");
    bobs.signal(Signal::SIGSTOP);
    act(json!({"dial": {"answer": null}}), "muted");
}

#[test]
fn an_urgent_press_stays_on_the_screens_after_its_speaker_has_gone() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let [ann, mut bob] = call_of(&devices);
    let _press = devices[0].run(&["talk", "--urgent"]);
    bob.next("urgent");
    ann.signal(Signal::SIGINT);
    bob.view_of(&["Bob"]);
    assert_eq!(scene(&mut Page::of(&devices[1]).watch(), |_| true)["alarm"], "URGENT: Ann");
    assert!(devices[1].words(&["status"]).contains("URGENT press by Ann"));
}

#[test]
fn an_urgent_press_with_no_sound_still_sounds_the_siren() {
    let [ann, radio] = ["Ann", "Radio"].map(Device::new);
    let (mut anns, ticket) = ann.call(&[]);
    let mut gateway = silent_gateway(&radio, &[&ticket]);
    gateway.view_of(&["Ann", "Radio"]);
    let _press = radio.run(&["talk", "--urgent"]);
    assert_eq!(anns.next("urgent")["name"], "Radio");
    assert_eq!(gateway.next("urgent")["name"], "Radio");
}

#[test]
fn a_restarted_gateway_s_urgent_press_is_not_taken_for_its_last() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let [mut ann, _bob] = call_of(&devices);
    let (radio, ticket) = (Device::new("Radio"), devices[0].invite(&[]));
    // It has sent nothing else, so each press begins at frame 0.
    for join in [&["join", &ticket][..], &["join"]] {
        let mut command = radio.command(join);
        command.args(["--mic", "-", "--name", "Radio", "--listen", "127.0.0.1:0"]);
        command.env("ALSA_CONFIG_PATH", "/dev/null").stdin(Stdio::piped());
        let mut gateway = Process::spawn(command);
        gateway.hears(&["Ann", "Bob"]);
        let _press = radio.run(&["talk", "--urgent"]);
        assert_eq!(ann.next("urgent")["name"], "Radio");
        (0..2).for_each(|_| ann.hears(&["Bob", "Radio"]));
    }
}

/// A gateway whose source is in a pause.
fn silent_gateway(device: &Device, args: &[&str]) -> Process {
    let mut command =
        device.command(&[&["join"], args, &["--mic", "-", "--name", "Radio"]].concat());
    command.args(["--listen", "127.0.0.1:0"]).env("ALSA_CONFIG_PATH", "/dev/null");
    command.stdin(Stdio::piped());
    Process::spawn(command)
}

#[test]
fn quick_urgent_presses_with_no_sound_send_no_more_than_one_does() {
    let [ann, radio] = ["Ann", "Radio"].map(Device::new);
    let (mut anns, ticket) = ann.call(&[]);
    let mut gateway = silent_gateway(&radio, &[&ticket]);
    gateway.view_of(&["Ann", "Radio"]);
    let began = std::time::Instant::now();
    for _ in 0..4 {
        let _press = radio.run(&["talk", "--urgent"]);
        anns.next("urgent");
    }
    anns.next("hearing");
    anns.next("hearing");
    let frames = ann.ask(&["status"])["calls"][0]["speakers"][0]["frames"].as_u64().unwrap();
    assert!(u128::from(frames) <= began.elapsed().as_millis() / 20 + 1, "{frames}");
}

#[test]
fn an_urgent_press_with_no_sound_follows_a_regroup() {
    let devices = ["Ann", "Radio", "Cat", "Dan"].map(Device::new);
    let [mut anns, radios, cats, dans] = call_of(&devices);
    drop((radios, cats, dans));
    anns.phase("cut_off");
    devices[0].ask(&["regroup"]);
    let mut gateway = silent_gateway(&devices[1], &[]);
    gateway.next("regroup_offered");
    let _press = devices[1].run(&["talk", "--urgent"]);
    assert_eq!(anns.next("urgent")["name"], "Radio");
}

#[test]
fn an_urgent_press_with_no_sound_reaches_somebody_who_comes_later() {
    let [ann, radio, bob] = ["Ann", "Radio", "Bob"].map(Device::new);
    let (mut anns, ticket) = ann.call(&[]);
    let mut gateway = silent_gateway(&radio, &[&ticket]);
    gateway.view_of(&["Ann", "Radio"]);
    let _press = radio.run(&["talk", "--urgent"]);
    anns.next("urgent");
    (0..4).for_each(|_| drop(anns.next("hearing")));
    let mut bobs = bob.start(&["join", &ticket]);
    assert_eq!(bobs.next("urgent")["name"], "Radio");
}

#[test]
fn a_missing_microphone_that_is_open_shows_as_open_and_talk_says_that_it_is_missing() {
    let ann = Device::new("Ann");
    let mut call = ann.command(&["call", "--name", "Ann", "--listen", "127.0.0.1:0"]);
    call.env("ALSA_CONFIG_PATH", "/dev/null");
    let mut anns = Process::spawn(call);
    anns.next("view");
    let page = Page::of(&ann);
    shown(&page, |scene| scene["button"]["state"] == "missing");
    let mut talk = ann.run(&["talk"]);
    assert_eq!(talk.next("sound")["part"], "microphone");
    let open = shown(&page, |scene| scene["button"]["state"] == "open");
    assert_eq!(open["button"]["headline"], "No microphone");
}

#[test]
fn a_gateway_that_goes_back_into_two_calls_sends_to_neither_until_one_is_chosen() {
    let [ann, bob, radio] = ["Ann", "Bob", "Radio"].map(Device::new);
    let [(anns, first), (bobs, second)] = [&ann, &bob].map(|device| device.call(&[]));
    let mut crashing = radio.join(&first);
    assert_eq!(radio.run(&["join", "--add", &second]).exit(), 0);
    crashing.view_of(&["Bob", "Radio"]);
    drop(crashing);
    let mut gateway = silent_gateway(&radio, &[]);
    drone(&mut gateway);
    assert_eq!(gateway.next("microphone")["open"], false);
    ["Ann", "Bob"].iter().for_each(|name| gateway.hears(&[name]));
    let mut calls = [anns, bobs];
    let speakers = |device: &Device| device.ask(&["status"])["calls"][0]["speakers"].clone();
    let before = speakers(&ann)[0]["frames"].clone();
    let _talk = radio.run(&["talk", "--call", "Bob's call"]);
    let heard = |device| speakers(device)[0]["frames"].as_u64().unwrap_or(0);
    let from = heard(&bob);
    eventually(|| (heard(&bob) > from + 100).then_some(()));
    calls[0].next("hearing");
    assert_eq!(speakers(&ann)[0]["frames"], before);
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn talk_on_a_saved_call_that_was_not_asked_for_reaches_that_call_alone() {
    let [ann, bob, cat] = ["Ann", "Bob", "Cat"].map(Device::new);
    let (mut bobs, ticket) = bob.call(&[]);
    drop(ann.call(&["--call", "Private"]));
    let mut join = ann.command(&["join", &ticket, "--listen", "127.0.0.1:0"]);
    join.env("ALSA_CONFIG_PATH", ann.null_sound_card());
    let mut anns = Process::spawn(join);
    anns.view_of(&["Bob", "Ann"]);
    // It has that name once its view is saved.
    eventually(|| (ann.run(&["status", "Private"]).exit() == 0).then_some(()));

    let mut talk = ann.run(&["talk", "Private"]);
    assert_eq!(talk.next("microphone")["open"], true);
    let mut cats = cat.join(&ann.invite(&["Private"]));
    cats.hears(&["Ann"]);
    bobs.next("hearing");
    let speakers = bob.ask(&["status"])["calls"][0]["speakers"].clone();
    assert!(speakers.as_array().unwrap().iter().all(|it| it["frames"] == 0), "{speakers}");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_cancel_that_crosses_the_answer_closes_the_microphone() {
    let [ann, bob] = enrolled([("Ann", "A1", ""), ("Bob", "B1", "")]);
    let (mut bobs, address) = bob.up(&[]);
    let _anns = up(&ann, &address);
    let page = Page::of(&ann);
    let mut socket = page.watch();
    let mut dial = |dial: Value| socket.send(json!({"dial": dial}).to_string().into()).unwrap();
    dial(json!({"ring": "B1"}));
    bobs.until("ring", |ring| ring["state"] == "ringing");
    let ring = shown(&page, |scene| !scene["ring"].is_null())["ring"]["id"].clone();
    bob.ask(&["answer"]);
    shown(&page, |scene| scene["button"]["state"] == "open");
    dial(json!({"decline": ring}));
    shown(&page, |scene| scene["button"]["state"] == "muted");
}
