//! The identity and the lock.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use muster_node::{Home, HomeError};

#[test]
fn the_identity_is_made_once_and_is_private() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a/new home");
    let device = Home::open(&path).unwrap().identity().device();
    assert_eq!(Home::open(&path).unwrap().identity().device(), device);
    let mode = |path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!((mode(path.join("identity")), mode(path)), (0o600, 0o700));
}

#[test]
fn a_home_is_open_once_at_a_time() {
    let folder = tempfile::tempdir().unwrap();
    let first = Home::open(&folder).unwrap();
    assert!(matches!(Home::open(&folder), Err(HomeError::InUse(_))));
    drop(first);
    assert!(Home::open(&folder).is_ok());
}

#[test]
fn a_damaged_identity_is_refused_and_never_replaced() {
    let folder = tempfile::tempdir().unwrap();
    drop(Home::open(&folder).unwrap());
    let path = folder.path().join("identity");
    let intact = fs::read(&path).unwrap();
    for at in 0..intact.len() {
        let mut damaged = intact.clone();
        damaged[at] ^= 1 << (at % 2 * 6);
        fs::write(&path, &damaged).unwrap();
        assert!(matches!(Home::open(&folder), Err(HomeError::DamagedIdentity(_))), "byte {at}");
        assert_eq!(fs::read(&path).unwrap(), damaged);
    }
    fs::write(&path, "muster-identity 2 whatever comes next").unwrap();
    assert!(matches!(Home::open(&folder), Err(HomeError::Version(_))));
}
