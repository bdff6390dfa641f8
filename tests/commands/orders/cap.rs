//! CAP messages as they really come: late, twice, out of order, and as drills.

use std::fs;

use super::message;
use crate::organisation::Office;
use crate::support::{Device, Process, eventually};

const ROSTER: &str =
    "name,callsign,channels,rights\nAnn,A1,MED,orders\nBo,B1,MED;SAR North,orders\n";

/// The county's message of that number, which is also its words. Its references have the time in another zone.
fn county(number: u8, kind: &str, earlier: &[u8]) -> String {
    let name = |it: &u8| format!("county@example.org,{it},2027-01-08T11:00:00+00:00 ");
    let earlier = String::from_iter(earlier.iter().map(name));
    let rest = format!(
        "<c:references>{earlier}</c:references><c:info><c:event>{number}</c:event></c:info>"
    );
    message(&number.to_string(), kind, &rest)
}

fn pass_on(device: &Device, message: &str) -> Process {
    let file = device.home.with_file_name("cap.xml");
    fs::write(&file, message).unwrap();
    device.run(&["order", "--from-cap", file.to_str().unwrap()])
}

fn standing(device: &Device) -> Vec<String> {
    let all = device.ask(&["order"]);
    let standing = all["orders"].as_array().unwrap().iter().filter(|it| it["ended_by"].is_null());
    standing.map(|it| it["text"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_message_ends_all_that_it_names_whether_they_came_before_or_come_later() {
    let ann = Office::new(ROSTER).member("A1");
    let _up = ann.up(&[]);
    for (message, then) in [
        (county(2, "Update", &[1]), &["2"][..]),
        (county(3, "Update", &[1]), &["2", "3"]),
        (county(4, "Cancel", &[2, 3]), &[]),
        (county(6, "Cancel", &[5]), &[]),
    ] {
        assert_eq!(pass_on(&ann, &message).exit(), 0);
        assert_eq!(standing(&ann), then);
    }
    for late in [1, 5] {
        pass_on(&ann, &county(late, "Alert", &[])).fails(3, "not_possible");
    }
}

#[test]
fn one_cancel_ends_what_two_posts_have_passed_on() {
    let office = Office::new(ROSTER);
    let [ann, bo] = ["A1", "B1"].map(|it| office.member(it));
    for post in [&ann, &bo] {
        let _alone = post.up(&[]);
        assert_eq!(pass_on(post, &county(1, "Alert", &[])).exit(), 0);
    }
    let (_anns, address) = ann.up(&[]);
    let _bos = bo.up(&["--via", &address]);
    eventually(|| (standing(&ann).len() == 2).then_some(()));
    assert_eq!(pass_on(&ann, &county(2, "Cancel", &[1])).exit(), 0);
    eventually(|| [&ann, &bo].iter().all(|it| standing(it).is_empty()).then_some(()));
}

#[test]
fn a_drill_stays_one_and_ends_no_real_order() {
    let ann = Office::new(ROSTER).member("A1");
    let _up = ann.up(&[]);
    let drill = |number, kind, earlier| {
        pass_on(&ann, &county(number, kind, earlier).replace("Actual", "Exercise"))
    };
    assert_eq!(drill(2, "Cancel", &[1]).exit(), 0);
    assert_eq!(pass_on(&ann, &county(1, "Alert", &[])).exit(), 0);
    for kind in ["Cancel", "Update"] {
        assert!(drill(3, kind, &[1]).fails(3, "not_possible").contains("a real order"));
    }
    assert_eq!(drill(4, "Alert", &[]).exit(), 0);
    assert_eq!(standing(&ann), ["1", "EXERCISE: 4"]);
    assert!(ann.words(&["order", "--cap"]).contains("<status>Exercise<"));
    assert_eq!(drill(5, "Cancel", &[4]).exit(), 0);
    assert_eq!(standing(&ann), ["1"]);
}

#[test]
fn a_revoked_sender_s_order_is_not_given_out() {
    let office = Office::new(ROSTER);
    let [ann, bo] = ["A1", "B1"].map(|it| office.member(it));
    let (_anns, address) = ann.up(&[]);
    let _bos = bo.up(&["--via", &address]);
    ann.ask(&["order", "Abandon the shelter"]);
    eventually(|| (standing(&bo).len() == 1).then_some(()));
    bo.ask(&["notice", &office.revoke("A1")]);
    eventually(|| (bo.ask(&["order"])["orders"][0]["disowned"] == true).then_some(()));
    assert_eq!(bo.words(&["order", "--cap"]), "");
}

#[test]
fn an_update_that_comes_after_its_cancel_still_ends_what_it_names() {
    let ann = Office::new(ROSTER).member("A1");
    let _up = ann.up(&[]);
    // The last two end an Alert that has yet to come.
    for (number, kind, earlier, then) in [
        (1, "Alert", &[][..], &["1"][..]),
        (3, "Cancel", &[2], &["1"]),
        (2, "Update", &[1], &[]),
        (6, "Cancel", &[5], &[]),
        (5, "Update", &[4], &[]),
    ] {
        assert_eq!(pass_on(&ann, &county(number, kind, earlier)).exit(), 0);
        assert_eq!(standing(&ann), then);
    }
    for late in [county(2, "Update", &[1]), county(4, "Alert", &[])] {
        pass_on(&ann, &late).fails(3, "not_possible");
    }
}

#[test]
fn a_late_update_ends_no_later_message_of_the_same_identifier() {
    let ann = Office::new(ROSTER).member("A1");
    let _up = ann.up(&[]);
    for number in [3, 2] {
        let time = |minute| format!("2027-01-08T11:0{minute}:00+00:00");
        let update = format!(
            "<alert xmlns='urn:oasis:names:tc:emergency:cap:1.2'><identifier>feed</identifier><sender>county</sender>\
             <sent>{}</sent><status>Actual</status><msgType>Update</msgType><scope>Public</scope>\
             <references>county,feed,{}</references><info><event>{number}</event></info></alert>",
            time(number),
            time(number - 1)
        );
        pass_on(&ann, &update).exit();
        assert_eq!(standing(&ann), ["3"]);
    }
}
