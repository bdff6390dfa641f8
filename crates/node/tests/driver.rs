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
