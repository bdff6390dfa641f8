//! Standing channels: no ticket, and the two drills.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use serde_json::Value;

use crate::support::{Device, Process, eventually};

#[test]
fn one_person_is_told_that_nobody_is_there_and_may_open_the_call() {
    let site = Site::of(&["Ann", "Bob"]);
    let mut ann = site.start(0, &["join", "med-1"]);
    let refused = ann.next("refused");
    assert_eq!(refused["reason"], "no_call");
    assert!(refused["message"].as_str().unwrap().contains("muster join MED-1 --open"));
    assert_eq!(site.devices[0].ask(&["status"])["calls"][0]["call_name"], "MED-1");

    assert_eq!(site.devices[0].ask(&["join", "MED-1", "--open"])["call_name"], "MED-1");
    let alone = || site.devices[0].words(&["status"]).contains(": Alone in the call.");
    eventually(|| alone().then_some(()));
    let mut bob = site.start(1, &["join", "Med-1"]);
    bob.hears(&["Ann"]);
    assert!(!bob.printed("refused") && !bob.printed("moved") && !bob.printed("ticket"));

    let guest = Device::new("Guest");
    guest.join(&site.devices[1].invite(&[])).hears(&["Ann", "Bob"]);
}

#[test]
fn a_channel_that_is_not_on_the_card_is_refused_by_name() {
    let site = Site::of(&["Ann"]);
    let message = site.devices[0].start(&["join", "fire 2"]).fails(18, "not_on_card");
    assert!(message.contains("FIRE 2") && message.contains("LOG-1, MED-1"), "{message}");
    let message = Device::new("Bob").start(&["join", "MED-1"]).fails(10, "damaged_ticket");
    assert!(message.contains("muster init"), "{message}");
}

#[test]
fn hanging_up_ends_the_wait() {
    let site = Site::of(&["Ann"]);
    let mut ann = site.start(0, &["join", "MED-1"]);
    ann.next("refused");
    assert_eq!(site.devices[0].ask(&["leave"])["how"], "left");
    assert_eq!(ann.exit(), 0);
}

#[test]
fn the_morning_after_a_blackout_five_others_are_in_one_call() {
    let site = Site::of(&["Ann", "Bob", "Cy", "Di", "Ed", "Flo", "Gus", "Hal"]);
    let join = |person| site.start(person, &["join", "MED-1"]);
    let mut evening = [0, 1, 2].map(join);
    site.one_call(&[0, 1, 2]);
    // A view that has been reported is on disk.
    evening.iter_mut().for_each(|process| drop(process.until("view", seats(3))));
    drop(evening);

    let _morning = [3, 4, 5, 6, 7].map(join);
    site.one_call(&[3, 4, 5, 6, 7]);
    let come_back = |person: usize| {
        let mut process = join(person);
        process.next("regroup_offered");
        site.devices[person].ask(&["regroup"]);
        process
    };
    let _first_back = come_back(0);
    site.one_call(&[0, 3, 4, 5, 6, 7]);
    let _the_rest = [1, 2].map(come_back);
    site.one_call(&[0, 1, 2, 3, 4, 5, 6, 7]);
}

#[test]
fn members_of_a_frozen_call_follow_only_by_regrouping_whether_or_not_they_have_spoken() {
    let site = Site::of(&["Ann", "Bob", "Cy", "Di", "Ed", "Flo"]);
    let join = |person| site.start(person, &["join", "MED-1"]);
    let (mut ann, mut bob, others) = (site.start(0, &["up"]), join(1), [2, 3, 4].map(join));
    _ = [&mut ann, &mut bob].map(|process| process.until("view", seats(5)));
    ann.until("hearing", |event| event["speakers"].to_string().contains("Bob"));
    drop(others);
    bob.phase("cut_off");

    let mut flo = site.start(5, &["join", "MED-1", "--open"]);
    _ = [&mut ann, &mut bob].map(|process| process.next("regroup_offered"));
    let _press = site.devices[0].run(&["talk"]);
    bob.hears(&["Ann"]);
    flo.next("view");
    assert_eq!(site.call(5)["members"], serde_json::json!(["Flo"]));
    site.devices[0].ask(&["regroup"]);
    assert!(flo.until("view", seats(2))["members"] == serde_json::json!(["Flo", "Ann"]));
    assert_eq!(site.call(1)["phase"], "cut_off");
}

