//! Which card a person means to revoke.

use std::collections::BTreeMap;
use std::path::Path;

use muster_node::{Card, Entry, Name, Person};
use muster_session::failure::{Failure, Reason};
use muster_session::names::{MIN_ID, tidy};
use muster_session::org::news::{CardHolder, lines};

use super::office::Office;
use super::{device, files};

/// How much of a device's id is taken for one without a `#`. Less could be a mistyped callsign.
const BARE_ID: usize = 8;

impl Office {
    /// The card that `who` means. It never guesses, since a revocation cannot be undone.
    pub(super) fn find(&self, who: &str) -> Result<Entry, Failure> {
        if Path::new(who).is_file() {
            let card: Card = files::read_paper(Path::new(who), Reason::BadCard)?
                .parse()
                .map_err(device::bad_card)?;
            let ours = card.organisation() == self.register.authority().id();
            return ours
                .then(|| Entry::clone(card.credential()))
                .ok_or(Reason::NotPossible.because("that card is another organisation's"));
        }
        let wanted = tidy(who).to_uppercase();
        let is_called = |it: &&Entry| [&it.callsign, &it.name].map(Name::folded).contains(&wanted);
        let called = Vec::from_iter(self.register.issued().filter(is_called).cloned());
        let by_id = called.is_empty();
        let fits = if by_id { self.with_id(&wanted) } else { called };
        let is_revoked = |entry: &Entry| self.register.notices().revokes(&entry.device);
        let (revoked, valid): (Vec<_>, Vec<_>) = fits.iter().partition(|entry| is_revoked(entry));
        let last = revoked.into_iter().max_by_key(|entry| entry.issue);
        let last = last.cloned().or_else(|| match &valid[..] {
            [new] if !by_id => self.replaced(new),
            _ => None,
        });
        let either = |old: &Entry, new: &Entry| {
            format!(
                "{} is revoked already. To print that notice again: `muster org revoke {:.8}`. If \
                 the later card, of {} ({}), is lost too: `muster org revoke {:.8}`",
                CardHolder::of(old),
                old.device,
                new.name,
                new.callsign,
                new.device
            )
        };
        let problem = match (&valid[..], &last) {
            (&[new], Some(old)) => either(old, new),
            ([], Some(old)) if self.is_restored() && !by_id => either(old, &self.replacement(old)),
            (&[entry], None) | ([], Some(entry)) => return Ok(entry.clone()),
            ([], None) => format!(
                "no card has the callsign, name or device id {who:?}. An id takes {BARE_ID} digits, \
                 or a # and {MIN_ID}"
            ),
            (several, _) => {
                let choices = lines(several.iter().map(|entry| CardHolder::of(entry)));
                format!(
                    "{who:?} fits more than one card: give the callsign or device id of one{choices}"
                )
            }
        };
        Err(Reason::NotPossible.because(problem))
    }

    /// The cards whose id starts so, given alone or as `NAME#ID`.
    fn with_id(&self, wanted: &str) -> Vec<Entry> {
        let (label, id, least) = match wanted.rsplit_once('#') {
            Some((label, id)) => (label, id.to_lowercase(), MIN_ID),
            None => ("", wanted.to_lowercase(), BARE_ID),
        };
        let fits = |entry: &Entry| {
            id.len() >= least
                && entry.device.to_string().starts_with(&id)
                && ["", &entry.name.folded(), &entry.callsign.folded()].contains(&label)
        };
        let issued: Vec<_> = self.register.issued().filter(|entry| fits(entry)).cloned().collect();
        if !issued.is_empty() {
            return issued;
        }
        if id.len() < least || !id.chars().all(|digit| digit.is_ascii_hexdigit()) {
            return Vec::new();
        }
        // Another copy of the key may have made a replacement, after a revocation that this one missed.
        let next = |Entry { name, callsign, issue, .. }: &Entry| {
            let card =
                self.register.authority().card(&holder(name, callsign), issue.saturating_add(1));
            Entry::clone(card.credential())
        };
        let revoked =
            self.register.issued().filter(|it| self.register.notices().revokes(&it.device));
        let replacements = revoked.map(|entry| self.replacement(entry));
        let replaced = self.register.issued().filter_map(|entry| self.replaced(entry));
        let unlisted = replacements.chain(self.register.issued().map(next)).chain(replaced);
        let unlisted = unlisted.filter(fits).map(|entry| (entry.device, entry));
        BTreeMap::from_iter(unlisted).into_values().collect()
    }

    /// The revoked card that this one replaces. A restored register may have only its notice.
    fn replaced(&self, Entry { name, callsign, issue, .. }: &Entry) -> Option<Entry> {
        let card = self.register.authority().card(&holder(name, callsign), issue.checked_sub(1)?);
        let entry = Entry::clone(card.credential());
        self.register.notices().revokes(&entry.device).then_some(entry)
    }

    /// The card that any copy of the key makes next for the holder of a revoked one.
    pub(super) fn replacement(&self, Entry { name, callsign, .. }: &Entry) -> Entry {
        Entry::clone(self.register.card(&holder(name, callsign)).credential())
    }
}

/// A device's key does not depend on its channels.
fn holder(name: &Name, callsign: &Name) -> Person {
    Person { name: name.clone(), callsign: callsign.clone(), channels: Vec::new() }
}
