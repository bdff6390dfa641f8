//! Notes among members who each reach only a few others.

use muster_lab::sim::Incident;

use super::{alerts, count, held, texts};

const SILENT: &str = "media = { talk = 'turns', talkers = 0, arrivals = 'listen' }";

/// Eight people, each in range of two neighbours only, in an order that the `seed` decides. As many others
/// have vanished, so nobody can be dropped. Gives the one at an end.
fn line_of_eight(seed: usize) -> (Incident, String) {
    let mut call = Incident::with_settings(16, &format!("seed = {seed}\n{SILENT}"));
    let place = move |peer: usize| (3 * peer + seed) % 8;
    call.advance(2_000).make("8-15", "kill");
    call.drop_datagrams(move |from, to, _| place(from).abs_diff(place(to)) > 1).advance(10_000);
    (call, (0..8).find(|it| place(*it) == 0).unwrap().to_string())
}

#[test]
fn an_alert_and_its_cancel_cross_a_line_in_a_second_a_hop() {
    for seed in 0..6 {
        let (mut call, end) = line_of_eight(seed);
        call.make(&end, "alert").within(7_000, |call| (0..8).all(|it| alerts(call, it) == 1));
        call.advance(3_000).make(&end, "cancel");
        call.within(7_000, |call| (0..8).all(|it| alerts(call, it) == 0));
    }
}

#[test]
fn a_text_crosses_a_line() {
    for seed in 0..6 {
        let (mut call, end) = line_of_eight(seed);
        call.make(&end, "text").within(40_000, |call| (0..8).all(|it| texts(call, it).len() == 1));
    }
}

#[test]
fn receipts_and_acknowledgements_come_back_along_a_line() {
    for seed in 0..3 {
        let (mut call, end) = line_of_eight(seed);
        let author = end.parse().unwrap();
        call.make(&end, "text").make(&end, "alert").advance(7_000);
        for reader in (0..8).filter(|it| *it != author) {
            call.make(&reader.to_string(), "acknowledge");
        }
        let answers = |call: &mut _| held(call, author, |it| Some(it.answers().len()))[1];
        call.within(3_000, |call| answers(call) == 7);
        call.within(35_000, |call| count(call, author).0 == 7);
    }
}

/// The writer finds the bridge by luck, which is over 10 s away on two tries of five.
#[test]
fn a_text_is_in_time_for_a_reader_behind_one_bridge() {
    let is_late = |seed| {
        let mut call = Incident::with_settings(30, &format!("seed = {seed}\n{SILENT}"));
        let mut ring = Vec::from_iter(2..30);
        ring.sort_by_key(|it| call.device(*it));
        let [reader, bridge, writer] = [0, 6, 14].map(|it| ring[it]);
        call.talk("1", true).advance(2_000).drop_datagrams(move |from, to, _| {
            [from, to].contains(&reader) && ![from, to].contains(&bridge)
        });
        call.advance(4_000).make(&writer.to_string(), "text").advance(10_000);
        assert!(call.members(reader).len() == 30 && call.hears(reader, 1), "seed {seed}");
        texts(&mut call, reader).is_empty()
    };
    let late = (0..32).find(|seed| is_late(*seed));
    muster_known::issue("A text is slow through one relay", "it is late", || {
        assert_eq!(late, None, "it is late");
    });
}
