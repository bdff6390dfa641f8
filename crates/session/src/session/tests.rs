//! Events that no test of the commands can bring about at will.

#![expect(clippy::disallowed_methods, reason = "they run a real peer")]

use std::sync::{Arc, mpsc};

use muster_node::{
    Action, App, Authority, BranchId, Channel, Context, Ending, Event, FRAME_PERIOD, Home,
    Metronome, Name, Node, Person, ViewNumber,
};

use super::call::{CallStage, ShownCall};
use super::{Audio, Session, Setup, Subscriber};
use crate::ports::Bare;
use crate::report::{HowEnded, Report};

fn start(home: Home) -> Node<Session> {
    start_within(home, |session| session)
}

fn start_within<A: App + Send>(home: Home, app: fn(Session) -> A) -> Node<A> {
    let name = "Ann".parse::<Name>().unwrap();
    let setup = Setup {
        name: name.clone(),
        device: home.identity().device(),
        card: home.card(),
        audio: Audio::Synthetic,
        settings: Default::default(),
        sound: None,
        log: None,
        host: Arc::new(Bare),
        finished: mpsc::channel().0,
    };
    let session = Session::new(muster_node::now(), setup);
    Node::start(home, name, "127.0.0.1:0".parse().ok(), app(session)).unwrap()
}

#[test]
fn a_fork_is_reported_and_closes_the_microphone_until_the_person_opens_it() {
    let folder = tempfile::tempdir().unwrap();
    let node = start(Home::open(folder.path()).unwrap());
    let (sink, reports) = Subscriber::new();
    let muted = node.handle().call(|session, cx| {
        session.audience.follow(sink);
        let branch_id = session.start_call(cx, None, false);
        session.choose(cx, branch_id);
        let before = session.calls[&branch_id].muted;
        session.handle_event(
            cx,
            branch_id,
            Event::Forked { view: ViewNumber(7), signers: Vec::new() },
        );
        let after = session.calls[&branch_id].muted;
        session.open_microphone(cx, branch_id).unwrap();
        [before, after, session.calls[&branch_id].muted]
    });
    assert_eq!(muted, Ok([false, true, false]));
    assert!(reports.try_iter().any(|it| matches!(*it, Report::Forked { view: 7, .. })));
}

/// As when the others record a hang-up from before a restart.
#[test]
fn a_channel_is_asked_for_again_at_once_when_its_call_ends_with_no_refusal() {
    let (folder, channel) = (tempfile::tempdir().unwrap(), "MED".parse::<Channel>().unwrap());
    let [name, callsign, organisation] = ["Ann", "A1", "Relief"].map(|it| it.parse().unwrap());
    let person = Person { name, callsign, channels: vec![channel.clone()] };
    let card = Authority::new(organisation, &[1; 32]).card(&person, 0);
    let node = start(Home::enrol(folder.path(), &card).unwrap());
    let is_on = node.handle().call(move |session, cx| {
        session.stays_up = true;
        session.review_channels(cx);
        session.end(*session.on(&channel).unwrap().0, HowEnded::Left, None);
        session.review_channels(cx);
        session.is_on(&channel)
    });
    assert_eq!(is_on, Ok(true));
}

/// As on a slow disk, where the key comes before the view is saved.
#[test]
fn an_urgent_press_that_is_heard_before_the_first_view_is_reported_with_it() {
    let folder = tempfile::tempdir().unwrap();
    let node = start(Home::open(folder.path()).unwrap());
    let (sink, reports) = Subscriber::new();
    let heard = node.handle().call(|session, cx| {
        session.audience.follow(sink);
        session.next_review = Some(cx.now);
        let branch_id = session.start_call(cx, None, false);
        session.handle_event(cx, branch_id, Event::Urgent(muster_node::DeviceId([7; 32]), 1));
    });
    heard.unwrap();
    let next = || reports.recv_timeout(std::time::Duration::from_secs(45)).ok();
    assert!(std::iter::from_fn(next).take(20).any(|it| matches!(*it, Report::Urgent { .. })));
}