#[test]
fn relief_and_the_member_who_is_left_are_both_told_and_talk_once_both_regroup() {
    let site = Site::of(&["Ann", "Bob", "Cy"]);
    let (mut ann, bob) = (site.start(0, &["join", "MED-1"]), site.start(1, &["up"]));
    ann.until("view", seats(2));
    drop(bob);
    ann.phase("cut_off");

    let mut cy = site.start(2, &["up"]);
    for process in [&mut ann, &mut cy] {
        let told = process.until("refused", |event| event["reason"] == "cut_off");
        assert!(told["message"].as_str().unwrap().contains("`muster regroup MED-1`"), "{told}");
    }
    assert!(site.devices[0].words(&["status"]).contains("`muster regroup MED-1`"));
    site.devices[2].ask(&["regroup", "MED-1"]);
    ann.next("regroup_offered");
    assert!(!cy.has_seen(|event| event["speakers"].to_string().contains("Ann")));
    site.devices[0].ask(&["regroup", "MED-1"]);
    cy.hears(&["Ann"]);
    let _cy_talks = site.devices[2].run(&["talk"]);
    ann.hears(&["Cy"]);
}

#[test]
fn after_a_blackout_those_who_are_back_are_told_of_each_other_and_can_send_no_urgent_press() {
    let site = Site::of(&["Ann", "Bob", "Cy"]);
    let join = |person| site.start(person, &["join", "MED-1"]);
    [0, 1, 2].map(join).iter_mut().for_each(|process| drop(process.until("view", seats(3))));

    let mut back = [0, 1].map(join);
    for (process, device) in back.iter_mut().zip(&site.devices) {
        process.until("refused", |event| event["reason"] == "cut_off");
        let status = device.words(&["status"]);
        assert!(status.contains("muster regroup") && !status.contains("nobody within"), "{status}");
        device.run(&["talk", "--urgent"]).fails(3, "not_possible");
    }
}

#[test]
fn whoever_leaves_a_cut_off_call_and_joins_again_hears_those_in_reach() {
    let site = Site::of(&["Ann", "Bob", "Cy", "Di"]);
    let join = |person| site.start(person, &["join", "MED-1"]);
    let (mut ann, mut bob, others) = (site.start(0, &["up"]), join(1), [2, 3].map(join));
    _ = [&mut ann, &mut bob].map(|process| process.until("view", seats(4)));
    drop(others);
    ann.phase("cut_off");
    assert_eq!(site.devices[0].ask(&["leave", "MED-1"])["how"], "left_unrecorded");
    ann.next("ended");

    let _joining = site.devices[0].run(&["join", "MED-1"]);
    ann.until("view", seats(4));
    ann.hears(&["Bob"]);
}

#[test]
fn a_team_that_splits_regroups_and_grows_is_one_call_of_six_after_the_heal() {
    let site = Site::of(&["Ann", "Bob", "Cy", "Di", "Ed", "Flo"]);
    let join = |person| site.start(person, &["join", "MED-1"]);
    // One call from the start: a merge would tell them each other's real ports, which no cut closes.
    let mut founder = site.start(0, &["join", "MED-1", "--open"]);
    founder.next("view");
    let _others = [1, 2, 3].map(join);
    site.one_call(&[0, 1, 2, 3]);

    site.part(&[2, 3, 5]);
    let _newcomers = [[0, 1, 4], [2, 3, 5]].map(|[first, second, newcomer]| {
        eventually(|| (site.call(first)["phase"] == "cut_off").then_some(()));
        site.devices[first].ask(&["regroup"]);
        eventually(|| site.call(second)["regroup_offer"].is_string().then_some(()));
        site.devices[second].ask(&["regroup"]);
        site.one_call(&[first, second]);
        let process = join(newcomer);
        site.one_call(&[first, second, newcomer]);
        process
    });

    site.part(&[]);
    site.one_call(&[0, 1, 2, 3, 4, 5]);
    founder.until("view", seats(6));

    // Those who moved have the vote that seated them in their logs too.
    let call = site.call(0)["call"].take();
    for device in &site.devices {
        let is_entry = |row: Value| {
            row["call"] == call && (row["name"] == device.name || row["event"] == "started")
        };
        let rows = || device.words(&["log", "--verify", "--json"]);
        eventually(|| rows().lines().any(|row| is_entry(row.parse().unwrap())).then_some(()));
    }
}

