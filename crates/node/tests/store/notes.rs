//! The file of texts and alerts, through crashes, failed syncs and damage.

use muster_node::{Action, Body, Card, Disk, NoteNews, Peer, Store, Time, Write};

use crate::saved::{saved, start};
use crate::{CALL, Memory};

/// A store with these notes, whose peer has died before it learnt that they were written.
fn crashed_with(bodies: &[Body]) -> (Card, Store<Memory>) {
    let (card, now, mut store) = (saved("Ann").0, Time::default(), Store::new(Memory::default()));
    let mut peer = start(&card, &mut store, 1).unwrap().0;
    for body in bodies.iter().cloned() {
        peer.write_outside(CALL, 0, |board, by| match body {
            Body::End => board.withdraw(now, by, &Body::ALERT),
            body => board.write(now, by, body),
        })
        .unwrap();
    }
    while let Some(action) = peer.poll_action(now) {
        if let Action::SaveNotes(write) = action {
            store.save_notes(&write).unwrap();
        }
    }
    (card, store)
}

/// Starts a peer, lets it write, and gives how many texts it has recalled.
fn restart(card: &Card, store: &mut Store<Memory>) -> (Peer, usize) {
    let (now, mut recalled) = (Time::default(), 0);
    let mut peer = start(card, &mut Store::new(Memory::default()), 2).unwrap().0;
    store.restore(&mut peer, now).unwrap();
    while let Some(action) = peer.poll_action(now) {
        match action {
            Action::SaveNotes(write) => {
                peer.handle_notes_saved(now, store.save_notes(&write).is_ok())
            }
            Action::Note(_, NoteNews::Recalled(_)) => recalled += 1,
            _ => {}
        }
    }
    (peer, recalled)
}

fn text(words: &str) -> Body {
    Body::Text(words.into())
}

#[test]
fn a_text_that_a_crash_has_kept_from_being_told_is_told_at_the_next_start_alone() {
    let (card, mut store) = crashed_with(&[text("bridge closed")]);
    assert_eq!([(); 2].map(|()| restart(&card, &mut store).1), [1, 0]);
}

#[test]
fn a_note_that_is_only_readable_does_not_count_as_saved() {
    let (card, mut store) = crashed_with(&[Body::ALERT]);
    let is_saved = |store: &mut _| restart(&card, store).0.board().all().next().unwrap().is_saved();
    store.disk().unsyncable = Some("notes".into());
    store.save_notes(&Write::Append(vec![0])).unwrap_err();
    assert!(!is_saved(&mut store));
    store.disk().unsyncable = None;
    assert!(is_saved(&mut store));
}

#[test]
fn damage_costs_only_the_note_that_it_hits() {
    let bodies = [text("first"), Body::ALERT, text("second"), Body::End, text("third")];
    let (card, mut store) = crashed_with(&bodies);
    let mut file = store.disk().read("notes").unwrap();
    let at = file.windows(6).position(|it| it == b"second").unwrap();
    file[at] ^= 1;
    store.disk().replace("notes", &file).unwrap();
    for is_damaged in [true, false] {
        let peer = restart(&card, &mut store).0;
        let found = Vec::from_iter(peer.board().all().map(|it| it.note.body.clone()));
        assert_eq!(found, [text("first"), Body::ALERT, Body::End, text("third")]);
        assert!(peer.board().all().all(|it| it.is_saved() && !it.stands()));
        assert_eq!(store.has_lost_notes(), is_damaged);
    }
    assert_eq!(store.disk().read("notes.damaged").unwrap(), file);
}