/// A speaker on a starved machine, who wakes to a newcomer's seat and to 50 overdue frames.
struct Starved(Session);

impl App for Starved {
    fn handle_action(&mut self, cx: &mut Context, action: Action) {
        self.0.handle_action(cx, action);
    }

    fn permits(&mut self, cx: &mut Context, _action: &Action) -> bool {
        if cx.peer.newest_views().any(|view| view.seats.len() == 2) {
            let start = muster_voice::earlier(cx.now, 50 * FRAME_PERIOD);
            self.0.metronome.get_or_insert(Metronome::new(start));
        }
        true
    }

    fn poll_timeout(&self) -> Option<muster_node::Time> {
        self.0.metronome.as_ref().map(Metronome::due)
    }

    fn handle_timeout(&mut self, cx: &mut Context) {
        self.0.speak_synthetic(cx);
    }
}

#[test]
fn synthetic_frames_that_were_due_before_a_seat_are_not_for_it() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [ann, bob] = folders.each_ref().map(|it| Home::open(it.path()).unwrap());
    let speaker = start_within(ann, |mut session| {
        session.metronome = None;
        Starved(session)
    });
    let branch_id =
        speaker.handle().call(|Starved(it), cx| it.start_call(cx, None, false)).unwrap();
    let ticket = (0..4_500).find_map(|_| {
        std::thread::sleep(std::time::Duration::from_millis(10));
        speaker.with(move |peer, now| peer.invite(now, branch_id)).unwrap().ok()
    });
    let (ear, played) = mpsc::channel();
    let listen = move |_: &mut Context, action| {
        if let Action::Play(_, _, frame) = action {
            _ = ear.send(frame.sequence);
        }
    };
    let newcomer = Node::start(bob, "Bob".parse().unwrap(), "127.0.0.1:0".parse().ok(), listen);
    let newcomer = newcomer.unwrap();
    newcomer.with(move |peer, now| peer.join(now, &ticket.unwrap())).unwrap();
    let next = || played.recv_timeout(std::time::Duration::from_secs(45)).unwrap();
    let first = Vec::from_iter(std::iter::repeat_with(next).take(20));
    assert!(first.iter().all(|sequence| *sequence >= 50), "{first:?}");
}

/// A call at this stage goes on in another branch, which the person `has_asked` for or not. Gives
/// whether it is then shown, and muted.
fn after_a_move((stage, muted): (CallStage, bool), has_asked: bool) -> (bool, bool) {
    let folder = tempfile::tempdir().unwrap();
    let node = start(Home::open(folder.path()).unwrap());
    let moved = node.handle().call(move |session, cx| {
        let from = session.start_call(cx, None, false);
        let to = from.call_id().branch(BranchId([7; 16]));
        session.calls.insert(ShownCall { muted, ..ShownCall::new(from, stage) });
        if has_asked {
            session.want(cx, to);
        }
        session.handle_event(cx, from, Event::Moved { successor: to });
        session.handle_event(cx, from, Event::Ended(Ending::Moved));
        let call = session.calls.get(&to).expect("the call has moved");
        (call.is_shown(), call.muted)
    });
    moved.unwrap()
}

/// As when a gateway is restarted with the ticket of its saved call's relative.
#[test]
fn a_ticket_that_leads_from_a_saved_call_makes_that_the_person_s_and_unmutes_it() {
    for stage in [CallStage::Spare, CallStage::Wanted] {
        assert_eq!(after_a_move((stage, true), true), (true, false));
    }
}

#[test]
fn a_move_that_nobody_asked_for_neither_mutes_nor_unmutes_nor_shows_a_call() {
    for muted in [false, true] {
        assert_eq!(after_a_move((CallStage::Wanted, muted), false), (true, muted));
        assert_eq!(after_a_move((CallStage::Spare, muted), false), (false, muted));
    }
}
