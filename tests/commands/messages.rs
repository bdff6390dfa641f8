//! `muster say`: a message is heard whole, and only on its own call.

use std::io::Write;
use std::process::Stdio;

use serde_json::json;

use crate::apart::{apart, blip, system};
use crate::bad_disk::{BadDisk, Fault};
use crate::sound::{TUNE, pcm, peer, recorded_notes, save_tune, tune};
use crate::support::{Device, Process, eventually};

/// The frames of the tune: two seconds, one for the resampler, and the silence after it.
const FRAMES: u64 = 100 + 1 + 10;

/// `say -`, with its standard input still open.
fn begin_to_say(device: &Device, options: &[&str]) -> Process {
    let mut command = device.command(&[&["say", "-", "--rate", "16000"], options].concat());
    command.stdin(Stdio::piped());
    Process::spawn(command)
}

fn say_the_tune(device: &Device, options: &[&str]) -> Process {
    let mut process = begin_to_say(device, options);
    // A command that is refused does not read it.
    let _ = process.child.stdin.take().unwrap().write_all(&pcm(tune(16_000)));
    process
}

fn until_it_is(message: &mut Process, state: &str) {
    message.until("message", |event| event["state"] == state);
}

fn listener_count(device: &Device) -> usize {
    device.ask(&["status"])["calls"][0]["listeners"].as_array().map_or(0, Vec::len)
}

fn frames_heard(device: &Device) -> u64 {
    let status = device.ask(&["status"]);
    let mut speakers = status["calls"][0]["speakers"].as_array().into_iter().flatten();
    speakers.find(|it| it["name"] == "Ann").map_or(0, |it| it["frames"].as_u64().unwrap())
}

#[test]
fn messages_wait_for_a_listener_and_are_heard_whole_and_in_turn_unless_taken_back() {
    let [ann, log] = ["Ann", "Log"].map(Device::new);
    let mut anns = Process::spawn(peer(&ann, &["call"]));
    let (ticket, file) = (anns.ticket(), ann.home.with_file_name("in.wav"));
    save_tune(&file);
    let mut taken_back = say_the_tune(&ann, &[]);
    until_it_is(&mut taken_back, "waiting");
    drop(taken_back);
    let mut messages = [ann.run(&["say", file.to_str().unwrap()]), say_the_tune(&ann, &[])];
    messages.iter_mut().for_each(|message| until_it_is(message, "waiting"));
    let mut recorder = Process::spawn(peer(&log, &["join", &ticket, "--speaker", "out.wav"]));
    for message in &mut messages {
        until_it_is(message, "said");
        assert_eq!(message.exit(), 0);
    }
    recorder.hears(&["Ann"]);
    recorder.hears(&[]);
    assert_eq!(frames_heard(&log), 2 * FRAMES);
    eventually(|| (recorded_notes(&log) == TUNE.repeat(2)).then_some(()));
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_newcomer_hears_the_rest_of_a_message_that_the_microphone_has_interrupted() {
    let [ann, bob, cat] = ["Ann", "Bob", "Cat"].map(Device::new);
    let mut command = peer(&ann, &["call"]);
    command.env("ALSA_CONFIG_PATH", ann.null_sound_card());
    let mut anns = Process::spawn(command);
    let ticket = anns.ticket();
    let _bobs = bob.join(&ticket);
    ann.ask(&["call", "--add", "--call", "Other"]);
    let mut message = begin_to_say(&ann, &["--call", "Ann's call"]);
    message.child.stdin.take().unwrap().write_all(&pcm(tune(16_000)).repeat(2)).unwrap();
    until_it_is(&mut message, "playing");
    let talk = ann.run(&["talk", "Other"]);
    until_it_is(&mut message, "waiting");
    let mut cats = cat.join(&ticket);
    cats.hears(&["Bob"]);
    let before = frames_heard(&bob);
    drop(talk);
    assert_eq!(message.exit(), 0);
    let all = 100 + FRAMES;
    eventually(|| ([&bob, &cat].map(frames_heard) == [all, all - before]).then_some(()));
    assert!(before > 0);
}

#[test]
fn a_message_never_goes_to_another_call() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let (mut bobs, ticket) = bob.call(&[]);
    let mut anns = Process::spawn(peer(&ann, &["call", "--call", "Private"]));
    anns.next("view");
    let mut queued = say_the_tune(&ann, &[]);
    until_it_is(&mut queued, "waiting");
    let mut unread = begin_to_say(&ann, &[]);
    // More than a pipe holds, so the command has begun to read.
    unread.child.stdin.as_ref().unwrap().write_all(&pcm(tune(16_000)).repeat(3)).unwrap();

    ann.ask(&["join", "--add", &ticket]);
    assert!(say_the_tune(&ann, &[]).fails(3, "not_possible").contains("--call"));
    let _talk = ann.run(&["talk", "Bob's call"]);
    ann.ask(&["leave", "Private"]);
    queued.fails(3, "not_possible");
    drop(unread.child.stdin.take());
    unread.fails(3, "not_possible");
    bobs.view_of(&["Bob", "Ann"]);
    (0..2).for_each(|_| drop(bobs.next("hearing")));
    assert_eq!(bob.ask(&["status"])["calls"][0]["speakers"], json!([]));
}

