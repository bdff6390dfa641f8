use std::fs;
use std::time::Instant;

use muster_node::{Action, Authority, Card, Config, Person, Probe, Random};
use tempfile::TempDir;

use super::*;
use crate::Provenance;
use crate::files::Reading;

/// A card holder alone in a call, whose log has been told of its first view.
struct Desk {
    log: LogKeeper,
    peer: Peer,
    branch_id: BranchId,
    committed: Event,
    home: TempDir,
}

fn card(number: u32) -> Card {
    let channels = (0..16).map(|at| format!("SALTMARSH-SECTOR-{at}").parse().unwrap()).collect();
    let name: muster_node::Name = format!("R{number}").parse().unwrap();
    let person = Person { name: name.clone(), callsign: name, channels };
    Authority::new("Relief".parse().unwrap(), &[1; 32]).card(&person, 0)
}

fn config(card: Card) -> Config {
    Config {
        identity: card.identity().clone(),
        card: Some(card),
        name: "Desk".parse().unwrap(),
        kind: muster_node::Kind::Person,
        random: Random::from_seed([1; 32]),
        addresses: Vec::new(),
        probe: Probe::default(),
    }
}

fn at(ms: u64) -> Time {
    Time::from_micros(1_000 * ms)
}

impl Desk {
    fn new() -> Self {
        let mut peer = Peer::new(config(card(0)));
        let branch_id = peer.start_call(at(0), "Desk".parse().unwrap(), false);
        let committed = loop {
            match peer.poll_action(at(0)).unwrap() {
                Action::Event(_, event @ Event::Committed(_)) => break event,
                Action::Save(branch_id, _) => peer.handle_saved(at(0), branch_id, true),
                _ => {}
            }
        };
        let home = tempfile::tempdir().unwrap();
        let mut log = LogKeeper::start(home.path()).unwrap();
        log.handle_event(&peer, branch_id, &committed);
        Self { log, peer, branch_id, committed, home }
    }

    fn see_cards(&mut self, count: u32) {
        for credential in (1..=count).map(|number| card(number).credential().clone()) {
            self.log.show(
                self.branch_id,
                credential.device,
                Paper::Card,
                LogEntry::Card { credential },
            );
        }
    }

    fn hear(&mut self, ms: std::ops::Range<u64>) {
        for now in ms.step_by(20) {
            self.log.handle_frame(
                at(now),
                (self.branch_id, DeviceId([7; 32])),
                now as u32 / 20,
                &|| None,
            );
            if now % 1_000 == 980 {
                self.log.review(at(now));
            }
        }
    }

    fn stop(self) -> TempDir {
        self.home
    }
}

fn entries(home: &Path) -> Vec<LogEntry> {
    let Reading { lines, damaged, .. } = Reading::of_home(home).unwrap();
    assert_eq!(damaged, [""; 0]);
    lines.into_iter().map(|line| line.entry).collect()
}

fn talk(home: &Path) -> Vec<u64> {
    let ms = |entry| if let LogEntry::Spoke { ms, .. } = entry { Some(ms) } else { None };
    entries(home).into_iter().filter_map(ms).collect()
}

fn cards(home: &Path) -> usize {
    entries(home).iter().filter(|entry| matches!(entry, LogEntry::Card { .. })).count()
}

fn eventually(mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(45), "it never happened");
        thread::sleep(muster_node::FRAME_PERIOD);
    }
}

#[test]
fn more_cards_than_fill_a_file_push_nothing_out() {
    let mut desk = Desk::new();
    desk.hear(0..500);
    desk.log.review(at(2_000));
    desk.see_cards(2_200);
    let home = desk.stop();
    assert_eq!(talk(home.path()), [500]);
    assert!(home.path().join("log/00000003.jsonl").exists());
    assert!(!home.path().join("log/00000005.jsonl").exists());
}

