//! What earlier formats saved: its upgrade under power loss, and damage before and after it.

use std::path::{Path, PathBuf};

use muster_node::{
    Action, Authority, Card, Config, Disk, Folder, Home, Kept, Peer, Random, Store, StoreError,
    Time,
};

use crate::Memory;

/// For each call: its name, how many belong to it, and how many it bars.
type Calls = Vec<(String, usize, usize)>;

fn home(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/saved").join(name)
}

/// A home of format 1.
pub fn saved(name: &str) -> (Card, Memory) {
    saved_at(&format!("1/{name}"))
}

fn saved_at(name: &str) -> (Card, Memory) {
    let (mut folder, mut disk) =
        (Folder::open(home(name).join("calls")).unwrap(), Memory::default());
    for file in folder.list().unwrap() {
        disk.replace(&file, &folder.read(&file).unwrap()).unwrap();
    }
    (Home::peek_card(home(name)).unwrap().unwrap(), disk)
}

/// Starts a peer on `store`, and lets it save. Gives its calls, unless one is reported lost.
pub fn start(
    card: &Card,
    store: &mut Store<Memory>,
    seed: u8,
) -> Result<(Peer, Option<Calls>), StoreError> {
    let (now, mut peer) = (
        Time::default(),
        Peer::new(Config {
            identity: card.identity().clone(),
            card: Some(card.clone()),
            name: "Unused".parse().unwrap(),
            kind: Default::default(),
            random: Random::from_seed([seed; 32]),
            addresses: Vec::new(),
            probe: Default::default(),
        }),
    );
    peer.set_place(muster_node::Place::new(["here"]));
    let lost = store.restore(&mut peer, now)?;
    while let Some(action) = peer.poll_action(now) {
        if let Action::Save(branch_id, write) = action {
            peer.handle_saved(now, branch_id, store.save(branch_id, &write).is_ok());
        }
    }
    let views = peer.status(now).into_iter().filter_map(|call| call.view);
    let calls = views.map(|it| (it.charter.name.to_string(), 1 + it.absent.len(), it.barred.len()));
    let mut calls: Calls = calls.collect();
    calls.sort();
    Ok((peer, lost.is_empty().then_some(calls)))
}

#[test]
fn an_upgrade_that_loses_power_at_any_step_leaves_each_call_once() {
    // On the channel, Eve was expelled, Gus left and Fay was dropped.
    loses_power("1/Cat", vec![("Asked".to_owned(), 2, 0), ("MED-1".to_owned(), 3, 1)]);
}

#[test]
fn the_same_holds_of_format_4_and_no_old_file_is_left() {
    // Ann's record has the end of a closed call. Cat still has that call's record, and its long chain.
    for (name, belong, barred) in [("Ann", 7, 2), ("Cat", 6, 2), ("Kim", 11, 0), ("Lou", 7, 2)] {
        loses_power(&format!("4-team/{name}"), vec![("Flood".to_owned(), belong, barred)]);
    }
}

#[test]
fn an_unfinished_vote_of_format_4_bars_its_subject() {
    let (card, mut disk) = saved_at("4-team/Max");
    ["bars", "bars.copy"].into_iter().for_each(|file| disk.remove(file).unwrap());
    let calls = start(&card, &mut Store::new(disk), 1).unwrap().1;
    assert_eq!(calls, Some(vec![("MED".to_owned(), 3, 1)]));
}

fn loses_power(name: &str, whole: Calls) {
    for (steps, seed) in (0..40).flat_map(|steps| (0..4).map(move |seed| (steps, seed))) {
        let (card, disk) = saved_at(name);
        let mut store = Store::new(Memory { steps_left: Some(steps), ..disk });
        start(&card, &mut store, 1).unwrap();
        let mut store =
            Store::new(store.into_disk().after_power_loss(&mut Random::from_seed([seed; 32])));
        assert_eq!(start(&card, &mut store, 2).unwrap().1, Some(whole.clone()), "{steps} steps");
        assert!(
            store.load().unwrap().iter().all(|record| record.outdated.is_none()),
            "{steps} steps"
        );
        let (old, files) = (saved_at(name).1.list().unwrap(), store.disk().list().unwrap());
        assert!(files.iter().all(|it| !it.ends_with(".chain") || !old.contains(it)), "{files:?}");
    }
}

/// A bar of the device that has this in every byte.
pub fn bar(device: u8) -> Kept {
    // A channel's gate, a device, and that its bar is not lifted.
    Kept::Bar(muster_base::wire::decode(&[&[7; 16][..], &[device; 32], &[0]].concat()).unwrap())
}

