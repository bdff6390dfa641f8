//! The log under a session, in a case that no test of the commands can bring about at will.

use std::sync::{Arc, mpsc};

use muster_node::{Action, App, Event, Home, Name, Node};
use muster_session::ports::Bare;
use muster_session::session::{Audio, ControlRequest, Session, Setup, Subscriber};

use super::LogKeeper;

/// As at a move, where the view is shown at once, and the steps that led to it come next.
#[test]
fn what_is_heard_before_the_log_is_told_of_its_call_has_a_row() {
    let folder = tempfile::tempdir().unwrap();
    let (home, name) = (Home::open(folder.path()).unwrap(), "Ann".parse::<Name>().unwrap());
    let setup = Setup {
        name: name.clone(),
        device: home.identity().device(),
        card: None,
        audio: Audio::Synthetic,
        settings: Default::default(),
        sound: None,
        log: Some(Box::new(LogKeeper::start(home.path()).unwrap())),
        host: Arc::new(Bare),
        finished: mpsc::channel().0,
    };
    let session = Session::new(muster_node::now(), setup);
    let node = Node::start(home, name, "127.0.0.1:0".parse().ok(), session).unwrap();
    let listen = node.address();
    let heard = node.handle().call(move |session, cx| {
        let request = ControlRequest::Call { title: None, ask: false, new: true };
        session.begin(cx, listen, &[], request, Subscriber::new().0);
        let view = cx.peer.newest_views().next().unwrap();
        let (branch_id, me) = (view.branch_id(), cx.peer.device());
        session.handle_action(cx, Action::Event(branch_id, Event::View(view)));
        session.handle_action(cx, Action::Event(branch_id, Event::Urgent(me, 1)));
    });
    heard.unwrap();
    let log = (0..4_500).find_map(|_| {
        std::thread::sleep(std::time::Duration::from_millis(10));
        let log = std::fs::read_to_string(folder.path().join("log/00000001.jsonl"));
        log.ok().filter(|it| it.contains(r#""entry":"link""#))
    });
    assert!(log.unwrap().contains(r#""entry":"urgent""#));
}
