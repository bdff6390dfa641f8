//! Following one call's links, each by the rules of the version that wrote it.

use std::sync::Arc;

use muster_legacy as legacy;
use muster_node::{
    BranchId, Cause, ChainLink, DeviceId, Digest, Fate, Finding, Flaw, Name, View, ViewNumber,
};

use super::story::Happening;

/// The last version whose links do not say their own format.
const LAST_UNMARKED: u32 = 2;

/// The view that the links so far lead to.
#[derive(Default)]
pub struct Auditor {
    last: Option<Arc<View>>,
    earlier: legacy::Chain,
    number: Option<ViewNumber>,
}

/// What a link shows, in any version.
pub struct LinkFacts {
    pub branch_id: BranchId,
    pub name: Name,
    pub number: ViewNumber,
    pub hash: Digest,
    pub seats: Vec<(DeviceId, Name)>,
    pub absent: Vec<(DeviceId, Name)>,
    pub barred: Vec<DeviceId>,
    /// Every join, return, leave, drop and expulsion changes it. Earlier formats have none.
    pub people: Option<Digest>,
    /// The calls that it regroups. A channel's calls all have its gate among them.
    pub ancestors: Vec<BranchId>,
    /// The last known view of the nearest of those, if the link says.
    pub parted_at: Option<ViewNumber>,
    /// Whose votes chose the view. Nobody's, if the chain starts again here.
    pub voters: Vec<DeviceId>,
    pub outcomes: Vec<Outcome>,
}

/// What a view did with one device.
pub struct Outcome {
    pub device: DeviceId,
    pub event: Happening,
    /// That of an expulsion, if the link has it.
    pub cause: Option<Cause>,
    /// The link shows that devices could give their `yeses` without asking their people.
    pub is_upheld: bool,
    /// It has given up its seat while its person was in a related call.
    pub elsewhere: bool,
    pub yeses: Vec<DeviceId>,
}

impl Auditor {
    pub fn number(&self) -> Option<u32> {
        self.number.map(|number| number.0)
    }

    /// A file whose first line is damaged passes for one of today's `version`. Its links tell better.
    pub fn follow(&mut self, version: u32, link: &[u8], verify: bool) -> Result<LinkFacts, Flaw> {
        let facts = match link.split_first() {
            Some((&format, _)) if u32::from(format) <= LAST_UNMARKED => {
                self.follow_earlier(version.min(LAST_UNMARKED), link, verify)
            }
            Some((&format @ ..ChainLink::FORMAT, link)) => {
                self.follow_earlier(format.into(), link, verify)
            }
            _ => self.follow_todays(link, verify),
        };
        facts.inspect(|facts| self.number = Some(facts.number))
    }

    /// Follows a step that comes after lost lines, from the `spare` that it brings of the view before.
    pub fn bridge(&mut self, version: u32, spare: &[u8], link: &[u8]) -> Option<LinkFacts> {
        *self = Self::default();
        self.follow(version, spare, false).and_then(|_| self.follow(version, link, true)).ok()
    }

    fn follow_todays(&mut self, link: &[u8], verify: bool) -> Result<LinkFacts, Flaw> {
        let Finding { view, voters, fates } =
            ChainLink::follow(self.last.as_deref(), link, verify)?;
        let outcome = |(device, fate, yeses)| {
            let (event, cause) = match fate {
                Fate::Joined => (Happening::Joined, None),
                Fate::Returned => (Happening::Returned, None),
                Fate::Left | Fate::SteppedOut => (Happening::Left, None),
                Fate::Dropped => (Happening::Dropped, None),
                Fate::Expelled(cause) => (Happening::Expelled, Some(cause)),
            };
            let is_upheld = cause.is_some_and(|cause| cause != Cause::Person);
            Outcome { device, event, cause, is_upheld, elsewhere: fate == Fate::SteppedOut, yeses }
        };
        let view = self.last.insert(view);
        Ok(LinkFacts {
            branch_id: view.branch_id(),
            name: view.charter.name.clone(),
            number: view.number,
            hash: view.hash(),
            seats: view.seats.iter().map(|seat| (seat.device, seat.name.clone())).collect(),
            absent: view.absent.iter().map(|it| (it.device, it.name.clone())).collect(),
            barred: view.barred.to_vec(),
            people: Some(super::gaps::people(view)),
            ancestors: view.charter.ancestors.iter().map(|(branch_id, _)| *branch_id).collect(),
            parted_at: view.charter.ancestors.first().map(|(_, parting)| parting.number),
            voters,
            outcomes: fates.into_iter().map(outcome).collect(),
        })
    }

