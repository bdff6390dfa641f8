//! The order in which the driver calls an application.

use std::sync::mpsc;

use muster_node::{Action, App, Context, Home, Node};

#[derive(Default)]
struct Events(usize);

impl App for Events {
    fn handle_action(&mut self, _: &mut Context, action: Action) {
        self.0 += usize::from(matches!(action, Action::Event(..)));
    }
}

#[test]
fn the_events_of_one_command_come_before_the_next_command() {
    let folder = tempfile::tempdir().unwrap();
    let (home, name) = (Home::open(folder.path()).unwrap(), || "Ann".parse().unwrap());
    let node = Node::start(home, name(), "127.0.0.1:0".parse().ok(), Events::default()).unwrap();
    let ((go, gate), (tell, told)) = (mpsc::channel(), mpsc::channel());
    // Both run in one wake.
    node.handle().post(move |_, cx| {
        gate.recv().map(|()| cx.peer.start_call(cx.now, name(), false)).unwrap();
    });
    node.handle().post(move |events, _| tell.send(events.0).unwrap());
    go.send(()).unwrap();
    assert!(told.recv().unwrap() > 0);
}

#[test]
fn with_stints_the_vote_waits_until_the_frames_have_been_given_out() {
    use muster_node::{Action, Config, Frame, Identity, Kind, Peer, Random, Time};

    let saves_in_each_round = |has_stints: bool| {
        let mut peer = Peer::new(Config {
            identity: Identity::from_seed(&[1; 32]),
            card: None,
            name: "Ana".parse().unwrap(),
            kind: Kind::Person,
            random: Random::from_seed([2; 32]),
            addresses: Vec::new(),
            probe: Default::default(),
        });
        let now = Time::default();
        let branch_id = peer.start_call(now, "ops".parse().unwrap(), false);
        if has_stints {
            peer.begin_stint();
        }
        peer.speak(now, branch_id, &Frame { sequence: 0, payload: vec![0; 80] }, now).unwrap();
        [(); 2].map(|()| {
            let actions = std::iter::from_fn(|| peer.poll_action(now));
            actions.filter(|it| matches!(it, Action::Save(..))).count()
        })
    };
    assert_eq!([false, true].map(saves_in_each_round), [[1, 0], [0, 1]]);
}
