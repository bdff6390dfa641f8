//! Those who have no majority talk in a call with a new id, beside the one that is frozen for them.

use std::sync::Arc;

use muster_membership::{Charter, Content};
use muster_node::{Action, CallId, Digest, EpochSecret, Event, Trace, View, ViewNumber};

use super::promises::split;
use super::story::{CALL, Change, Story, change, ms};
use crate::check::sframe::SframeKey;
use crate::record::{Deed, PeerIndex, capture_time, next_sequence};
use crate::report::Promise;

const SECRET: [u8; 32] = [9; 32];
const SIDE: CallId = CallId([9; 16]);

fn as_first(content: Content) -> Arc<View> {
    let number = ViewNumber(1);
    let seats =
        content.seats.iter().map(|seat| muster_node::Seat { since: number, ..(**seat).clone() });
    let seats = seats.map(Arc::new).collect();
    Arc::new(View::unchecked(Content { number, seats, ..content }))
}

/// Peer 0 seals a frame in a relative with these `members`, of whom the `keyed` have its secret.
fn talk_elsewhere(
    story: &mut Story,
    members: &[PeerIndex],
    barred: &[PeerIndex],
    keyed: &[PeerIndex],
) {
    let draft = story.draft(&Change { barred: barred.into(), ..change(3000, &[0], members) });
    let ancestors = vec![(CALL, story.last().number.into())];
    let charter = Arc::new(Charter { call: SIDE, ancestors, ..Charter::clone(&draft.charter) });
    let view = as_first(Content { charter, ..Content::clone(&draft) });
    story.act(3000, 0, Action::Trace(SIDE, Trace::Installed(view.clone(), None)));
    for &peer in keyed {
        let secret = EpochSecret(SECRET.into());
        story.act(3000, peer, Action::Trace(SIDE, Trace::Secret(view.clone(), secret)));
    }
    say(story, &view, 1, &Vec::from_iter(0..members.len() as u8));
}

/// Peer 0 seals a frame under a `view` of the relative, for the seats `to`.
fn say(story: &mut Story, view: &View, key_id: u64, to: &[u8]) {
    let sequence = next_sequence(&story.log.devices[0], ms(3100));
    let Action::Sealed(_, mut frame) = story.seal(0, view, sequence, 0) else { unreachable!() };
    let key = SframeKey::of_view(&SECRET, &view.hash(), key_id);
    frame.sframe = key.seal(key_id, 0, &story.frame(0, sequence).payload);
    frame.to = to.into();
    story.act(3120, 0, Action::Sealed(SIDE, frame));
}

/// Five expel peer 4. Peer 0 is cut off with it and with peer 1, and talks in a side call.
fn broken(members: &[PeerIndex], barred: &[PeerIndex], keyed: &[PeerIndex]) -> Vec<Promise> {
    let mut story = Story::new(5, 4000);
    story.expel(1400, 4, &[0, 1, 2]);
    story.commit(Change { barred: vec![4], ..change(1500, &[0, 1, 2], &[0, 1, 2, 3]) });
    story.deed(2000, split(&[0, 1, 4], &[2, 3]));

    talk_elsewhere(&mut story, members, barred, keyed);
    let report = story.check();
    [Promise::Secrecy, Promise::Minority].into_iter().filter(|it| report.broke(*it)).collect()
}

#[test]
fn one_that_keeps_every_bar_breaks_nothing() {
    assert_eq!(broken(&[0, 1], &[4], &[0, 1]), []);
}

#[test]
fn one_that_forgets_a_bar_breaks_minority_and_then_secrecy() {
    assert_eq!(broken(&[0, 1], &[], &[0, 1]), [Promise::Minority]);
    assert_eq!(broken(&[0, 4], &[], &[0, 4]), [Promise::Secrecy, Promise::Minority]);
}

#[test]
fn its_frames_are_tried_against_the_secrets_of_those_without_a_seat() {
    assert_eq!(broken(&[0, 1], &[4], &[0, 1, 2]), [Promise::Secrecy]);
}

#[test]
fn a_microphone_that_is_cut_off_reaches_the_barred_only_by_its_persons_act() {
    let leaks = |act: fn(&mut Story)| {
        let mut story = Story::new(5, 4000);
        story.press(1100, 0, CALL);
        story.deed(1200, split(&[0, 4], &[1, 2, 3]));
        story.expel(1400, 4, &[1, 2, 3]);
        story.commit(Change { barred: vec![4], ..change(1500, &[1, 2, 3], &[1, 2, 3]) });
        story.act(2990, 0, Action::Event(CALL, Event::Moved { successor: SIDE }));
        act(&mut story);
        talk_elsewhere(&mut story, &[0, 4], &[], &[0, 4]);
        story.check().violations.iter().any(|it| it.detail.contains("nobody had pressed"))
    };
    assert!(leaks(|_| ()));
    assert!(!leaks(|story| story.press(3050, 0, SIDE)));
    assert!(!leaks(|story| story.deed(2500, Deed::Leave(0, 0))));
    // Back in the old call, and heard there.
    assert!(leaks(|story| {
        story.deed(2000, Deed::Leave(0, 0));
        story.deed(2500, Deed::Join(0, 0));
    }));
}

