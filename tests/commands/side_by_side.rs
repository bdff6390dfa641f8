//! What is done to one call, or one card, leaves the others as they were.

use std::fs;
use std::process::Stdio;

use muster_node::{Authority, Home, Person};
use nix::sys::signal::Signal;

use crate::page::{Page, scene};
use crate::sound::drone;
use crate::support::{Device, Process, authority, call_of, enrolled, eventually};

fn person(name: &str, callsign: &str) -> Person {
    let channels = vec!["MED".parse().unwrap()];
    Person { name: name.parse().unwrap(), callsign: callsign.parse().unwrap(), channels }
}

/// `up`, with sound from a pipe that never ends.
fn gateway(radio: &Device, options: &[&str]) -> Process {
    let mut up = radio.command(&["up", "--name", "Radio", "--listen", "127.0.0.1:0", "--mic", "-"]);
    up.args(options).env("ALSA_CONFIG_PATH", "/dev/null").stdin(Stdio::piped());
    let mut gateway = Process::spawn(up);
    drone(&mut gateway);
    gateway.next("started");
    gateway
}

#[test]
fn another_organisation_s_channel_of_the_same_name_is_not_the_card_s() {
    let (ann, other) = (Device::enrolled("Ann", "A1", "MED"), Device::new("Oz"));
    let theirs = Authority::new("Others".parse().unwrap(), &[2; 32]);
    Home::enrol(&other.home, &theirs.card(&person("Oz", "O1"), 0)).unwrap();
    let mut others = other.start(&["join", "MED", "--open"]);
    let foreign = others.next("view")["call"].as_str().unwrap().to_owned();
    let _anns = ann.up(&[]);
    ann.ask(&["join", "--add", &other.invite(&[])]);
    assert_eq!(ann.ask(&["status"])["channels"][0]["place"], "waiting");
    ann.ask(&["leave", &foreign]);
    assert_eq!(muster_node::read_setting(&ann.home, "left-channels").unwrap().unwrap(), "");
}

#[test]
fn a_replacement_card_is_on_the_channel_where_the_old_one_gave_way_to_a_twin() {
    let [ann, bob, cat, copy] = enrolled([
        ("Ann", "A1", "MED"),
        ("Bob", "B1", "MED"),
        ("Cat", "C1", "MED"),
        ("Cat", "C1", "MED"),
    ]);
    let (mut anns, via) = ann.up(&[]);
    let (_bobs, (mut cats, _)) = (bob.up(&["--via", &via]), cat.up(&["--via", &via]));
    anns.until("view", |view| view["members"].as_array().unwrap().len() == 3);
    cats.next("view");
    let _copys = copy.up(&["--via", &via]);
    cats.next("ended");
    cats.signal(Signal::SIGINT);
    cats.exit();
    let place = || {
        let _cats = cat.up(&[]);
        cat.ask(&["status"])["channels"][0]["place"].clone()
    };
    assert_eq!(place(), "out");
    let card = cat.home.with_file_name("replacement.card");
    fs::write(&card, authority().card(&person("Cat", "C1"), 1).text().as_bytes()).unwrap();
    cat.ask(&["init", card.to_str().unwrap()]);
    assert_ne!(place(), "out");
}

#[test]
fn a_saved_call_outlasts_the_end_of_another() {
    let devices = ["Ann", "Bob"].map(Device::new);
    let [anns, bobs] = call_of(&devices);
    let cat = Device::new("Cat");
    let (_cats, ticket) = cat.call(&[]);
    bobs.signal(Signal::SIGSTOP);
    drop(anns);
    let mut anns = devices[0].join(&ticket);
    devices[0].ask(&["leave", "Cat's call"]);
    assert_eq!(anns.exit(), 0);
    bobs.signal(Signal::SIGCONT);
    devices[0].start(&["join"]).hears(&["Bob"]);
}

#[test]
fn a_gateway_that_is_up_keeps_sending_to_its_channel_when_it_joins_a_call() {
    let [ann, radio] = enrolled([("Ann", "A1", "MED"), ("Radio", "R1", "MED")]);
    let (mut anns, via) = ann.up(&[]);
    let mut gateway = gateway(&radio, &["--via", &via]);
    gateway.view_of(&["Ann", "Radio"]);
    let talk = radio.run(&["talk", "MED"]);
    anns.hears(&["Radio"]);
    drop(talk);
    let bob = Device::new("Bob");
    let (_bobs, ticket) = bob.call(&[]);
    radio.ask(&["join", "--add", &ticket]);
    let speakers = |device: &Device| device.ask(&["status"])["calls"][0]["speakers"].clone();
    let heard = || speakers(&ann)[0]["frames"].as_u64().unwrap();
    let from = heard();
    eventually(|| (heard() > from + 100).then_some(()));
    assert_eq!(speakers(&bob), serde_json::json!([]));
}

