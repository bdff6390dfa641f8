//! The orders that release 0.8 has saved.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use super::count;
use crate::saved_homes::copy;
use crate::support::{Device, eventually};

/// Post, who watches, gave three orders to Ana and Ben. With Ben off, Post cancelled the first and replaced the
/// second, and Ana acknowledged the third. The keys were made for this test, and guard nothing.
const SAVED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/9-orders");

fn saved(name: &'static str) -> Device {
    let device = Device::new(name);
    copy(&Path::new(SAVED).join(name), &device.home);
    device
}

/// Each one's words, whether it is acknowledged, and whether it stands.
fn orders(device: &Device) -> Value {
    let all = device.ask(&["order"])["orders"].take();
    let row = |it: &Value| json!([it["text"], it["acknowledged"], it["ended_by"].is_null()]);
    all.as_array().unwrap().iter().map(row).collect()
}

#[test]
fn they_open_as_they_were_and_their_ends_hold() {
    let [post, ana, ben] = ["Post", "Ana", "Ben"].map(saved);
    let (_post, address) = post.up(&[]);
    let counted = post.ask(&["order"])["orders"][2]["count"].take();
    assert_eq!([&counted["acknowledged"], &counted["listed"]], [2, 3]);
    assert_eq!(post.ask(&["board"])["is_new"], false);
    // Nothing says that the cancel has left this device, until another shows that it has it.
    let unsent = || post.ask(&["status"])["unsent"]["orders"].take();
    assert_eq!(unsent(), 1);
    let _ana = ana.up(&["--via", &address]);
    eventually(|| (unsent() != 1).then_some(()));
    assert_eq!(
        orders(&ana),
        json!([
            ["Boil all water", false, false],
            ["Use the north bridge", false, false],
            ["Evacuate now", true, true],
            ["Use the south bridge", false, true],
        ])
    );

    // Ben has missed an old cancel, and an old replacement that is now cancelled too.
    let south = post.ask(&["order"])["orders"][3]["id"].take();
    post.ask(&["order", "--cancel", south.as_str().unwrap()]);
    eventually(|| (orders(&ana)[3][2] == false).then_some(()));
    let _ben = ben.up(&["--via", &address]);
    let ended = json!([
        ["Boil all water", false, false],
        ["Use the north bridge", false, false],
        ["Evacuate now", false, true],
    ]);
    eventually(|| (orders(&ben) == ended).then_some(()));

    // Post's card has only head counts.
    post.ask(&["order", "--replace", "Evacuate by the ridge"]);
    for it in [&ana, &ben] {
        eventually(|| orders(it).to_string().contains("ridge").then_some(()));
        it.ask(&["acknowledge"]);
    }
    assert_eq!(count(&post, |it| it["acknowledged"] == 3)["complete"], false);
    assert!(post.words(&["order"]).contains("does not say who is on the teams"));

    let file = ana.home.with_file_name("audit.log");
    fs::write(&file, ana.words(&["log", "--export", "--texts"])).unwrap();
    let shown = post.words(&["log", "--verify", file.to_str().unwrap()]);
    assert!(shown.contains("replaced with") && shown.contains("Boil all water"), "{shown}");
    post.ask(&["log", "--verify", file.to_str().unwrap()]);
}