#[test]
fn a_new_file_repeats_only_the_cards_of_the_seated_and_a_returner_s_is_written_again() {
    let mut desk = Desk::new();
    desk.see_cards(5);
    desk.log.handle_event(&desk.peer, desk.branch_id, &desk.committed);
    let links = |home: &Path| entries(home).iter().filter(|it| !it.is_paper()).count();
    eventually(|| links(desk.home.path()) == 2);
    fs::remove_dir_all(desk.home.path().join("log")).unwrap();
    desk.see_cards(1);
    assert_eq!(cards(desk.stop().path()), 2);
}

#[test]
fn a_sleep_is_not_talk() {
    let mut desk = Desk::new();
    desk.hear(0..500);
    desk.hear(10_000..10_100);
    assert_eq!(talk(desk.stop().path()), [500, 100]);
}

#[test]
fn talk_that_goes_on_survives_a_crash_and_is_counted_once() {
    let mut desk = Desk::new();
    desk.hear(0..25_000);
    eventually(|| talk(desk.home.path()) == [25_000]);
    let crashed = tempfile::tempdir().unwrap();
    fs::create_dir(crashed.path().join("log")).unwrap();
    let copy = |from: &Path, name| fs::copy(from.join(name), crashed.path().join(name)).unwrap();
    copy(desk.home.path(), "log/00000001.jsonl");
    // The second time, the crash comes between saving the log and saving the talk that goes on.
    for _ in 0..2 {
        copy(desk.home.path(), "log/talking");
        assert_eq!(talk(crashed.path()), [25_000]);
        drop(LogKeeper::start(crashed.path()).unwrap());
        fs::remove_file(crashed.path().join("log/talking")).unwrap();
        assert_eq!(talk(crashed.path()), [25_000]);
    }
    desk.hear(25_000..26_000);
    assert_eq!(talk(desk.stop().path()), [26_000]);
}

#[test]
fn a_card_or_an_end_that_finds_the_queue_full_is_offered_again() {
    let mut desk = Desk::new();
    let (mut other, _unread) = mpsc::sync_channel(0);
    let mut stall_or_resume =
        |desk: &mut Desk| std::mem::swap(&mut desk.log.writer.as_mut().unwrap().0, &mut other);
    for _ in 0..2 {
        stall_or_resume(&mut desk);
        desk.see_cards(1);
    }
    stall_or_resume(&mut desk);
    desk.log.end(desk.branch_id);
    assert!(matches!(desk.log.review(at(0)), Some(Err(_))));
    stall_or_resume(&mut desk);
    assert_eq!(desk.log.review(at(0)), Some(Ok(())));
    let home = desk.stop();
    assert_eq!(cards(home.path()), 2);
    assert!(matches!(entries(home.path()).pop(), Some(LogEntry::Ended)));
}

#[test]
fn a_disk_that_fails_for_a_while_is_reported_and_loses_nothing() {
    let mut desk = Desk::new();
    let (home, folder) = (tempfile::tempdir().unwrap(), "log");
    fs::write(home.path().join(folder), "in the way").unwrap();
    desk.log = LogKeeper::start(home.path()).unwrap();
    desk.log.handle_event(&desk.peer, desk.branch_id, &desk.committed);
    desk.hear(0..500);
    eventually(|| matches!(desk.log.review(at(2_000)), Some(Err(_))));
    fs::remove_file(home.path().join(folder)).unwrap();
    eventually(|| desk.log.review(at(2_000)) == Some(Ok(())));
    assert_eq!((cards(home.path()), talk(home.path())), (1, vec![500]));
}

#[test]
fn a_folder_that_is_moved_away_during_talk_takes_no_later_line_with_it() {
    let mut desk = Desk::new();
    eventually(|| !entries(desk.home.path()).is_empty());
    fs::rename(desk.home.path().join("log"), desk.home.path().join("trash")).unwrap();
    desk.hear(0..500);
    assert_eq!(talk(desk.stop().path()), [500]);
}

#[test]
fn a_folder_that_is_deleted_during_talk_leaves_no_lost_file() {
    let mut desk = Desk::new();
    eventually(|| !entries(desk.home.path()).is_empty());
    eventually(|| fs::remove_dir_all(desk.home.path().join("log")).is_ok());
    fs::create_dir_all(desk.home.path().join("log")).unwrap();
    desk.hear(0..500);
    assert_eq!(talk(desk.stop().path()), [500]);
}

