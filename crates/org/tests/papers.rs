//! Cards, notices and backups as they arrive: mailed, scanned, cut short and tampered with.

use muster_base::{Random, wire};
use muster_org::*;

fn authority(seed: u8) -> Authority {
    Authority::new("Relief".parse().unwrap(), &[seed; 32])
}

fn person(name: &str, callsign: &str, channels: &[&str]) -> Person {
    let channels = channels.iter().map(|channel| channel.parse().unwrap()).collect();
    Person { name: name.parse().unwrap(), callsign: callsign.parse().unwrap(), channels }
}

fn ann() -> Person {
    person("Ann", "M7", &["MED-1", "LOG"])
}

#[test]
fn a_card_survives_mail() {
    let text = authority(1).card(&ann(), 0).text();
    let quoted: String = text
        .as_bytes()
        .chunks(60)
        .map(|line| format!("> {}\r\n", str::from_utf8(line).unwrap()))
        .collect();
    let mailed = format!("Here is your Muster card 1 of 1:\n“{}”\nThanks", quoted.to_lowercase());
    assert_eq!(mailed.parse::<Card>().unwrap().text(), text);
}

#[test]
fn a_mangled_paper_is_refused_or_is_the_same_paper() {
    let mut register = Register::new(authority(1));
    let card = register.card(&ann());
    register.record(card.credential());
    let notice = register.revoke(card.credential()).unwrap();
    let mut random = Random::from_seed([7; 32]);
    let mut mangle = |text: &str| {
        let mut bytes = text.as_bytes().to_vec();
        for _ in 0..=random.below(3) {
            let (at, letter) = (random.below(bytes.len()), b"AZ27 1\xff"[random.below(7)]);
            match random.below(4) {
                0 => bytes[at] = letter,
                1 => bytes.insert(at, letter),
                2 => bytes.truncate(at + 1),
                _ => bytes.swap(at, at.saturating_sub(1)),
            }
        }
        String::from_utf8_lossy(&bytes).into_owned()
    };
    let mut refused = 0;
    for _ in 0..2_000 {
        match mangle(&card.text()).parse::<Card>() {
            Ok(read) => assert_eq!(read.text(), card.text()),
            Err(_) => refused += 1,
        }
        assert!(Notice::find_all(&mangle(&notice.text())).iter().flatten().all(|it| *it == notice));
        if let Ok(read) = mangle(&register.text()).parse::<Register>() {
            assert_eq!(read.authority().id(), register.authority().id());
        }
    }
    assert!(refused > 1_500, "{refused}");
}

#[test]
fn no_bit_of_a_credential_or_notice_can_be_changed() {
    let card = authority(1).card(&ann(), 0);
    let notice = authority(1).revoke(card.credential());
    let flips = |bytes: Vec<u8>| {
        (0..bytes.len() * 8).map(move |bit| {
            let mut bytes = bytes.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        })
    };
    assert!(card.recognises(card.credential()) && card.heeds(&notice));
    for bytes in flips(wire::encode(card.credential())) {
        // A channel's letter case is no part of it.
        let changed = wire::decode::<Credential>(&bytes).filter(|it| it != card.credential());
        assert!(changed.is_none_or(|changed| !card.recognises(&changed)));
    }
    for bytes in flips(wire::encode(&notice)) {
        assert!(wire::decode(&bytes).is_none_or(|changed| !card.heeds(&changed)));
    }
}

#[test]
fn an_organisation_of_the_same_name_counts_for_nothing() {
    let (ours, theirs) = (authority(1).card(&ann(), 0), authority(2).card(&ann(), 0));
    assert!(!ours.recognises(theirs.credential()));
    assert!(!ours.heeds(&authority(2).revoke(ours.credential())));
    assert_ne!(ours.secret(), theirs.secret());
}

#[test]
fn a_key_follows_the_person_and_not_the_channels() {
    let device = |person: Person, issue| authority(1).card(&person, issue).identity().device();
    assert_eq!(device(ann(), 0), device(person("ANN", "m7", &[]), 0));
    for other in
        [device(ann(), 1), device(person("Bo", "M7", &[]), 0), device(person("Ann", "M8", &[]), 0)]
    {
        assert_ne!(other, device(ann(), 0));
    }
}