#[test]
fn what_cannot_be_said_is_refused_with_the_cause() {
    let ann = Device::new("Ann");
    say_the_tune(&ann, &[]).fails(22, "no_peer");
    let mut anns = Process::spawn(peer(&ann, &["call"]));
    anns.next("view");
    let file = ann.home.with_file_name("in.wav");
    let refusal = |args: &[&str]| ann.run(&[&["say"], args].concat()).fails(3, "not_possible");
    assert!(refusal(&[file.to_str().unwrap()]).contains("No such file"));
    std::fs::write(&file, "ID3\x04 and an MP3").unwrap();
    assert!(refusal(&[file.to_str().unwrap()]).contains("not a WAV"));
    assert!(refusal(&["/dev/null", "--rate", "8000"]).contains("no sound"));
    assert!(refusal(&["/dev/zero", "--rate", "8000"]).contains("over 300 s"));
    let mut longest = begin_to_say(&ann, &[]);
    longest.child.stdin.take().unwrap().write_all(&vec![0; 300 * 32_000]).unwrap();
    let mut queue = Vec::from_iter((1..16).map(|_| say_the_tune(&ann, &[])).chain([longest]));
    queue.iter_mut().for_each(|message| until_it_is(message, "queued"));
    assert!(say_the_tune(&ann, &[]).fails(3, "not_possible").contains("16 messages"));
}

#[test]
fn a_message_is_refused_if_all_the_others_are_in_touch_and_none_can_play_it() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let mut anns = Process::spawn(peer(&ann, &["call"]));
    let mut bobs = Process::spawn(peer(&bob, &["join", &anns.ticket(), "--audio", "none"]));
    bobs.phase("live");
    assert!(say_the_tune(&ann, &[]).fails(12, "unreachable").contains("loudspeaker"));
}

#[test]
fn a_message_whose_reader_has_gone_is_still_said_whole() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let mut anns = Process::spawn(peer(&ann, &["call"]));
    let (_bobs, file) = (bob.join(&anns.ticket()), ann.home.with_file_name("in.wav"));
    save_tune(&file);
    let mut command = ann.command(&["say", file.to_str().unwrap(), "--json"]);
    command.stdout(std::io::pipe().unwrap().1);
    assert_eq!(Process::adopt(command.spawn().unwrap()).exit(), 0);
    eventually(|| (frames_heard(&bob) == FRAMES).then_some(()));
}

#[test]
fn a_message_pauses_beside_a_member_who_cannot_hear_and_goes_back_over_what_was_lost() {
    let [ann, bob, cat] = ["Ann", "Bob", "Cat"].map(Device::new);
    let mut anns = Process::spawn(peer(&ann, &["call"]));
    let ticket = anns.ticket();
    let bobs = bob.join(&ticket);
    let _cats = Process::spawn(peer(&cat, &["join", &ticket, "--audio", "none"]));
    anns.view_of(&["Ann", "Bob", "Cat"]);
    eventually(|| {
        (ann.ask(&["status"])["calls"][0]["listeners"].as_array()?.len() == 1).then_some(())
    });
    let mut message = begin_to_say(&ann, &[]);
    message.child.stdin.take().unwrap().write_all(&pcm(tune(16_000)).repeat(3)).unwrap();
    until_it_is(&mut message, "playing");
    let before = frames_heard(&bob);
    drop(bobs);
    until_it_is(&mut message, "waiting");
    let _bobs = bob.start(&["join"]);
    assert_eq!(message.exit(), 0);
    // Those that came between the count and the kill are in neither figure.
    eventually(|| (before + frames_heard(&bob) + 25 >= 200 + FRAMES).then_some(()));
}