/// The file with each byte flipped, and cut to each length. Its padding is left alone.
fn damaged(file: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..=file.iter().rposition(|byte| *byte != 0).unwrap()).flat_map(|at| {
        let mut flipped = file.to_vec();
        flipped[at] ^= 1 << (at % 8);
        [flipped, file[..at].to_vec()]
    })
}

/// How many notices a peer starts with from just these files.
fn notices(card: &Card, files: &[(&str, &[u8])]) -> Result<(usize, Memory), StoreError> {
    let mut store = Store::new(Memory::default());
    files.iter().for_each(|(name, bytes)| store.disk().replace(name, bytes).unwrap());
    let held = start(card, &mut store, 1)?.0.notices().iter().count();
    Ok((held, store.into_disk()))
}

#[test]
fn damage_to_one_copy_of_the_notices_is_mended_and_to_both_is_refused() {
    let (card, mut disk) = saved("Ann");
    let (_, mut disk) = notices(&card, &[("notices", &disk.read("notices").unwrap())]).unwrap();
    let whole = disk.read("notices").unwrap();
    for (one, other) in [("notices", "notices.copy"), ("notices.copy", "notices")] {
        for bad in damaged(&whole) {
            let (held, mut mended) = notices(&card, &[(one, &bad), (other, &whole)]).unwrap();
            let (after, _) = notices(&card, &[(one, &mended.read(one).unwrap())]).unwrap();
            assert_eq!((held, after), (1, 1));
            let both = notices(&card, &[(one, &bad), (other, &bad)]).map(|(held, _)| held);
            assert!(matches!(both, Ok(1) | Err(StoreError::Damaged("notices"))), "{both:?}");
        }
    }
}

#[test]
fn damage_to_one_copy_of_the_bars_is_mended_and_to_both_is_refused() {
    let (card, mut store) = (saved("Ann").0, Store::new(Memory::default()));
    store.keep(&[bar(8)]).unwrap();
    let whole = store.disk().read("bars").unwrap();
    for (one, other) in [("bars", "bars.copy"), ("bars.copy", "bars")] {
        let holds_it = |(_, mut disk): (usize, Memory)| {
            disk.read(one).unwrap().windows(32).any(|device| device == [8; 32])
        };
        for bad in damaged(&whole) {
            assert!(holds_it(notices(&card, &[(one, &bad), (other, &whole)]).unwrap()));
            let both = notices(&card, &[(one, &bad), (other, &bad)]).map(holds_it);
            assert!(matches!(both, Ok(true) | Err(StoreError::Damaged("bars"))), "{both:?}");
        }
    }
}

#[test]
fn damage_to_the_notices_of_format_1_is_refused() {
    let (card, mut disk) = saved("Ann");
    let whole = disk.read("notices").unwrap();
    for bit in 0..whole.len() * 8 {
        let mut bad = whole.clone();
        bad[bit / 8] ^= 1 << (bit % 8);
        let held = notices(&card, &[("notices", &bad)]).map(|(held, _)| held);
        assert!(matches!(held, Err(StoreError::Damaged("notices"))), "{held:?}");
    }
    let repeated = [&whole[..50], &whole].concat();
    assert_eq!(notices(&card, &[("notices", &repeated)]).unwrap().0, 1);
}

#[test]
fn a_torn_append_of_format_1_costs_only_its_own_notice() {
    let (card, mut disk) = saved("Ann");
    let whole = disk.read("notices").unwrap();
    let authority = Authority::new("Other".parse().unwrap(), &[1; 32]);
    let torn = format!("\n{}", authority.revoke(card.credential()).text());
    for torn in (0..torn.len()).map(|length| &torn.as_bytes()[..length]) {
        for file in [[&whole, torn, &[]], [&whole, torn, &[0; 9]], [torn, &whole, &[]]] {
            assert_eq!(notices(&card, &[("notices", &file.concat())]).unwrap().0, 1);
        }
    }
}

#[test]
fn a_damaged_record_of_format_1_is_reported_or_whole() {
    let (card, mut disk) = saved("Ann");
    let name = disk.list().unwrap().into_iter().find(|name| name.ends_with(".call")).unwrap();
    for bad in damaged(&disk.read(&name).unwrap()) {
        let mut store = Store::new(Memory::default());
        store.disk().replace(&name, &bad).unwrap();
        let calls = start(&card, &mut store, 1).unwrap().1;
        assert!(calls.is_none_or(|calls| calls == [("Saved".to_owned(), 2, 0)]));
    }
}