    fn follow_earlier(
        &mut self,
        format: u32,
        link: &[u8],
        verify: bool,
    ) -> Result<LinkFacts, Flaw> {
        let found = self.earlier.follow(format, link, verify).map_err(|flaw| match flaw {
            legacy::Flaw::Broken(after) => Flaw::Broken(ViewNumber(after)),
            legacy::Flaw::Uncertified(view) => Flaw::Uncertified(ViewNumber(view)),
            legacy::Flaw::Unsigned(view) => Flaw::Unsigned(ViewNumber(view)),
        })?;
        let outcome = |(device, fate, yeses)| {
            let event = match fate {
                legacy::Fate::Joined => Happening::Joined,
                legacy::Fate::Returned => Happening::Returned,
                legacy::Fate::Left | legacy::Fate::SteppedOut => Happening::Left,
                legacy::Fate::Dropped => Happening::Dropped,
                legacy::Fate::Expelled(_) | legacy::Fate::Upheld => Happening::Expelled,
            };
            let cause = match fate {
                legacy::Fate::Expelled(Some(legacy::Cause::Person)) => Some(Cause::Person),
                legacy::Fate::Expelled(Some(legacy::Cause::Bar)) => Some(Cause::Bar),
                legacy::Fate::Expelled(Some(legacy::Cause::Notice)) => Some(Cause::Notice),
                _ => None,
            };
            let is_upheld =
                matches!(fate, legacy::Fate::Upheld) || cause.is_some_and(|it| it != Cause::Person);
            let elsewhere = matches!(fate, legacy::Fate::SteppedOut);
            Outcome { device, event, cause, is_upheld, elsewhere, yeses }
        };
        let legacy::Finding {
            branch_id, name, hash, seats, absent, barred, ancestors, voters, ..
        } = found;
        let (number, outcomes) =
            (ViewNumber(found.number), found.fates.into_iter().map(outcome).collect());
        Ok(LinkFacts {
            branch_id,
            name,
            number,
            hash,
            seats,
            absent,
            barred,
            ancestors,
            people: None,
            parted_at: found.parted_at.filter(|_| format > LAST_UNMARKED).map(ViewNumber),
            voters,
            outcomes,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use data_encoding::BASE64;

    use super::*;
    use crate::LogEntry;
    use crate::files::Reading;

    /// It has signatures one by one and added up, and two certificates with a tie.
    #[test]
    fn no_byte_of_a_step_of_version_2_can_be_changed() {
        let home = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/saved/4-team/Ann");
        let (mut auditor, mut steps) = (Auditor::default(), 0);
        for line in Reading::of_home(&home).ok().unwrap().lines {
            let LogEntry::Link { link, .. } = line.entry else { continue };
            let link = BASE64.decode(link.as_bytes()).unwrap();
            // The first byte tells a step from a view, which is taken on trust.
            for at in (1..link.len()).filter(|_| link[0] == 1) {
                let mut forged = link.clone();
                forged[at] ^= 1 << (at % 8);
                assert!(auditor.follow(2, &forged, true).is_err(), "step {steps}, byte {at}");
            }
            steps += usize::from(!auditor.follow(2, &link, true).unwrap().voters.is_empty());
        }
        assert_eq!(steps, 21);
    }
}
