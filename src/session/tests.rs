//! Events that no honest peer can cause, and so no test of the commands.

use std::sync::mpsc;

use muster_node::{Event, Home, Name, Node, ViewNumber};

use super::{Audio, Session, Standby, Subscriber};
use crate::log::LogKeeper;
use crate::report::Report;

#[test]
fn a_fork_is_reported_and_closes_the_microphone_until_the_person_opens_it() {
    let folder = tempfile::tempdir().unwrap();
    let (home, name) = (Home::open(folder.path()).unwrap(), "Ann".parse::<Name>().unwrap());
    let (log, standby) =
        (LogKeeper::start(home.path()).unwrap(), Standby::new(&home, &mut Vec::new()));
    let (device, (finished, _farewell)) = (home.identity().device(), mpsc::channel());
    let session =
        Session::new(name.clone(), device, Audio::Synthetic, None, log, standby, finished);
    let node = Node::start(home, name, "127.0.0.1:0".parse().ok(), session).unwrap();
    let (sink, reports) = Subscriber::new();
    let muted = node.handle().call(|session, cx| {
        session.audience.follow(sink);
        let call = session.start_call(cx, None, false);
        session.choose(cx, call);
        let before = session.calls[&call].muted;
        session.handle_event(cx, call, Event::Forked { view: ViewNumber(7), signers: Vec::new() });
        let after = session.calls[&call].muted;
        session.open_microphone(cx, call).unwrap();
        [before, after, session.calls[&call].muted]
    });
    assert_eq!(muted, Ok([false, true, false]));
    assert!(reports.try_iter().any(|it| matches!(*it, Report::Forked { view: 7, .. })));
}
