use muster_consensus::{Charter, Content, Seat, ViewNumber};
use muster_node::{Incarnation, Name};

use super::*;

const ME: DeviceId = DeviceId([0; 32]);
const LISTENER: DeviceId = DeviceId([1; 32]);

fn view(devices: &[u8]) -> Arc<View> {
    let name: Name = "x".parse().unwrap();
    let seat = |n: &u8| {
        let (key, kind, stay) = Default::default();
        let (device, incarnation) = (DeviceId([*n; 32]), Incarnation([*n; 32]));
        Arc::new(Seat {
            device,
            stay,
            incarnation,
            key,
            name: name.clone(),
            kind,
            since: ViewNumber(1),
        })
    };
    let seats = devices.iter().map(seat).collect();
    let (ask, rung, channel, ancestors) = Default::default();
    let charter = Charter { branch_id: BranchId([3; 16]), name, ask, rung, channel, ancestors };
    let content = Content { tickets: vec![ME], ..Content::first(charter, seats) };
    Arc::new(View::check(content).unwrap())
}

/// It has said 100 frames, lost its listener, and gone back over the last of them in `back`.
fn repeating(back: Arc<View>) -> Queued {
    let mut queued = Queued::new(Until::Said(1), Message::default());
    queued.follow_listeners(ME, view(&[0, 1]), true);
    (0..100).for_each(|it| queued.delivery.handle_sent(Time::default(), it));
    queued.said = 100;
    queued.follow_listeners(ME, view(&[0, 1]), false);
    queued.follow_listeners(ME, back, true);
    assert_eq!(queued.said, 100 - HINDSIGHT);
    queued
}

#[test]
fn its_speakers_own_return_does_not_cut_a_repeat_short() {
    let mut queued = repeating(view(&[1]));
    queued.follow_listeners(ME, view(&[1, 0]), true);
    assert_eq!(
        (queued.said, queued.delivery.has_reached(&LISTENER)),
        (100 - HINDSIGHT, Some(true))
    );
}

#[test]
fn a_repeat_that_a_newcomer_cuts_short_leaves_a_gap() {
    let mut queued = repeating(view(&[0, 1]));
    queued.follow_listeners(ME, view(&[0, 1, 2]), true);
    assert_eq!((queued.said, queued.delivery.has_reached(&LISTENER)), (100, Some(false)));
}
