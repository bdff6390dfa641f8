//! MLS is told of a signature that it has asked about before without a second check, and of no other.

use muster_base::{Identity, Incarnation, Random, Work};
use muster_keys::{Epoch, Holder, Keying, Keyring};

fn holder(name: u8) -> Holder {
    (Identity::from_seed(&[name; 32]).device(), Incarnation([name; 32]))
}

fn keyring(name: u8) -> Keyring {
    Keyring::new(&Identity::from_seed(&[name; 32]), holder(name).1, Random::from_seed([name; 32]))
}

/// A group of `size`, as its founder and one other member have it, with that member's keyring.
fn group(size: u8) -> (Epoch, Epoch, Keyring) {
    let mut rings = Vec::from_iter((1..size).map(keyring));
    let packages = Vec::from_iter(rings.iter_mut().map(Keyring::key_package));
    let adds = Vec::from_iter(packages.iter().map(Vec::as_slice));
    let (founder, keying) = keyring(0).found(&adds).unwrap();
    let mut ring = rings.remove(0);
    let member = ring.join(&keying, &founder.tree()).unwrap();
    (founder, member, ring)
}

fn checks<T>(task: impl FnOnce() -> T) -> (T, usize) {
    let (result, done) = Work::count(task);
    (result, done.iter().filter(|it| it.work == Work::Verify).map(|it| it.times).sum())
}

/// `bytes` with each byte altered in turn.
fn altered(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..bytes.len()).map(|at| [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat())
}

#[test]
fn a_returner_checks_only_the_leaves_that_are_new_to_it() {
    let (mut founder, mut member, mut ring) = group(30);
    // Two hundred come and go meanwhile, which pushes out no old leaf.
    for name in 50..250 {
        let guest = keyring(name).key_package();
        let (next, keying) = founder.commit(&[holder(name - 1).0], &[&guest]).unwrap();
        (founder, member) = (next, member.follow(&keying).unwrap());
        ring.enter(&member);
    }
    let adds = [ring.key_package(), keyring(40).key_package()];
    let (next, keying) = founder.commit(&[holder(1).0], &[&adds[0], &adds[1]]).unwrap();
    let (joined, checked) = checks(|| ring.join(&keying, &next.tree()).unwrap());
    assert_eq!(*joined.secret().0, *next.secret().0);
    assert_eq!(checked, 3, "the Welcome's signature, its maker's new leaf, and the newcomer's");
}

#[test]
fn a_key_package_is_checked_once_and_vouches_for_no_other() {
    let (_, member, ring) = group(3);
    let package = keyring(9).key_package();
    assert_eq!(checks(|| ring.accepts(&package, holder(9))), (true, 2));
    assert_eq!(checks(|| member.commit(&[], &[&package]).is_ok()), (true, 0));
    for forged in altered(&package).flat_map(|it| [it.clone(), it]) {
        assert!(!ring.accepts(&forged, holder(9)));
        assert!(member.commit(&[], &[&forged]).is_err());
    }
}

#[test]
fn a_commit_or_a_tree_that_was_good_vouches_for_no_other() {
    let (founder, member, mut ring) = group(3);
    let (_, keying) = founder.commit(&[holder(2).0], &[]).unwrap();
    member.follow(&keying).unwrap();
    for commit in altered(&keying.commit) {
        assert!(member.follow(&Keying { commit, ..Keying::default() }).is_err());
    }
    let (next, keying) = founder.commit(&[holder(1).0], &[&ring.key_package()]).unwrap();
    ring.prepare_join(&keying, &next.tree()).unwrap();
    assert!(altered(&next.tree()).all(|tree| ring.prepare_join(&keying, &tree).is_err()));
}