#[test]
fn a_ticket_of_a_call_that_has_merged_leads_to_the_winner_after_a_crash_and_beside_it() {
    let devices = ["Ann", "Bob", "Cat"].map(Device::new);
    let [mut anns, bobs, cats] = call_of(&devices);
    [&bobs, &cats].iter().for_each(|it| it.signal(Signal::SIGSTOP));
    anns.phase("cut_off");
    devices[0].ask(&["regroup"]);
    anns.view_of(&["Ann"]);
    let (di, ticket) = (Device::new("Di"), devices[0].invite(&[]));
    let mut dis = di.join(&ticket);
    [&bobs, &cats].iter().for_each(|it| it.signal(Signal::SIGCONT));
    dis.until("view", |view| view["members"].as_array().unwrap().len() == 4);
    dis.until("hearing", |it| it["speakers"].as_array().unwrap().len() == 3);
    drop(dis);
    let mut dis = di.start(&["join", &ticket]);
    dis.hears(&["Ann", "Bob", "Cat"]);
    assert_eq!(di.ask(&["join", "--add", &ticket])["event"], "view");
}

#[test]
fn a_ticket_that_nobody_answers_does_not_keep_a_gateway_s_sound_from_the_next() {
    let ([ann, gone], radio) =
        (["Ann", "Gone"].map(Device::new), Device::enrolled("Radio", "R1", ""));
    let ((mut anns, ticket), dead) = (ann.call(&[]), gone.call(&[]).1);
    let mut gateway = gateway(&radio, &[]);
    let _first = radio.run(&["join", "--add", &dead]);
    gateway.phase("joining");
    radio.ask(&["join", "--add", &ticket]);
    anns.hears(&["Radio"]);
}

#[test]
fn a_ticket_for_the_frozen_successor_of_a_saved_call_is_told_and_can_regroup() {
    let devices = ["Ann", "Bob", "Cat", "Di"].map(Device::new);
    let [mut anns, bobs, cats, dis] = call_of(&devices);
    drop(dis);
    anns.view_of(&["Ann", "Bob", "Cat"]);
    // Di's saved call must reach them, to learn of its recovery.
    let listen = |at: usize| devices[at].ask(&["status"])["listen"].as_str().unwrap().to_owned();
    let addresses = [0, 1, 2].map(listen);
    drop((anns, bobs, cats));
    let mut back = [0, 1, 2].map(|at| devices[at].start(&["join", "--listen", &addresses[at]]));
    for process in &mut back {
        process.until("view", |view| view["members"].as_array().unwrap().len() == 3);
    }
    let ticket = devices[2].invite(&[]);
    let [anns, bobs, mut cats] = back;
    drop((anns, bobs));
    cats.phase("cut_off");
    let mut dis = devices[3].start(&["join", &ticket]);
    assert_eq!(dis.next("refused")["reason"], "cut_off");
    // Until the saved call has learnt of its recovery, Di is only a newcomer.
    eventually(|| (devices[3].run(&["regroup"]).exit() == 0).then_some(()));
    cats.next("regroup_offered");
    devices[2].ask(&["regroup"]);
    dis.hears(&["Cat"]);
}

#[test]
fn news_of_one_of_two_calls_of_one_name_says_which() {
    let [ann, bob, cy, dan] = ["Ann", "Bob", "Cy", "Dan"].map(Device::new);
    let [(_bobs, first), (mut cys, second)] = [&bob, &cy].map(|it| it.call(&["--call", "COMMAND"]));
    let mut dans = dan.join(&second);
    let tagged =
        format!("COMMAND#{:.8}", cy.ask(&["status"])["calls"][0]["call"].as_str().unwrap());
    let told = ann.home.with_file_name("told");
    let mut command = ann.peer(&["join", &first]);
    command.stdout(fs::File::create(&told).unwrap()).stderr(Stdio::null());
    let _anns = Process::adopt(command.spawn().unwrap());
    let is_told = |words: &str| fs::read_to_string(&told).unwrap().contains(words).then_some(());
    eventually(|| is_told("In \"COMMAND\""));
    ann.ask(&["join", "--add", &second]);
    cys.view_of(&["Cy", "Dan", "Ann"]);
    cy.ask(&["expel", "Ann"]);
    dans.next("poll");
    dan.ask(&["vote", "yes"]);
    let out = format!("Out of {tagged}: ");
    let mut page = Page::of(&ann).watch();
    eventually(|| scene(&mut page, |_| true).to_string().contains(&out).then_some(()));
    eventually(|| is_told(&format!("[{tagged}] ")));
}