#[test]
fn a_message_does_not_go_back_for_somebody_who_had_left_before_that_part() {
    let [ann, bob, cat] = ["Ann", "Bob", "Cat"].map(Device::new);
    let mut anns = Process::spawn(peer(&ann, &["call"]));
    let ticket = anns.ticket();
    let [mut bobs, mut cats] = [&bob, &cat].map(|it| it.join(&ticket));
    let mut message = begin_to_say(&ann, &[]);
    message.child.stdin.take().unwrap().write_all(&pcm(tune(16_000)).repeat(6)).unwrap();
    until_it_is(&mut message, "playing");
    bob.ask(&["leave"]);
    let left_at = frames_heard(&cat);
    eventually(|| (frames_heard(&cat) > left_at + 100).then_some(()));
    cat.ask(&["leave"]);
    until_it_is(&mut message, "waiting");
    assert_eq!([bobs.exit(), cats.exit()], [0, 0]);
    let _bobs = bob.join(&ticket);
    assert_eq!(message.exit(), 0);
    assert!(frames_heard(&bob) < 500 + FRAMES - (left_at + 100));
}

#[test]
fn a_message_does_not_go_back_for_a_newcomer_whose_view_is_not_saved_yet() {
    let [ann, bob, cat, dee, eve] = ["Ann", "Bob", "Cat", "Dee", "Eve"].map(Device::new);
    let mut dees = Process::spawn(peer(&dee, &["call", "--audio", "none"]));
    let ticket = dees.ticket();
    let mut eves = Process::spawn(peer(&eve, &["join", &ticket, "--audio", "none"]));
    eves.next("view");
    let disk = BadDisk::at(&ann.home.join("calls"));
    let mut anns = Process::spawn(disk.under(peer(&ann, &["join", &ticket])));
    anns.next("view");
    let _cats = cat.join(&ticket);
    let mut message = begin_to_say(&ann, &[]);
    message.child.stdin.take().unwrap().write_all(&pcm(tune(16_000)).repeat(5)).unwrap();
    eventually(|| (frames_heard(&cat) > 100).then_some(()));
    let before = frames_heard(&cat);
    cat.ask(&["leave"]);
    until_it_is(&mut message, "waiting");
    anns.view_of(&["Dee", "Eve", "Ann"]);
    disk.begin(Fault::SlowToAppend);
    let _bobs = bob.join(&ticket);
    assert_eq!(message.exit(), 0);
    assert!(before + frames_heard(&bob) <= 400 + FRAMES);
}

#[test]
fn a_listener_who_restarts_at_once_in_a_message_is_named() {
    // With half of them gone, the call goes on in a successor.
    for (count, restarts) in [(2, 1), (1, 1), (3, 2)] {
        let [ann, others @ ..] = ["Ann", "Bob", "Cat", "Dee"].map(Device::new);
        let mut anns = Process::spawn(peer(&ann, &["call"]));
        let ticket = anns.ticket();
        let mut listeners = Vec::from_iter(others[..count].iter().map(|it| it.join(&ticket)));
        let mut message = begin_to_say(&ann, &[]);
        eventually(|| (listener_count(&ann) == count).then_some(()));
        message.child.stdin.take().unwrap().write_all(&pcm(tune(16_000)).repeat(2)).unwrap();
        eventually(|| (frames_heard(&others[0]) > 25).then_some(()));
        listeners.drain(..restarts);
        std::thread::sleep(std::time::Duration::from_millis(400));
        listeners.extend(others[..restarts].iter().map(|it| it.start(&["join"])));
        assert_eq!(anns.next("not_heard")["missed_by"][0]["name"], "Bob");
    }
}

#[test]
fn a_message_fails_if_its_only_listener_turns_out_to_have_gone_before_its_end() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let mut anns = Process::spawn(peer(&ann, &["call"]));
    let bobs = bob.join(&anns.ticket());
    let mut message = begin_to_say(&ann, &[]);
    eventually(|| (listener_count(&ann) == 1).then_some(()));
    drop(bobs);
    message.child.stdin.take().unwrap().write_all(&pcm(tune(16_000))[..6_400]).unwrap();
    message.fails(12, "unreachable");
}

