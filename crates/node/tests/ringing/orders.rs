//! Orders, among devices that stand in for each other badly: forged, replayed and revoked.

use muster_node::*;

use crate::introductions::{enrol, revoke, start, together, via};
use crate::lan::{Lan, card_for};

const POST: usize = 0;

fn dispatcher(office: &Authority, rights: &str) -> Card {
    let team = [1, 2, 3].map(|it| card_for(office, "Ana", &format!("MED-{it}"), &["MED"]));
    let teams = Teams::from_iter(team.iter().map(|it| &**it.credential()));
    office.warrant(card_for(office, "Post", "P", &[]), rights.parse().unwrap(), &teams)
}

/// A post that is on no channel, and a team of three of whom only the first asks it.
fn camp(seed: u8) -> Lan {
    let mut lan = Lan::of(&[], seed);
    let card = dispatcher(&lan.authority, "orders");
    start(&mut lan, card);
    for (who, other) in [(1, POST), (2, 1), (3, 1)] {
        enrol(&mut lan, "Ana", &["MED"]);
        via(&mut lan, who, other);
    }
    lan.within(10_000, |lan| together(lan, &[1, 2, 3]));
    lan
}

fn words(text: &str) -> Draft {
    Draft { text: Some(text.into()), ..Draft::default() }
}

fn held(lan: &Lan, who: usize, id: OrderId) -> Option<&HeldOrder> {
    lan.devices[who].peer.orders().get(id)
}

#[test]
fn the_longest_order_its_voice_and_the_answers_get_through_heavy_loss() {
    for seed in 0..5 {
        let mut lan = camp(seed);
        lan.loss = 15;
        let voice = Vec::from_iter((0..MAX_VOICE).map(|it| it as u8));
        let draft = Draft { voice: Some(voice.clone()), ..words(&"Ж".repeat(1_000)) };
        let id = lan.act(POST, |peer, _| peer.write_order(draft)).unwrap().id();
        lan.within(15_000, |lan| {
            (1..4).all(|who| held(lan, who, id).is_some_and(|it| it.is_shown))
        });
        let has_voice =
            |lan: &Lan, who| held(lan, who, id).unwrap().voice.as_deref() == Some(&voice);
        lan.within(60_000, |lan| (1..4).all(|who| has_voice(lan, who)));
        let count =
            |lan: &Lan| OrderCount::of(held(lan, POST, id).unwrap(), lan.devices[POST].peer.roll());
        for who in 1..4 {
            assert!(!count(&lan).is_complete());
            assert!(lan.act(who, |peer, _| peer.orders_mut().acknowledge(id)));
            lan.within(15_000, |lan| count(lan).acknowledged == who);
            assert_eq!(count(&lan).is_complete(), who == 3);
        }
        revoke(&mut lan, 3, POST);
        assert_eq!((count(&lan).acknowledged, count(&lan).teams[0].unseen), (2, 1));
    }
}

#[test]
fn only_an_order_that_the_right_card_has_signed_is_read() {
    let (ours, theirs) = (Lan::of(&[], 0).authority, Lan::of(&[], 1).authority);
    let write =
        |card: &Card| Shelf::new(card.identity().device()).write(card, words("Evacuate"), [0; 8]);
    let bytes = write(&dispatcher(&ours, "orders")).unwrap().signed();
    assert!(Order::read(&bytes, ours.id()).is_some());
    assert!(
        Order::read(&write(&dispatcher(&theirs, "orders")).unwrap().signed(), ours.id()).is_none()
    );
    assert_eq!(write(&dispatcher(&ours, "watch deputy")).err(), Some(OrderError::NoRight));
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        assert!(Order::read(&changed, ours.id()).is_none(), "byte {at}");
    }
}

