//! Orders, from the command to the count, the record and the air.

mod cap;
mod counting;
mod heard;
mod saved;

use std::fs;
use std::net::UdpSocket;

use muster_node::{Home, Person};
use serde_json::{Value, json};

use crate::sound::{TUNE, notes, peer, save_tune};
use crate::support::{Device, PATIENCE, Process, authority, eventually, teams};

/// Ann, who may give orders, on CMD; Bo, on that and MED; and Cy, on MED alone. Nobody is on SAR.
fn incident() -> ([Device; 3], [Process; 3], String) {
    let ann = Device::new("Ann");
    let (name, callsign) = ("Ann".parse().unwrap(), "A1".parse().unwrap());
    let card =
        authority().card(&Person { name, callsign, channels: vec!["CMD".parse().unwrap()] }, 0);
    let teams = teams(&[
        ("Ann", "A1", "CMD"),
        ("Bo", "B1", "CMD,MED"),
        ("Cy", "C1", "MED"),
        ("Di", "D1", "SAR NORTH"),
    ]);
    let card = authority().warrant(card, "orders".parse().unwrap(), &teams);
    Home::enrol(&ann.home, &card).unwrap();
    let (bo, cy) = (Device::enrolled("Bo", "B1", "CMD MED"), Device::enrolled("Cy", "C1", "MED"));
    let (middle, address) = bo.up(&[]);
    let [mut first, mut last] = [&ann, &cy].map(|it| it.up(&["--via", &address]).0);
    for process in [&mut first, &mut last] {
        process.until("view", |view| view["members"][1].is_string());
    }
    ([ann, bo, cy], [first, middle, last], address)
}

fn order(process: &mut Process, state: &str) -> Value {
    process.until("order", |it| it["state"] == state)
}

/// Waits until the latest order's count passes the `test`, and gives that.
fn count(sender: &Device, test: impl Fn(&Value) -> bool) -> Value {
    let latest = || sender.ask(&["order"])["orders"].as_array().unwrap().last().cloned();
    eventually(|| latest().map(|it| it["count"].clone()).filter(&test))
}

#[test]
fn an_order_stands_through_restarts_reaches_a_guest_and_is_in_the_record() {
    let ([ann, bo, cy], [sender, _middle, mut far], address) = incident();
    assert!(bo.run(&["order", "Go home"]).fails(3, "not_possible").contains("right `orders`"));
    assert!(ann.run(&["order", "Go", "--to", "MDE"]).fails(3, "not_possible").contains("MDE"));
    ann.run(&["order", " "]).fails(3, "not_possible");
    ann.run(&["order", "--cancel"]).fails(3, "not_possible");

    assert_eq!(ann.ask(&["order", "Evacuate", "now"])["complete"], false);
    let given = order(&mut far, "given");
    assert_eq!([&given["text"], &given["callsign"]], ["Evacuate now", "A1"]);
    drop(far);
    let mut far = cy.up(&["--via", &address]).0;
    assert_eq!(order(&mut far, "given")["id"], given["id"]);
    assert_eq!(cy.ask(&["acknowledge"])["state"], "acknowledged");
    let guest = Device::new("Gus");
    let ticket = bo.invite(&["MED"]);
    let mut late = guest.start(&["join", &ticket]);
    assert_eq!(order(&mut late, "given")["id"], given["id"]);

    drop(sender);
    let _sender = ann.up(&["--via", &address]);
    bo.ask(&["acknowledge"]);
    let counted = count(&ann, |it| {
        it["acknowledged"] == 3 && it["teams"][1]["not_acknowledged"][0].is_object()
    });
    assert_eq!([&counted["listed"], &counted["teams_silent"]], [4, 1]);
    let states =
        counted["teams"].as_array().unwrap().iter().map(|it| [&it["channel"], &it["state"]]);
    let states = json!(Vec::from_iter(states));
    assert_eq!(states, json!([["SAR NORTH", "silent"], ["MED", "waiting"], ["CMD", "complete"]]));

    assert_eq!(ann.ask(&["order", "--cancel"])["state"], "cancelled");
    order(&mut far, "cancelled");
    order(&mut late, "cancelled");
    let homes = [&ann, &cy].map(|it| it.home.to_str().unwrap());
    let parts = [
        ": Evacuate now",
        "acknowledged by Cy (C1)",
        "cancelled by Ann (A1)",
        "Not acknowledged: Gus. SAR NORTH: not heard from.",
    ];
    let form = eventually(|| {
        let form = ann.words(&["ics309", "--csv", "--call", "MED", homes[0], homes[1]]);
        parts.iter().all(|it| form.contains(it)).then_some(form)
    });
    assert_eq!(form.matches(",Ann (A1),Everybody,").count(), parts.len(), "{form}");
    assert!(guest.words(&["log"]).contains("Evacuate now"));
}