#[test]
fn a_crowd_that_waits_is_not_told_that_a_new_call_is_cut_off() {
    let site = Site::of(&["Ann", "Bob", "Cy", "Di", "Ed", "Flo"]);
    let mut team: Vec<_> = (0..6).map(|person| site.start(person, &["up"])).collect();
    for one in &mut team {
        one.until("view", seats(6));
        assert!(!one.has_seen(|event| event["reason"] == "cut_off"), "{}", one.history());
    }
}

/// Eve, whom Ann has helped to expel, is on the channel with Di. Gives Di's process and Eve's.
fn barred_and_back() -> (Site, [Process; 2]) {
    let site = Site::of(&["Ann", "Bob", "Eve", "Di"]);
    let join = |person| site.start(person, &["join", "MED-1"]);
    let [mut ann, mut bob, mut eve] = [0, 1, 2].map(join);
    site.one_call(&[0, 1, 2]);
    site.devices[0].ask(&["expel", "Eve"]);
    bob.next("poll");
    site.devices[1].ask(&["vote", "yes"]);
    eve.fails(15, "barred");
    for (device, process) in site.devices.iter().zip([&mut ann, &mut bob]) {
        device.ask(&["leave"]);
        assert_eq!(process.exit(), 0);
    }

    // Di knows of no bar.
    let processes = [3, 2].map(join);
    site.one_call(&[2, 3]);
    (site, processes)
}

#[test]
fn a_silent_urgent_press_reaches_all_but_the_barred_before_any_vote() {
    let (site, [mut di, eve]) = barred_and_back();
    let mut command = site.devices[0].command(&["join", "MED-1", "--mic", "-"]);
    command.args(["--listen", "127.0.0.1:0"]).env("ALSA_CONFIG_PATH", "/dev/null");
    command.stdin(Stdio::piped());
    let mut ann = site.plug_in(0, command);
    ann.next("shut_out");
    di.next("poll");
    site.is_seated(0);
    let _press = site.devices[0].run(&["talk", "--urgent"]);
    for process in [&mut ann, &mut di] {
        assert_eq!(process.next("urgent")["name"], "Ann");
    }
    assert!(!eve.printed("urgent"));
}

