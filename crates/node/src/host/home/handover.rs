//! A home changing hands, all or nothing.
//!
//! One rename decides it, and the file's new name says what is left to do. Nothing is deleted before
//! that, and whoever opens the home finishes the rest before using any of it.

use std::io;

use zeroize::Zeroizing;

use super::{CALLS, CARD, IDENTITY, bequest};
use crate::store::{draft_of, remove_if_present};
use crate::{Card, Clearance, DeviceId, Disk, Folder, Location, Store};

/// The settings that are a person's, and not the device's.
const PERSONAL: [&str; 4] = ["name", "left-channels", "desk", "position"];
/// What the card is called once its shift has ended.
const ENDED: &str = "card.ended";
const CLEARANCES: [Clearance; 3] = [Clearance::Channels, Clearance::Calls, Clearance::Everything];

impl Clearance {
    /// Where the new card waits until that is done.
    fn file(self) -> &'static str {
        match self {
            Self::Channels => "card.after-channels",
            Self::Calls => "card.after-calls",
            Self::Everything => "card.after-everything",
        }
    }
}

/// Decides that `card` is the home's. A failure leaves the home as it was.
pub(super) fn begin(home: &mut Folder, card: &Card, clearance: Clearance) -> io::Result<()> {
    let draft = home.write_draft(CARD, card.text().as_bytes())?;
    decide(home, &draft, clearance.file()).inspect_err(|_| _ = home.remove(&draft))
}

/// Decides that the home is nobody's, by giving up the file of its `key`. That takes no room on the disk.
pub(super) fn end(home: &mut Folder, key: &str) -> io::Result<()> {
    decide(home, key, ENDED)
}

fn decide(home: &mut Folder, from: &str, to: &str) -> io::Result<()> {
    home.rename(from, to)?;
    home.sync_folder().inspect_err(|_| _ = home.rename(to, from))
}

/// The file that holds the home's card, if it has one.
pub(super) fn card_file(home: &Location) -> &'static str {
    let mut waiting = CLEARANCES.into_iter().map(Clearance::file);
    waiting.find(|file| home.join(file).look().is_ok()).unwrap_or(CARD)
}

/// Carries out what has been decided, if anything. It can be broken off and run again.
pub(super) fn finish(home: &mut Folder) -> io::Result<()> {
    let files = home.list()?;
    let has = |name: &str| files.iter().any(|it| it == name);
    let finished = match CLEARANCES.into_iter().find(|it| has(it.file())) {
        Some(clearance) => {
            clear(home, clearance).and_then(|()| home.rename(clearance.file(), CARD))
        }
        None if has(ENDED) => clear(home, Clearance::Everything).and_then(|()| home.remove(ENDED)),
        None => return Ok(()),
    };
    finished.and_then(|()| home.sync_folder()).map_err(|error| {
        let cause = format!("it has changed hands, but has yet to be cleared: {error}");
        io::Error::new(error.kind(), cause)
    })
}

fn clear(home: &mut Folder, clearance: Clearance) -> io::Result<()> {
    // A killed process may have left a decision that a power cut would still undo.
    home.sync_folder()?;
    let mut store = Store::new(Folder::open(home.location().join(CALLS))?);
    if clearance == Clearance::Channels {
        return give_up_channels(home.location(), &mut store);
    }
    bequest::leave(home, holder(home.location()))?;
    store.forget_all()?;
    if clearance == Clearance::Everything {
        for name in PERSONAL.into_iter().chain([IDENTITY]) {
            remove_if_present(home, &draft_of(name))?;
            remove_if_present(home, name)?;
        }
        remove_if_present(home, &draft_of(CARD))?;
    }
    home.sync_folder()
}

/// The device that the home has been, unless its key is damaged.
fn holder(home: &Location) -> Option<DeviceId> {
    let key = [ENDED, CARD, IDENTITY].into_iter().find(|it| home.join(it).look().is_ok())?;
    let bytes = Zeroizing::new(home.join(key).read().ok()?);
    let plain = super::parse_identity(&bytes, key.into()).ok().map(|it| it.device());
    plain.or_else(|| Some(super::read_card(home, key).ok()??.credential().device))
}

/// An old card that cannot be read may have had any channel.
fn give_up_channels(home: &Location, store: &mut Store<Folder>) -> io::Result<()> {
    let [old, new] =
        [CARD, Clearance::Channels.file()].map(|file| super::read_card(home, file).ok().flatten());
    for record in store.load().map_err(io::Error::other)? {
        if let Some(((organisation, channel), new)) = record.channel().zip(new.as_ref())
            && organisation == new.organisation()
            && old.as_ref().is_none_or(|old| old.channels().contains(&channel))
            && !new.channels().contains(&channel)
        {
            store.forget(record.branch_id)?;
        }
    }
    Ok(())
}