#[test]
fn an_order_for_one_channel_is_shown_only_there_and_can_be_complete() {
    let ([ann, bo, cy], [_sender, mut middle, mut far], _) = incident();
    ann.ask(&["order", "Staff meeting", "--to", "cmd"]);
    order(&mut middle, "given");
    bo.ask(&["acknowledge"]);
    count(&ann, |it| it["complete"] == true && it["acknowledged"] == 2);
    ann.ask(&["order", "--replace", "Bring the kit", "--to", "MED"]);
    assert_eq!(order(&mut far, "given")["text"], "Bring the kit");
    assert_eq!(order(&mut middle, "replaced")["by"]["text"], "Bring the kit");
    assert_eq!(cy.ask(&["status"])["orders"].as_array().unwrap().len(), 1);

    let replaced = ann.ask(&["order"])["orders"][0]["id"].as_str().unwrap().to_owned();
    assert!(
        ann.run(&["order", "--cancel", &replaced]).fails(3, "not_possible").contains("the kit")
    );
    ann.ask(&["order", "And water"]);
    order(&mut far, "given");
    assert_eq!(cy.ask(&["acknowledge"])["text"], "Bring the kit");
    assert_eq!(cy.ask(&["acknowledge"])["text"], "And water");
}

#[test]
fn orders_that_stood_side_by_side_each_end_in_the_record_and_are_not_counted_anew() {
    let ([ann, bo, _cy], [sender, mut middle, _far], _) = incident();
    let ids = ["A", "B", "C"].map(|it| {
        ann.ask(&["order", it]);
        order(&mut middle, "given")["id"].as_str().unwrap().to_owned()
    });
    eventually(|| (bo.words(&["log"]).matches("ORDER #").count() == 3).then_some(()));
    drop(middle);
    ann.ask(&["order", "--cancel", &ids[0]]);
    ann.ask(&["order", "--cancel", &ids[1]]);
    ann.ask(&["order", "D", &format!("--replace={}", ids[2])]);
    eventually(|| ann.words(&["log"]).contains("replaced with").then_some(()));
    let homes = [&ann, &bo].map(|it| it.home.to_str().unwrap());
    let form = ann.words(&["ics309", "--csv", homes[0], homes[1]]);
    for (id, end) in ids.iter().zip(["cancelled", "cancelled", "replaced"]) {
        assert_eq!(form.matches(&format!("#{id:.6} {end}")).count(), 1, "{form}");
    }

    drop(sender);
    let _sender = ann.up(&[]);
    let held = ann.ask(&["order"])["orders"].take();
    let has_count = held.as_array().unwrap().iter().map(|it| it["count"].is_object());
    assert_eq!(Vec::from_iter(has_count), [false, false, false, true]);
}