#[test]
fn somebody_who_missed_a_cancel_alarms_no_newcomer() {
    let mut lan = camp(0);
    let id = lan.act(POST, |peer, _| peer.write_order(words("Evacuate"))).unwrap().id();
    lan.within(1_000, |lan| held(lan, 3, id).is_some());
    lan.unplugged.insert(3);
    // Each later cancel stands for the first.
    let mut last = id;
    for _ in 0..20 {
        lan.act(POST, |peer, _| peer.write_order(Draft { ends: vec![last], ..Draft::default() }))
            .unwrap();
        lan.advance(300);
        last = lan.act(POST, |peer, _| peer.write_order(words("Drill"))).unwrap().id();
    }
    let newcomer = enrol(&mut lan, "Di", &["MED"]);
    via(&mut lan, newcomer, 1);
    lan.within(10_000, |lan| held(lan, newcomer, last).is_some());
    lan.advance(500);
    let shelf = lan.devices[newcomer].peer.orders();
    assert_eq!((shelf.all().count(), shelf.cancels().count()), (1, 1));
    lan.unplugged.clear();
    lan.within(15_000, |lan| !held(lan, 3, id).unwrap().stands());
    lan.advance(3_000);
    assert!(held(&lan, newcomer, id).is_none());
}

#[test]
fn a_revoked_device_gets_no_order_and_a_revoked_sender_s_goes_no_further() {
    let mut lan = camp(0);
    [POST, 1, 2].into_iter().for_each(|told| revoke(&mut lan, 3, told));
    let id = lan.act(POST, |peer, _| peer.write_order(words("Evacuate"))).unwrap().id();
    lan.advance(5_000);
    assert_eq!([1, 2, 3].map(|who| held(&lan, who, id).is_some()), [true, true, false]);

    let newcomer = enrol(&mut lan, "Di", &["MED"]);
    [1, 2].into_iter().for_each(|told| revoke(&mut lan, POST, told));
    via(&mut lan, newcomer, 1);
    lan.within(10_000, |lan| together(lan, &[1, 2, newcomer]));
    lan.advance(3_000);
    assert!(held(&lan, newcomer, id).is_none());
    assert!(held(&lan, 1, id).is_some_and(|it| it.is_disowned && it.stands()));
}

#[test]
fn a_watcher_who_was_long_away_gets_a_summary_that_has_not_changed() {
    let mut lan = Lan::of(&[], 0);
    let card = dispatcher(&lan.authority, "watch");
    start(&mut lan, card);
    enrol(&mut lan, "Ana", &["MED"]);
    via(&mut lan, 1, POST);
    use muster_node::Tidings;
    let tidings = |is_news| if is_news { Tidings::News } else { Tidings::Same };
    lan.act(POST, |peer, _| peer.set_watching(true)).unwrap();
    let (watch, channel) =
        (lan.devices[POST].peer.watches().next().unwrap().id(), "MED".parse().unwrap());
    let is_watched = |lan: &Lan| lan.devices[1].peer.watches().count() == 1;
    let mut pulses = Pulses::default();
    for is_news in [true, false] {
        lan.within(60_000, is_watched);
        // The poster forgets what has lapsed when it next writes.
        lan.advance(1_000);
        lan.act(1, |peer, now| {
            peer.post_summary(now, (watch, &channel), b"well", tidings(is_news))
        });
        lan.advance(1_000);
        let peer = &mut lan.devices[POST].peer;
        let (key, post) = peer.orders().own_watch().unwrap().posts.iter().next().unwrap();
        let opened = peer.open_summary(watch, key, &post.sealed.clone()).unwrap();
        let (_, post) = peer.orders().own_watch().unwrap().posts.iter().next().unwrap();
        assert!(opened.bytes == b"well" && pulses.take(opened.pulse_key, post));

        lan.unplugged.insert(POST);
        lan.advance(90_000);
        assert!(!is_watched(&lan));
        lan.unplugged.clear();
    }
}

#[test]
fn a_long_order_and_its_answers_cross_a_narrow_path_to_an_introducer() {
    let mut lan = camp(0);
    lan.widths.extend((1..4).flat_map(|who| [((POST, who), 528), ((who, POST), 528)]));
    let id = lan.act(POST, |peer, _| peer.write_order(words(&"Ж".repeat(1_000)))).unwrap().id();
    lan.within(5_000, |lan| {
        held(lan, POST, id).unwrap().tally.has_heard_from(&"MED".parse().unwrap())
    });
    assert!((1..4).all(|who| held(&lan, who, id).is_some()));
}