#[test]
fn a_view_that_seats_the_barred_may_name_only_a_drawn_key_that_is_kept_from_them() {
    let leaks = |draw: u64, to: &[u8], keyed: &[PeerIndex]| {
        let mut story = Story::new(5, 4000);
        let old = story.last();
        story.expel(1400, 4, &[0, 1, 2]);
        story.commit(Change { barred: vec![4], ..change(1500, &[0, 1, 2], &[0, 1, 2, 3]) });
        // Peer 0 knows of the bar by the time that it first has this view of a relative.
        let ancestors = vec![(CALL, old.number.into())];
        let charter = Arc::new(Charter { call: SIDE, ancestors, ..Charter::clone(&old.charter) });
        let view = as_first(Content { charter, ..Content::clone(&old) });
        for &peer in keyed {
            story.act(3000, peer, Action::Trace(SIDE, Trace::Installed(view.clone(), None)));
            let key = Trace::SpeakerSecret(view.number, view.hash(), EpochSecret(SECRET.into()));
            story.act(3000, peer, Action::Trace(SIDE, key));
        }
        say(&mut story, &view, draw << 40 | 1, to);
        story.check().violations.iter().any(|it| it.detail.contains("knew to be barred"))
    };
    assert!(!leaks(1, &[1], &[0, 1]));
    assert!(leaks(0, &[1], &[0, 1]), "the view's own key");
    assert!(leaks(1, &[1, 4], &[0, 1]), "meant for the barred");
    assert!(leaks(1, &[1], &[0, 1, 4]), "handed to the barred");
}

#[test]
fn a_closing_leads_a_microphone_only_to_the_members_of_the_view_that_it_closed() {
    let leaks = |step: u8, closed: u32| {
        let mut story = Story::new(4, 4000);
        story.press(1050, 0, CALL);
        story.deed(1100, Deed::Join(4, 0));
        story.commit(change(1100, &[0, 1, 2], &[0, 1, 2, 3, 4]));
        story.deed(1200, split(&[0, 4], &[1, 2, 3]));
        story.expel(1400, 4, &[1, 2, 3]);
        story.commit(Change { barred: vec![4], ..change(1500, &[1, 2, 3], &[1, 2, 3]) });
        story.act(2990, 0, Action::Event(CALL, Event::Moved { successor: SIDE }));
        let draft = story.draft(&change(3000, &[4], &[4, 0]));
        let ancestors = vec![(CALL, ViewNumber(closed).into())];
        let charter = Arc::new(Charter { call: SIDE, ancestors, ..Charter::clone(&draft.charter) });
        let (step, seats) = (Digest([step; 32]), draft.seats[..1].to_vec());
        let first = as_first(Content { charter, step, seats, ..Content::clone(&draft) });
        let number = ViewNumber(2);
        let own = Arc::new(muster_node::Seat { since: number, ..(*draft.seats[1]).clone() });
        let seats = vec![first.seats[0].clone(), own];
        let second = Arc::new(View::unchecked(Content { number, seats, ..Content::clone(&first) }));
        story.act(2900, 4, Action::Trace(SIDE, Trace::Installed(first, None)));
        story.act(3000, 0, Action::Trace(SIDE, Trace::Installed(second.clone(), None)));
        say(&mut story, &second, 1, &[0]);
        story.check().violations.iter().any(|it| it.detail.contains("nobody had pressed"))
    };
    assert!(!leaks(1, 3));
    assert!(leaks(0, 3), "a regroup");
    assert!(leaks(1, 2), "the barred had no seat in that view");
}

/// Three of six are cut off, and are in a side call from 3,000 ms on. Peer 0 presses and talks
/// there, and the others play all but what it says in `lost`.
struct Aside {
    story: Story,
    first: Arc<View>,
}