#[test]
fn a_listener_may_hang_up_as_soon_as_it_has_heard_a_message() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let mut anns = Process::spawn(peer(&ann, &["call"]));
    let _bobs = bob.join(&anns.ticket());
    let mut message = say_the_tune(&ann, &[]);
    eventually(|| (frames_heard(&bob) == FRAMES).then_some(()));
    bob.ask(&["leave"]);
    assert_eq!(message.exit(), 0);
}

/// Ann says `times` the tune to Bob alone, whose link is out for 0.8 s of the first.
fn a_short_loss(times: usize) -> (Process, [Device; 2], [Process; 2]) {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let mut anns = Process::spawn(peer(&ann, &["call"]));
    let bobs = bob.join(&anns.ticket());
    let mut message = begin_to_say(&ann, &[]);
    message.child.stdin.take().unwrap().write_all(&pcm(tune(16_000)).repeat(times)).unwrap();
    eventually(|| (frames_heard(&bob) > 10).then_some(()));
    blip();
    (message, [ann, bob], [anns, bobs])
}

/// After that, `more` happens.
fn a_short_loss_fails_the_message(
    times: usize,
    more: impl FnOnce(&Device, &Device, Process) -> Process,
) {
    let (mut message, [ann, bob], [_anns, bobs]) = a_short_loss(times);
    let _kept = more(&ann, &bob, bobs);
    message.fails(12, "unreachable");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs namespaces")]
fn a_short_loss_is_found_though_another_message_follows() {
    apart(|| {
        let mut next = None;
        a_short_loss_fails_the_message(2, |ann, _, bobs| {
            let next = next.insert(begin_to_say(ann, &[]));
            next.child.stdin.take().unwrap().write_all(&pcm(tune(16_000)).repeat(3)).unwrap();
            bobs
        });
    });
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs namespaces")]
fn a_short_loss_is_found_though_the_listener_restarts_later() {
    apart(|| {
        a_short_loss_fails_the_message(6, |ann, bob, bobs| {
            let before = frames_heard(bob);
            eventually(|| (frames_heard(bob) > before + 200).then_some(()));
            drop(bobs);
            eventually(|| (listener_count(ann) == 0).then_some(()));
            bob.start(&["join"])
        });
    });
}

#[test]
fn a_message_fails_if_words_went_to_nobody_before_a_newcomer_heard_the_rest() {
    let [ann, bob, cat, dee] = ["Ann", "Bob", "Cat", "Dee"].map(Device::new);
    let mut anns = Process::spawn(peer(&ann, &["call"]));
    let ticket = anns.ticket();
    let bobs = bob.join(&ticket);
    let _cats = Process::spawn(peer(&cat, &["join", &ticket, "--audio", "none"]));
    anns.view_of(&["Ann", "Bob", "Cat"]);
    eventually(|| (listener_count(&ann) == 1).then_some(()));
    let mut message = begin_to_say(&ann, &[]);
    message.child.stdin.take().unwrap().write_all(&pcm(tune(16_000)).repeat(3)).unwrap();
    until_it_is(&mut message, "playing");
    drop(bobs);
    until_it_is(&mut message, "waiting");
    let _dees = dee.join(&ticket);
    message.fails(12, "unreachable");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs namespaces")]
fn a_short_loss_is_found_though_the_listener_restarts_before_it_is_asked() {
    apart(|| {
        // Load can delay the restart until the listener has been asked.
        for _ in 0..4 {
            let (mut message, [ann, bob], [_anns, bobs]) = a_short_loss(3);
            std::thread::sleep(std::time::Duration::from_millis(1_100));
            drop(bobs);
            eventually(|| (listener_count(&ann) == 0).then_some(()));
            let _bobs = bob.start(&["join"]);
            match message.exit() {
                // It has gone back to its start, for want of a receipt.
                0 => assert_eq!(frames_heard(&bob), 200 + FRAMES),
                status => assert_eq!(status, 12),
            }
            system("nft delete table ip cut");
        }
    });
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs namespaces")]
fn a_short_loss_is_found_though_a_newcomer_hears_the_rest() {
    apart(|| {
        let (cat, mut cats) = (Device::new("Cat"), None);
        a_short_loss_fails_the_message(6, |ann, bob, bobs| {
            let before = frames_heard(bob);
            eventually(|| (frames_heard(bob) > before + 100).then_some(()));
            cats = Some(cat.join(&ann.invite(&[])));
            bobs
        });
    });
}