#[test]
fn only_a_channels_people_know_its_secret() {
    let (ann, bo) =
        (authority(1).card(&ann(), 0), authority(1).card(&person("Bo", "L1", &["log"]), 0));
    let (log, med) = ("LOG".parse().unwrap(), "MED-1".parse().unwrap());
    assert_eq!((ann.secret(), ann.channel_secret(&log)), (bo.secret(), bo.channel_secret(&log)));
    assert_eq!(bo.channel_secret(&med), None);
    assert!(
        ![Some(bo.secret()), bo.channel_secret(&log), None].contains(&ann.channel_secret(&med))
    );
}

#[test]
fn paging_gives_exactly_what_is_missing() {
    let notice = |n| {
        authority(1).revoke(authority(1).card(&person("P", &format!("C{n}"), &[]), 0).credential())
    };
    let all: Vec<_> = (0..400).map(notice).collect();
    let mut random = Random::from_seed([9; 32]);
    for (our_share, their_share) in [(0, 100), (100, 0), (99, 100), (50, 50), (90, 10), (100, 100)]
    {
        let mut some = |share| all.iter().filter(|_| random.below(100) < share).cloned().collect();
        let (mut ours, theirs): (Notices, Notices) = (some(our_share), some(their_share));
        let union: Notices = theirs.iter().chain(ours.iter()).cloned().collect();
        let (mut next, mut repeated) = (Some(NoticeList::default()), 0);
        while let Some(from) = next {
            let missing;
            (missing, next) = theirs.missing_from(&ours.page(from), 900);
            // Only the first few are given unasked.
            repeated += missing.into_iter().filter(|notice| !ours.insert(notice.clone())).count();
        }
        assert!(ours.iter().eq(union.iter()) && ours.summary() == union.summary() && repeated <= 3);
    }
}

#[test]
fn a_backup_with_any_bit_flipped_is_refused_or_whole() {
    let mut register = Register::new(authority(1));
    register.declare(["MED-1".parse().unwrap()].into());
    register.record_rights(register.card(&ann()).credential().device, "deputy".parse().unwrap());
    let text = register.text();
    for bit in 0..8 * text.len() {
        let mut bytes = text.as_bytes().to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        if let Ok(read) = Register::read_whole(&String::from_utf8_lossy(&bytes)) {
            assert_eq!(read.text(), text, "bit {bit}");
        }
    }
}

#[test]
fn a_card_with_rights_is_taken_whole_or_not_at_all() {
    let (office, rights) = (authority(1), "Orders; watch".parse().unwrap());
    let plain = office.card(&ann(), 0);
    let teams = Teams::from_iter([&**plain.credential()]);
    let card = office.warrant(plain.clone(), rights, &teams);
    assert!(card.text().starts_with("MUSTERCARD2") && plain.warrant().is_none());
    let [whole, scanned] = [card.text(), card.short_text()].map(|it| it.parse::<Card>().unwrap());
    assert_eq!((whole.teams(), scanned.teams()), (Some(&teams), None));
    assert!(scanned.may(Right::Orders) && scanned.may(Right::Watch) && !scanned.may(Right::Deputy));

    let mut warrant = card.warrant().unwrap().clone();
    assert!(warrant.grants(office.id(), Right::Orders));
    assert!(!warrant.grants(authority(2).id(), Right::Orders));
    warrant.rights = "deputy".parse().unwrap();
    assert!(!warrant.grants(office.id(), Right::Deputy));

    let text = card.text();
    for at in 0..text.len() {
        let other = if &text[at..=at] == "U" { "V" } else { "U" };
        assert!(text[..at].parse::<Card>().is_err(), "cut at {at}");
        assert!([&text[..at], other, &text[at + 1..]].concat().parse::<Card>().is_err(), "{at}");
    }
}

#[test]
fn a_card_of_the_last_release_is_refused_if_a_part_is_cut_or_damaged() {
    let text = include_str!("../../../tests/saved/9-plan/Dee/card");
    assert!(text.parse::<Card>().unwrap().is_deputy());
    // Its first one or two papers alone are a card without rights, and its QR code.
    let whole = ["MUSTERWARRANT", "MUSTERTEAMS"].map(|it| text.find(it).unwrap());
    for at in 0..text.trim_end().len() {
        let other = if &text[at..=at] == "U" { "V" } else { "U" };
        assert_eq!(text[..at].parse::<Card>().is_ok(), whole.contains(&at), "cut at {at}");
        assert!([&text[..at], other, &text[at + 1..]].concat().parse::<Card>().is_err(), "{at}");
    }

    let borrowed = authority(1).card(&ann(), 0).text().to_string() + &text[whole[0]..];
    assert_eq!(borrowed.parse::<Card>().err(), Some(PaperError::Forged("card")));
}