impl Aside {
    fn new(end: u64, lost: std::ops::Range<u64>) -> Self {
        let mut story = Story::new(6, end);
        story.silent = (1..6).collect();
        story.deed(2000, split(&[0, 1, 2], &[3, 4, 5]));
        // Peer 1 has restarted, so it hears nothing in the frozen call.
        story.deed(2500, Deed::Kill(1));
        story.restart(2600, 1);
        let draft = story.draft(&change(3000, &[0], &[0, 1, 2]));
        let ancestors = vec![(CALL, story.last().number.into())];
        let charter =
            Charter { call: SIDE, side: true, ancestors, ..Charter::clone(&draft.charter) };
        let tickets = vec![muster_node::DeviceId([1; 32])];
        let content = Content { charter: charter.into(), tickets, ..Content::clone(&draft) };
        let first = as_first(content);
        let mut aside = Self { story, first: first.clone() };
        (0..3).for_each(|peer| aside.install(3000, peer, &first));
        aside.story.press(3100, 0, SIDE);
        let device = aside.story.log.devices[0];
        for sequence in next_sequence(&device, ms(3100))..next_sequence(&device, ms(end + 400)) {
            let at = capture_time(&device, sequence).as_micros() / 1000;
            if !lost.contains(&at) {
                let frame = aside.story.frame(0, sequence);
                aside.story.act(at + 30, 1, Action::Play(CALL, device, frame));
            }
        }
        aside
    }

    fn install(&mut self, at: u64, peer: PeerIndex, view: &Arc<View>) {
        let secret = EpochSecret([100 + view.number.0 as u8; 32].into());
        for trace in [Trace::Installed(view.clone(), None), Trace::Secret(view.clone(), secret)] {
            self.story.act(at, peer, Action::Trace(SIDE, trace));
        }
    }

    /// The promises that are broken in the side call.
    fn broken(self) -> Vec<Promise> {
        let violations = self.story.check().violations.into_iter();
        let inside = violations.filter(|it| it.detail.contains("in side call"));
        let mut promises: Vec<_> = inside.map(|it| it.promise).collect();
        promises.dedup();
        promises
    }
}

#[test]
fn a_gap_over_half_a_second_breaks_time_there() {
    assert_eq!(Aside::new(6000, 4000..4480).broken(), []);
    assert_eq!(Aside::new(6000, 4000..4540).broken(), [Promise::Time]);
}

#[test]
fn a_key_that_is_over_two_seconds_late_breaks_time_there() {
    let late_by = |ms: u64| {
        let mut aside = Aside::new(8000, 0..0);
        let (number, previous) = (ViewNumber(2), aside.first.hash());
        let next = Content { number, previous, ..Content::clone(&aside.first) };
        let next = Arc::new(View::unchecked(next));
        for (at, peer) in [(4000, 0), (4030, 1), (4000 + ms, 2)] {
            aside.install(at, peer, &next);
        }
        aside.broken()
    };
    assert_eq!(late_by(1900), []);
    assert_eq!(late_by(2100), [Promise::Time]);
}

#[test]
fn a_listener_that_does_not_get_on_the_air_breaks_progress_there() {
    assert_eq!(Aside::new(16_000, 0..12_000).broken(), []);
    assert_eq!(Aside::new(16_000, 0..14_000).broken(), [Promise::Progress]);
}

#[test]
fn a_dead_member_that_keeps_its_seat_breaks_progress_there_unless_it_took_the_quorum() {
    let with_dead = |dead: &[PeerIndex]| {
        let mut aside = Aside::new(16_000, 0..0);
        dead.iter().for_each(|&peer| aside.story.deed(4000, Deed::Kill(peer)));
        aside.broken()
    };
    assert_eq!(with_dead(&[2]), [Promise::Progress]);
    assert_eq!(with_dead(&[0, 2]), []);
}

#[test]
fn a_channel_owes_one_to_those_who_have_no_quorum() {
    let waits = |end: u64| {
        let mut story = Story::new(4, end);
        story.log.calls[0].channel = true;
        story.deed(2000, split(&[0, 1], &[2, 3]));
        story.deed(2500, Deed::Kill(1));
        story.restart(2600, 1);
        let violations = story.check().violations;
        violations
            .iter()
            .any(|it| it.promise == Promise::Progress && it.detail.contains("side call"))
    };
    assert!(!waits(11_000));
    assert!(waits(14_000));
}

#[test]
fn a_split_in_one_relative_does_not_excuse_a_bridged_pair_in_another() {
    let mut story = Story::new(3, 14_000);
    let draft = story.draft(&change(1500, &[3], &[3, 4]));
    let ancestors = vec![(CALL, story.last().number.into())];
    let charter = Arc::new(Charter { call: SIDE, ancestors, ..Charter::clone(&draft.charter) });
    let relative = as_first(Content { charter, ..Content::clone(&draft) });
    for peer in [3, 4] {
        story.deed(1400, Deed::Join(peer, 0));
        story.act(1500, peer, Action::Trace(SIDE, Trace::Installed(relative.clone(), None)));
    }
    // Peer 2 is on no side, and could relay between 0 and 1. Nobody could between 3 and 4.
    story.deed(2000, split(&[0, 3], &[1, 4]));
    let violations = story.check().violations;
    let is_deaf =
        |detail: &str| detail.starts_with("peer 1 missed") && detail.contains("of peer 0");
    assert!(violations.iter().any(|it| it.promise == Promise::Progress && is_deaf(&it.detail)));
}
