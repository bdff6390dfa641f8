//! A disk that is full, has a bad sector, or fails a sync.

use muster_node::{Disk, Random, Store, StoreError, Write};

use crate::saved::{bar, saved, start};
use crate::{BAD_SECTOR, CALL, Memory, NO_HANDLES, entries, holding, sample};

fn after_power_loss(store: Store<Memory>) -> Store<Memory> {
    Store::new(store.into_disk().after_power_loss(&mut Random::from_seed([0; 32])))
}

/// How often the bar of `device` is in `file`.
fn bars(store: &mut Store<Memory>, file: &str, device: u8) -> usize {
    store.disk().read(file).unwrap().windows(32).filter(|it| *it == [device; 32]).count()
}

#[test]
fn a_disk_that_has_filled_up_still_takes_a_bar() {
    let mut store = Store::new(Memory::default());
    store.reserve().unwrap();
    store.disk().full = true;
    store.keep(&[bar(8)]).unwrap();
    let mut store = after_power_loss(store);
    assert_eq!(["bars", "bars.copy"].map(|file| bars(&mut store, file, 8)), [1, 1]);
}

#[test]
fn a_bar_and_a_hang_up_that_the_disk_refused_are_made_up_for() {
    let mut store = holding(sample().1);
    store.disk().steps_left = Some(0);
    assert!(store.keep(&[bar(8)]).is_err() && store.forget(CALL).is_err());
    assert!(store.catch_up().is_err());
    store.disk().steps_left = None;
    store.catch_up().unwrap();
    let mut store = after_power_loss(store);
    assert_eq!((bars(&mut store, "bars", 8), store.load().unwrap()), (1, Vec::new()));
}

#[test]
fn one_copy_that_fails_does_not_keep_a_bar_from_the_other() {
    let mut store = Store::new(Memory::default());
    store.keep(&[bar(8)]).unwrap();
    store.disk().unsyncable = Some("bars.copy".into());
    assert!(store.keep(&[bar(9)]).is_err() && (0..3).all(|_| store.catch_up().is_err()));
    assert_eq!(bars(&mut after_power_loss(store), "bars", 9), 1);
}

#[test]
fn what_a_failed_sync_left_readable_is_written_again_before_it_is_trusted() {
    let (written, file) = sample();
    let mut store = holding(file);
    store.load().unwrap();
    store.keep(&[bar(8)]).unwrap();
    store.disk().unsyncable = Some(String::new());
    assert!(store.save(CALL, &Write::Append(vec![4])).is_err() && store.keep(&[bar(9)]).is_err());

    let mut next = Store::new(store.into_disk());
    assert!(next.keep(&[]).is_err(), "it is not durable, though nothing is new");
    next.disk().unsyncable = None;
    let all = Some([written, vec![vec![4]]].concat());
    assert_eq!(entries(&mut next), all);
    next.keep(&[]).unwrap();
    let mut store = after_power_loss(next);
    assert_eq!((entries(&mut store), bars(&mut store, "bars", 9)), (all, 1));
}

#[test]
fn a_bad_sector_is_damage_and_a_passing_error_names_its_file() {
    let upgraded = || {
        let (card, disk) = saved("Ann");
        let mut store = Store::new(disk);
        start(&card, &mut store, 1).unwrap();
        (card, store.into_disk())
    };
    let record = upgraded().1.list().unwrap().into_iter().find(|it| it.ends_with(".call")).unwrap();
    for file in ["notices", "notices.copy", &record] {
        let (card, disk) = upgraded();
        let mut store = Store::new(Memory { unreadable: Some((file.into(), NO_HANDLES)), ..disk });
        assert!(start(&card, &mut store, 2).err().unwrap().to_string().contains(file));

        store.disk().unreadable = Some((file.into(), BAD_SECTOR));
        let (peer, calls) = start(&card, &mut store, 2).unwrap();
        assert_eq!((peer.notices().iter().count(), calls.is_none()), (1, file == record));
        assert_eq!(store.disk().read(file).is_ok(), file != record, "a list is mended");
    }

    let (card, disk) = saved("Ann");
    let mut alone = Store::new(Memory { unreadable: Some(("notices".into(), BAD_SECTOR)), ..disk });
    assert!(matches!(start(&card, &mut alone, 1), Err(StoreError::Damaged("notices"))));
}