#[test]
fn an_audit_shows_orders_and_their_ends_only_as_they_were_signed() {
    let ([ann, bo, _cy], [_sender, mut middle, _far], _) = incident();
    ann.ask(&["order", "Evacuate now"]);
    order(&mut middle, "given");
    bo.ask(&["acknowledge"]);
    ann.ask(&["order", "--cancel"]);
    let audit = eventually(|| {
        let audit = bo.words(&["log", "--export", "--texts"]);
        audit.contains(r#""state":"cancelled""#).then_some(audit)
    });
    assert!(!bo.words(&["log", "--export"]).contains("Evacuate"));
    // With no seal, only the orders' own signatures can tell.
    let is_order = |line: &&str| line.contains(r#""entry":"order""#);
    let orders = String::from_iter(audit.lines().filter(is_order).flat_map(|it| [it, "\n"]));
    let file = bo.home.with_file_name("audit.log");
    let verify = ["log", "--verify", file.to_str().unwrap()];
    fs::write(&file, &audit).unwrap();
    let shown = ann.words(&verify);
    let verdict = format!("organisation #{}: 2", authority().id());
    for part in ["[verified] Ann", ": Evacuate now", "cancelled by Ann (A1)", &verdict] {
        assert!(shown.contains(part) && !shown.contains("acknowledged"), "{shown}");
    }

    let bare = format!("{{\"muster_log\":4}}\n{orders}");
    fs::write(&file, &bare).unwrap();
    let shown = ann.words(&verify);
    assert!(shown.contains(&verdict) && !shown.contains("[verified]"), "{shown}");
    for (true_part, forged) in [
        ("Evacuate now", "Stay put"),
        (r#""to":[]"#, r#""to":["MED"]"#),
        (r#""state":"raised""#, r#""state":"cancelled""#),
        (r#""by":"Ann"#, r#""by":"Bo"#),
    ] {
        fs::write(&file, bare.replace(true_part, forged)).unwrap();
        assert!(ann.run(&verify).fails(50, "bad_log").contains("not as its sender signed it"));
    }
}

/// A sample of PCMU.
fn expand(code: &u8) -> i16 {
    let size = (((i16::from(!code & 15) << 3) + 132) << (!code >> 4 & 7)) - 132;
    if code & 128 == 0 { -size } else { size }
}

#[test]
fn a_gateway_airs_an_order_s_voice_and_is_not_waited_for() {
    let ([ann, bo, _cy], _peers, _) = incident();
    let (radio, air) = (Device::new("Radio"), UdpSocket::bind("127.0.0.1:0").unwrap());
    let (ticket, to) = (bo.invite(&["MED"]), air.local_addr().unwrap().to_string());
    let args = ["gateway", &ticket, "--rtp", &to, "--rtp-listen", "127.0.0.1:0", "--codec", "pcmu"];
    let mut gateway = Process::spawn(peer(&radio, &args));
    gateway.next("view");
    let file = ann.home.with_file_name("voice.wav");
    save_tune(&file);
    ann.ask(&["order", "Listen", "--to", "MED", "--voice", file.to_str().unwrap()]);

    let (mut aired, mut packet) = (Vec::new(), [0; 1_500]);
    air.set_read_timeout(Some(PATIENCE)).unwrap();
    while !notes(&aired, 8_000).windows(TUNE.len()).any(|it| it == TUNE) {
        let length = air.recv(&mut packet).expect("the tune is aired");
        aired.extend(packet[12..length].iter().map(expand));
    }
    assert_eq!(count(&ann, |it| it["teams_heard"] == 1)["listed"], 2);
}

#[test]
fn an_order_s_voice_may_last_just_15_s() {
    let ([ann, _bo, _cy], _peers, _) = incident();
    let file = ann.home.with_file_name("voice.wav");
    let send = ["order", "Listen", "--voice", file.to_str().unwrap()];
    let save = |samples| {
        let sample_format = hound::SampleFormat::Int;
        let format =
            hound::WavSpec { channels: 1, sample_rate: 16_000, bits_per_sample: 16, sample_format };
        let mut wav = hound::WavWriter::create(&file, format).unwrap();
        (0..samples).for_each(|at| wav.write_sample(at as i16).unwrap());
        wav.finalize().unwrap();
    };
    save(15 * 16_000 + 1_600);
    assert!(ann.run(&send).fails(3, "not_possible").contains("15 s"));
    save(15 * 16_000);
    ann.ask(&send);
}

#[test]
fn an_alert_s_words_are_signed_and_outlast_a_raising_with_none() {
    let [ann, bo] = ["Ann", "Bo"].map(Device::new);
    let (_first, ticket) = ann.call(&[]);
    let mut second = bo.join(&ticket);
    ann.ask(&["alert"]);
    let worded = ann.ask(&["alert", "--text", "Chest pain, 2nd floor"]);
    assert_eq!(second.until("alert", |it| it["id"] == worded["id"])["text"], worded["text"]);
    assert_eq!(ann.ask(&["alert"])["text"], "Chest pain, 2nd floor");
    assert!(bo.words(&["status"]).contains("Chest pain, 2nd floor"));
    eventually(|| bo.words(&["log", "--verify"]).contains("ALERT: Chest pain").then_some(()));
    assert!(bo.words(&["ics309", "--csv"]).contains("ALERT raised: Chest pain, 2nd floor"));
}

fn message(identifier: &str, kind: &str, rest: &str) -> String {
    format!(
        "<c:alert xmlns:c='urn:oasis:names:tc:emergency:cap:1.2'><c:identifier>{identifier}</c:identifier>\
         <c:sender>county@example.org</c:sender><c:sent>2027-01-08T06:00:00-05:00</c:sent><c:status>Actual</c:status>\
         <c:msgType>{kind}</c:msgType><c:scope>Private</c:scope><c:addresses>MED \"SAR North\"</c:addresses>{rest}</c:alert>"
    )
}

/// Sends an Alert, an Update and a Cancel, and gives what a holder prints of each.
fn through_cap(ann: &Device, cy: &Device, far: &mut Process) -> [String; 3] {
    let about = |it| {
        format!("<c:references>county@example.org,{it},2027-01-08T06:00:00-05:00</c:references>")
    };
    let info = |words| {
        format!("<c:info><c:event>Flood</c:event><c:instruction>{words}</c:instruction></c:info>")
    };
    let messages = [
        (message("1", "Alert", &info("Leave &amp; go")), "given"),
        (message("2", "Update", &(about(1) + &info("Stay"))), "given"),
        (message("3", "Cancel", &about(2)), "cancelled"),
    ];
    let file = ann.home.with_file_name("cap.xml");
    messages.map(|(text, state)| {
        fs::write(&file, text).unwrap();
        ann.ask(&["order", "--from-cap", file.to_str().unwrap()]);
        ann.run(&["order", "--from-cap", file.to_str().unwrap()]).fails(3, "not_possible");
        assert_eq!(order(far, state)["to"], json!(["MED", "SAR NORTH"]));
        cy.words(&["order", "--cap"])
    })
}

#[test]
fn cap_messages_give_replace_and_cancel_orders_and_are_written_of_them() {
    let ([ann, _bo, cy], [_sender, _middle, mut far], _) = incident();
    let [alert, update, cancel] = through_cap(&ann, &cy, &mut far);
    let field = |text: &str, name: &str| {
        text.split_once(&format!("<{name}>")).unwrap().1.split_once('<').unwrap().0.to_owned()
    };
    let name = |it| ["sender", "identifier", "sent"].map(|name| field(it, name)).join(",");
    assert_eq!(
        [&alert, &update, &cancel].map(|it| field(it, "msgType")),
        ["Alert", "Update", "Cancel"]
    );
    let both = format!("{} {}", name(&alert), name(&update));
    assert_eq!([&update, &cancel].map(|it| field(it, "references")), [name(&alert), both]);

    let file = ann.home.with_file_name("own.xml");
    fs::write(&file, &alert).unwrap();
    ann.ask(&["order", "--from-cap", file.to_str().unwrap()]);
    assert_eq!(order(&mut far, "given")["text"], "Leave & go");
    let restricted =
        alert.replace("Private</scope>", "Restricted</scope><restriction>Police</restriction>");
    for bad in [
        restricted,
        alert.replace("Actual", "Test"),
        alert.replace("cap:1.2", "cap:1.1"),
        "<alert".into(),
    ] {
        fs::write(&file, bad).unwrap();
        ann.run(&["order", "--from-cap", file.to_str().unwrap()]).fails(3, "not_possible");
    }
}

#[test]
fn a_public_update_of_a_private_alert_goes_to_everybody() {
    let ([ann, _bo, _cy], [_sender, _middle, mut far], _) = incident();
    let info = "<c:info><c:event>Flood</c:event></c:info>";
    let earlier = "<c:references>county@example.org,1,2027-01-08T06:00:00-05:00</c:references>";
    let update = message("2", "Update", &format!("{earlier}{info}")).replace("Private", "Public");
    let file = ann.home.with_file_name("cap.xml");
    for (text, to) in
        [(message("1", "Alert", info), json!(["MED", "SAR NORTH"])), (update, json!([]))]
    {
        fs::write(&file, text).unwrap();
        ann.ask(&["order", "--from-cap", file.to_str().unwrap()]);
        assert_eq!(order(&mut far, "given")["to"], to);
    }
}

#[test]
fn one_acknowledge_answers_an_alert_or_an_order_whichever_came_first() {
    let ([ann, bo, cy], [_sender, _middle, mut far], _) = incident();
    let answer = |args: &[&str]| {
        let lines = cy.words(&[args, &["--json"]].concat());
        let text = |line| serde_json::from_str::<Value>(line).unwrap()["text"].take();
        Vec::from_iter(lines.lines().map(text))
    };
    ann.ask(&["order", "Boil all water", "--to", "MED"]);
    order(&mut far, "given");
    bo.ask(&["alert", "MED", "--text", "Chest pain"]);
    far.next("alert");
    ann.ask(&["order", "Evacuate now"]);
    order(&mut far, "given");
    assert_eq!(answer(&["acknowledge", "MED"]), ["Boil all water"]);
    assert_eq!(answer(&["acknowledge"]), ["Chest pain"]);
    assert_eq!(answer(&["acknowledge"]), ["Evacuate now"]);
}