fn text(id: u32) -> LogEntry {
    let note = Provenance { id: Some(format!("{id:016x}")), ..Provenance::default() };
    LogEntry::Text {
        device: "07".into(),
        text: "Gave 10 mg".into(),
        note,
        speaker: None,
        proof: None,
    }
}

fn texts(home: &Path) -> usize {
    entries(home).iter().filter(|entry| matches!(entry, LogEntry::Text { .. })).count()
}

#[test]
fn talk_that_waited_through_a_stall_has_its_own_lengths() {
    let mut desk = Desk::new();
    for sequence in (0..50).chain(150..175) {
        desk.log.handle_frame(at(9_000), (desk.branch_id, DeviceId([7; 32])), sequence, &|| None);
    }
    assert_eq!(talk(desk.stop().path()), [1_000, 500]);
}

#[test]
fn talk_that_begins_before_its_speaker_s_seat_is_chosen_bears_its_voice() {
    let mut desk = Desk::new();
    for sequence in 0..40 {
        let incarnation = || (sequence > 2).then_some(Incarnation([1; 32]));
        desk.log.handle_frame(at(0), (desk.branch_id, DeviceId([7; 32])), sequence, &incarnation);
    }
    let frames = entries(desk.stop().path()).into_iter().filter_map(|entry| match entry {
        LogEntry::Spoke { frames, .. } => frames.map(|it| (it.voice, it.first, it.last)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(frames), [(Some(0x0101_0101), 0, 39)]);
}

#[test]
fn a_speaker_who_restarts_at_once_begins_a_new_transmission() {
    let mut desk = Desk::new();
    for (life, sequence) in [1, 2].into_iter().flat_map(|life| (0..40).map(move |it| (life, it))) {
        let incarnation = || Some(Incarnation([life; 32]));
        desk.log.handle_frame(at(0), (desk.branch_id, DeviceId([7; 32])), sequence, &incarnation);
    }
    assert_eq!(talk(desk.stop().path()), [800, 800]);
}

#[test]
fn a_saved_text_that_a_crash_kept_from_the_log_gets_its_row_unless_the_past_was_deleted() {
    let mut desk = Desk::new();
    let held = |desk: &mut Desk, count| {
        let branch_id = desk.branch_id;
        desk.log.send(ToWriter::Held(Box::new((0..count).map(move |id| (branch_id, text(id))))));
    };
    held(&mut desk, 0);
    desk.log.note(Moment::now(), desk.branch_id, LogNews::Entry(text(0)));
    for (is_deleted, expected) in [(false, 2), (false, 2), (true, 0)] {
        let elsewhere = tempfile::tempdir().unwrap();
        desk.log = LogKeeper::start(elsewhere.path()).unwrap();
        if is_deleted {
            fs::remove_dir_all(desk.home.path().join("log")).unwrap();
        }
        desk.log = LogKeeper::start(desk.home.path()).unwrap();
        desk.log.handle_event(&desk.peer, desk.branch_id, &desk.committed);
        held(&mut desk, 2);
        desk.log = LogKeeper::start(elsewhere.path()).unwrap();
        assert_eq!(texts(desk.home.path()), expected);
    }
}

#[test]
fn what_a_failing_disk_makes_the_log_give_up_is_admitted_and_spares_the_texts() {
    let mut desk = Desk::new();
    let home = tempfile::tempdir().unwrap();
    fs::write(home.path().join("log"), "in the way").unwrap();
    desk.log = LogKeeper::start(home.path()).unwrap();
    desk.log.handle_event(&desk.peer, desk.branch_id, &desk.committed);
    let bulky = LogEntry::Moved { successor: "a".repeat(1 << 20) };
    for entry in [text(0)].into_iter().chain(vec![bulky; 6]) {
        desk.log.note(Moment::now(), desk.branch_id, LogNews::Entry(entry));
    }
    // The writer has taken those once there has been room for all of these.
    (0..=QUEUE).for_each(|_| desk.log.writer.as_ref().unwrap().0.send(ToWriter::Hurry).unwrap());
    fs::remove_file(home.path().join("log")).unwrap();
    drop(desk);
    assert_eq!(texts(home.path()), 1);
    assert!(entries(home.path()).iter().any(|it| matches!(it, LogEntry::Lost)));
}

#[test]
fn the_board_is_to_keep_all_that_has_come_since_the_disk_began_to_fail() {
    let mut desk = Desk::new();
    let home = tempfile::tempdir().unwrap();
    fs::write(home.path().join("log"), "in the way").unwrap();
    desk.log = LogKeeper::start(home.path()).unwrap();
    desk.log.handle_event(&desk.peer, desk.branch_id, &desk.committed);
    let kept_since = |desk: &mut Desk, now| desk.log.progress.review(at(now), true);
    kept_since(&mut desk, 1_000);
    eventually(|| matches!(desk.log.review(at(2_000)), Some(Err(_))));
    assert_eq!([2_000, 3_000].map(|now| kept_since(&mut desk, now)), [at(0); 2]);
    fs::remove_file(home.path().join("log")).unwrap();
    eventually(|| kept_since(&mut desk, 4_000) == at(4_000));
}

#[test]
fn an_alert_verifies_wherever_it_was_raised() {
    let (mut desk, mut random) = (Desk::new(), Random::from_seed([2; 32]));
    for second in 0..50 {
        let [latitude, longitude] =
            [(); 2].map(|()| f64::from(i32::from_le_bytes(random.bytes())) / 24e6);
        let (height, accuracy) = (Some(longitude as f32), Some(latitude.abs() as f32));
        let place = muster_node::Position { latitude, longitude, height, accuracy, age: 0 };
        let alert = (muster_node::Body::alert(Some(place), false), 0);
        let note = desk.peer.write_note(at(2_000 * second), desk.branch_id, alert, None).unwrap();
        desk.log.handle_note(&desk.peer, desk.branch_id, &NoteNews::Came(note));
    }
    let lines = Reading::of_home(desk.stop().path()).unwrap().lines;
    assert_eq!(lines.iter().filter(|line| facts::holds(line)).count(), 50);
}

#[test]
fn an_alert_is_cancelled_with_the_raising_that_has_replaced_it() {
    let (mut desk, alert) = (Desk::new(), || (muster_node::Body::ALERT, 0));
    let [first, second] =
        [0, 2_000].map(|now| desk.peer.write_note(at(now), desk.branch_id, alert(), None).unwrap());
    let end = desk.peer.withdraw_note(at(3_000), desk.branch_id, alert()).unwrap();
    let last_of_first = |notes: &[&Arc<Note>]| {
        let mut board = muster_node::Board::new(DeviceId([7; 32]));
        board.salvage(at(0), &Vec::from_iter(notes.iter().flat_map(|it| it.signed())));
        let facts = Facts::of(&board, board.get(first.id()).unwrap(), None);
        match facts.entries(&call_name("")).pop().unwrap() {
            LogEntry::Alert { note, .. } => note.last,
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(last_of_first(&[&first, &second]), None);
    assert_eq!(last_of_first(&[&first, &second, &end]), Some(second.id().to_string()));
}

#[test]
fn a_view_that_was_caught_up_on_is_late_though_the_call_is_live() {
    for is_fetched in [false, true] {
        let mut desk = Desk::new();
        let Event::Committed(mut passage) = desk.committed.clone() else { unreachable!() };
        // The view that seats a peer is never late.
        desk.peer = Peer::new(config(card(1)));
        desk.log.handle_event(&desk.peer, desk.branch_id, &Event::Phase(Phase::Live));
        passage.is_fetched = is_fetched;
        desk.log.handle_event(&desk.peer, desk.branch_id, &Event::Committed(passage));
        let last = entries(desk.stop().path()).pop();
        assert!(matches!(last, Some(LogEntry::Link { late, .. }) if late == is_fetched));
    }
}