#[test]
fn whoever_remembers_a_bar_is_told_so_and_is_heard_by_all_but_its_subject() {
    let (site, [mut di, eve]) = barred_and_back();
    let mut ann = site.start(0, &["join", "MED-1"]);
    assert_eq!(ann.next("shut_out")["barred"], serde_json::json!(["Eve"]));
    di.next("poll");
    let hears_ann = |event: &Value| event["speakers"].to_string().contains("Ann");
    (0..2).for_each(|_| _ = di.until("hearing", hears_ann));
    assert!(!eve.has_seen(hears_ann));
    site.devices[3].ask(&["vote", "yes"]);
    assert_eq!(ann.next("shut_out")["barred"], serde_json::json!([]));
    site.one_call(&[0, 3]);

    // Ann's device said yes the second time, and did not ask her.
    let approvals = |person: usize, count: usize| {
        eventually(|| {
            let log = site.devices[person].words(&["log", "--json"]);
            let rows = log.lines().map(|row| serde_json::from_str::<Value>(row).unwrap());
            let rows: Vec<_> = rows.filter(|row| row["event"] == "expelled").collect();
            (rows.len() == count).then(|| rows[count - 1]["approved_by"].to_string())
        })
    };
    assert!(!approvals(0, 2).contains("Ann"));
    let in_dis_log = approvals(3, 1);
    assert!(!in_dis_log.contains("Ann"), "{in_dis_log} has somebody who was never asked");
    assert!(site.devices[3].words(&["log", "--json"]).contains(r#""cause":"bar""#));
}

fn seats(count: usize) -> impl Fn(&Value) -> bool {
    move |view| view["members"].as_array().unwrap().len() == count
}

/// People with cards for two channels, who know each other only through a switch that can be cut.
struct Site {
    devices: Vec<Device>,
    switch: Arc<Switch>,
}

/// Each person has a port here. What comes to it goes on to them, from the sender's port.
struct Switch {
    ports: Vec<UdpSocket>,
    /// Where each person really is.
    people: Mutex<BTreeMap<usize, SocketAddr>>,
    beyond: Mutex<Vec<usize>>,
}

impl Site {
    fn of(names: &[&'static str]) -> Self {
        let enrol = |name: &&'static str| Device::enrolled(name, name, "MED-1 LOG-1");
        let devices: Vec<_> = names.iter().map(enrol).collect();
        let ports = names.iter().map(|_| UdpSocket::bind("127.0.0.1:0").unwrap()).collect();
        let switch = Arc::new(Switch { ports, people: Mutex::default(), beyond: Mutex::default() });
        for person in 0..names.len() {
            let switch = Arc::downgrade(&switch);
            thread::spawn(move || {
                while let Some(switch) = switch.upgrade() {
                    switch.forward_to(person);
                }
            });
        }
        Self { devices, switch }
    }

    fn start(&self, person: usize, args: &[&str]) -> Process {
        self.plug_in(person, self.devices[person].peer(args))
    }

    fn plug_in(&self, person: usize, mut command: Command) -> Process {
        for (_, port) in self.switch.ports.iter().enumerate().filter(|(at, _)| *at != person) {
            command.args(["--via", &port.local_addr().unwrap().to_string()]);
        }
        let mut process = Process::spawn(command);
        let address = process.next("started")["listen"].as_str().unwrap().parse().unwrap();
        self.switch.people.lock().unwrap().insert(person, address);
        process
    }

    fn is_seated(&self, person: usize) {
        let phase = || self.devices[person].ask(&["status"])["calls"][0]["phase"].take();
        eventually(|| (phase() == "live").then_some(()));
    }

    /// Cuts these people off from the others.
    fn part(&self, beyond: &[usize]) {
        *self.switch.beyond.lock().unwrap() = beyond.into();
    }

    fn call(&self, person: usize) -> Value {
        self.devices[person].ask(&["status"])["calls"][0].take()
    }

    /// Waits until just these people are on the air in one view, and each hears all the others.
    fn one_call(&self, people: &[usize]) {
        eventually(|| {
            let calls: Vec<_> = people.iter().map(|person| self.call(*person)).collect();
            let is_in = |call: &Value| {
                let speakers = call["speakers"].as_array().unwrap().iter();
                let heard = speakers.filter(|speaker| speaker["recent"] != 0).count();
                ["call", "number"].iter().all(|field| call[field] == calls[0][field])
                    && (&call["phase"], heard) == (&"live".into(), people.len() - 1)
                    && seats(people.len())(call)
            };
            calls.iter().all(is_in).then_some(())
        });
    }
}

impl Switch {
    fn forward_to(&self, receiver: usize) -> Option<()> {
        let (port, mut buffer) = (&self.ports[receiver], [0; 1_500]);
        port.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
        let (length, from) = port.recv_from(&mut buffer).ok()?;
        let (people, beyond) = (self.people.lock().unwrap(), self.beyond.lock().unwrap());
        let (sender, _) = people.iter().find(|(_, address)| **address == from)?;
        if beyond.contains(sender) == beyond.contains(&receiver) {
            self.ports[*sender].send_to(&buffer[..length], people.get(&receiver)?).ok()?;
        }
        Some(())
    }
}

#[test]
fn a_second_vote_by_people_is_logged_as_theirs() {
    let (site, [mut di, mut eve]) = barred_and_back();
    let mut ann = site.start(0, &["join", "MED-1"]);
    assert_eq!(ann.next("shut_out")["barred"], serde_json::json!(["Eve"]));
    di.next("poll");
    site.devices[3].ask(&["vote", "no"]);
    ann.until("shut_out", |it| it["barred"] == serde_json::json!([]));
    let polls = |person: usize| site.devices[person].ask(&["vote"])["polls"].clone();
    eventually(|| [0, 3].map(polls).iter().all(|it| it[0].is_null()).then_some(()));

    site.devices[3].ask(&["expel", "Eve"]);
    eventually(|| polls(0).get(0).cloned());
    site.devices[0].ask(&["vote", "yes"]);
    eve.fails(15, "barred");
    let second = eventually(|| {
        let log = site.devices[0].words(&["log", "--json"]);
        let rows = log.lines().map(|row| serde_json::from_str::<Value>(row).unwrap());
        rows.filter(|row| row["event"] == "expelled").nth(1)
    });
    assert_eq!(second["approved_by"].as_array().map(Vec::len), Some(2), "{second}");
    assert!(second["cause"] == "person" && second["upheld_by"].is_null(), "{second}");
}
