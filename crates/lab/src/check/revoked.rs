//! Whom a peer knows that it must shut out: the barred, and the revoked.

use std::collections::BTreeMap;

use muster_node::DeviceId;

use super::bars::known_bars;
use super::witness::{CastIndex, Noted};
use super::{Case, Micros, SECOND};
use crate::record::Deed;
use crate::record::entry::Note;

/// Since when that life of the peer has known of each.
pub fn known_outcasts(case: &Case, who: CastIndex, life: usize) -> BTreeMap<DeviceId, Micros> {
    let (witness, mut known) = (&case.cast[who], known_bars(case, who, life));
    // The record does not say when a notice is synced. A sound disk that runs for a second has done that.
    let is_saved = |noted: &Noted| {
        witness.part.deeds.iter().filter(|(at, _)| *at < noted.at + SECOND).all(|(at, deed)| {
            match deed {
                Deed::Disk { sync_ms, full, .. } => *sync_ms == 0.0 && !full,
                Deed::Kill(_) | Deed::Blackout(_) | Deed::Restart(..) | Deed::Pause(_) => {
                    *at < noted.at
                }
                _ => true,
            }
        })
    };
    for noted in witness.notes.iter().filter(|noted| noted.life <= life) {
        let mut since = witness.part.restarts.iter().take(life).skip(noted.life);
        if let Note::Warned(device) = noted.note
            && (noted.life == life || is_saved(noted) && since.all(|(_, disk)| disk.is_whole()))
        {
            known.entry(device).and_modify(|at| *at = noted.at.min(*at)).or_insert(noted.at);
        }
    }
    known
}
