//! The identity, the lock and the upgrade.

use std::fs;

use muster_node::{Home, HomeError, read_setting};

#[test]
fn the_identity_is_made_once_and_is_private() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a/new home");
    let device = Home::open(&path).unwrap().identity().device();
    assert_eq!(Home::open(&path).unwrap().identity().device(), device);
    #[cfg(unix)]
    {
        use std::os::unix::fs::PermissionsExt;
        let mode = |path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
        assert_eq!((mode(path.join("identity")), mode(path)), (0o600, 0o700));
    }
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

#[test]
fn an_upgrade_that_cannot_write_loses_no_setting() {
    let home = tempfile::tempdir().unwrap();
    let file = |name: &str| home.path().join(name);
    for (name, text) in [("format", "muster-home 1\n"), ("name", "Ann"), ("left-channels", "LOG\n")]
    {
        fs::write(file(name), text).unwrap();
    }
    let open = || {
        drop(Home::open(&home).unwrap());
        let read = |name| read_setting(home.path(), name).unwrap().unwrap();
        [read("name"), read("left-channels"), fs::read_to_string(file("format")).unwrap()]
    };
    // A folder in the draft's place fails the write, as a full disk would.
    fs::create_dir(file("name.new")).unwrap();
    assert_eq!(open(), ["Ann", "LOG", "muster-home 1\n"]);
    fs::remove_dir(file("name.new")).unwrap();
    assert_eq!(open(), ["Ann", "LOG", "muster-home 10\n"]);
    fs::write(file("name"), "Ann").unwrap();
    assert!(read_setting(home.path(), "name").is_err());
}

#[test]
fn a_home_of_format_1_whose_notices_are_refused_is_not_converted() {
    let home = tempfile::tempdir().unwrap();
    let files = [("format", "muster-home 1\n"), ("name", "Ann"), ("calls/notices", "\nrot")];
    fs::create_dir(home.path().join("calls")).unwrap();
    files.iter().for_each(|(name, text)| fs::write(home.path().join(name), text).unwrap());
    drop(Home::open(&home).unwrap());
    for (name, text) in files {
        assert_eq!(fs::read_to_string(home.path().join(name)).unwrap(), text);
    }
}

#[test]
fn the_upgrade_from_format_2_takes_no_damaged_setting_for_an_old_one() {
    let home = tempfile::tempdir().unwrap();
    fs::write(home.path().join("format"), "muster-home 2\n").unwrap();
    fs::write(home.path().join("left-channels"), "LO").unwrap();
    assert!(read_setting(home.path(), "left-channels").is_err());
    drop(Home::open(&home).unwrap());
    assert!(read_setting(home.path(), "left-channels").is_err());
    assert_eq!(fs::read_to_string(home.path().join("format")).unwrap(), "muster-home 10\n");
}
