//! Following one call's links, each by the rules of the version that wrote it.

use std::sync::Arc;

use muster_node::{
    CallId, ChainLink, DeviceId, Digest, Fate, Finding, Flaw, Name, View, ViewNumber,
};
use muster_v1 as v1;

use super::files::FIRST_VERSION;

/// The view that the links so far lead to.
#[derive(Default)]
pub struct Auditor {
    last: Option<Arc<View>>,
    last_of_v1: Option<v1::View>,
}

/// What a link shows, in any version. The last two are as in [`Finding`].
pub struct LinkFacts {
    pub call: CallId,
    pub name: Name,
    pub number: ViewNumber,
    pub hash: Digest,
    pub seats: Vec<(DeviceId, Name)>,
    pub absent: Vec<(DeviceId, Name)>,
    /// Not known for the first version.
    pub barred: Vec<DeviceId>,
    /// The calls that it regroups. A channel's calls all have its gate among them.
    pub ancestors: Vec<CallId>,
    /// Those of `fates` whom the view before lists, as members or as absent.
    pub listed: Vec<DeviceId>,
    pub voters: Vec<DeviceId>,
    pub fates: Vec<(DeviceId, Fate, Vec<DeviceId>)>,
}

impl Auditor {
    pub fn number(&self) -> Option<u32> {
        let old = self.last_of_v1.as_ref().map(|view| view.number);
        self.last.as_ref().map(|view| view.number.0).or(old)
    }

    pub fn follow(&mut self, version: u32, link: &[u8], verify: bool) -> Result<LinkFacts, Flaw> {
        if version == FIRST_VERSION {
            return self.follow_v1(link, verify);
        }
        let Finding { view, voters, fates } =
            ChainLink::follow(self.last.as_deref(), link, verify)?;
        let seats = view.seats.iter().map(|seat| (seat.device, seat.name.clone())).collect();
        let is_listed = |it: &View, who| it.seat(who).is_some() || it.absentee(who).is_some();
        let subjects = fates.iter().map(|(who, ..)| who);
        let listed = subjects.filter(|who| self.last.as_ref().is_some_and(|it| is_listed(it, who)));
        let listed = listed.copied().collect();
        let (name, number, hash) = (view.charter.name.clone(), view.number, view.hash());
        Ok(LinkFacts {
            barred: view.barred.iter().copied().collect(),
            absent: view.absent.iter().map(|it| (it.device, it.name.clone())).collect(),
            ancestors: view.charter.ancestors.iter().map(|(call, _)| *call).collect(),
            call: self.last.insert(view).call(),
            name,
            number,
            hash,
            seats,
            listed,
            voters,
            fates,
        })
    }

    /// Follows a step that comes after lost lines, from the `spare` that it brings of the view before.
    pub fn bridge(&mut self, version: u32, spare: &[u8], link: &[u8]) -> Option<LinkFacts> {
        self.last = Some(ChainLink::follow(None, spare, false).ok()?.view);
        self.follow(version, link, true).ok()
    }

    fn follow_v1(&mut self, link: &[u8], verify: bool) -> Result<LinkFacts, Flaw> {
        let found = v1::Finding::of(self.last_of_v1.as_ref(), link, verify);
        let v1::Finding { view, voters, fates } = found.map_err(|flaw| match flaw {
            v1::Flaw::Broken(after) => Flaw::Broken(ViewNumber(after)),
            v1::Flaw::Uncertified(view) => Flaw::Uncertified(ViewNumber(view)),
            v1::Flaw::Unsigned(view) => Flaw::Unsigned(ViewNumber(view)),
        })?;
        let today = |fate| match fate {
            v1::Fate::Joined => Fate::Joined,
            v1::Fate::Returned => Fate::Returned,
            v1::Fate::Left => Fate::Left,
            v1::Fate::Dropped => Fate::Dropped,
            v1::Fate::Expelled => Fate::Expelled,
        };
        let view = self.last_of_v1.insert(view);
        Ok(LinkFacts {
            call: view.charter.call,
            name: view.charter.name.clone(),
            number: ViewNumber(view.number),
            hash: view.hash(),
            seats: view.members().map(|(device, name)| (device, name.clone())).collect(),
            barred: Vec::new(),
            absent: view.absentees().map(|(device, name)| (device, name.clone())).collect(),
            ancestors: view.charter.ancestors.iter().map(|(call, _)| *call).collect(),
            listed: fates.iter().map(|(who, ..)| *who).collect(),
            voters,
            fates: fates.into_iter().map(|(who, fate, yeses)| (who, today(fate), yeses)).collect(),
        })
    }
}
