//! A check of who may be in a call, through cancels, expulsions, regroups, merges, lost disks and forgeries.
//!
//! Every rule about a book or a branch is `muster_book`'s own. The model adds what devices and people do with
//! them, and a checker that knows the true order of events, which no device can. A branch's vote is taken as
//! given, and there is no time: `journal/the-book.md` says what else is left out.

mod acts;
mod healing;
mod moves;
mod offers;
mod safety;
mod world;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use muster_base::Random;

pub use self::acts::{Act, Forgery};
pub use self::safety::Breach;
use self::world::World;

/// A device's number. The first have the cards, if any has.
pub type Device = u8;
/// Sixteen times its giver's number, and how many that has given before.
pub type Ticket = u8;

/// The design, and ways of weakening it that show what each part is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Rule {
    /// As designed.
    Designed,
    /// The winner's view is all: no entrant brings anything, and no device has a book of its own.
    WinnerIsAll,
    /// A device holds only the cuts of its newest view.
    CancelsNotHeld,
    /// A hang-up ends any stay of its device.
    HangUpByDevice,
    /// A recovery forgets who has hung up.
    RecoveryForgets,
    /// Either branch may go into the other.
    RankAlone,
    /// The checker makes no allowance for old disks.
    DisksCannotForget,
    /// Nobody checks the signature on a grant.
    UnsignedRows,
    /// A device does not trust its own stay.
    NoOwnRoot,
    /// No person is asked about a doubted stay.
    NoLetIn,
    /// The door admits on any line of grants.
    AnyLineAdmits,
    /// A founder's bars stay out of its view.
    BarsLeftBehind,
    /// A revocation cancels no ticket, and its subject still invites and is counted.
    NoticeOnlyBars,
    /// People are asked about any doubted stay.
    AskAboutAnybody,
    /// No branch goes where somebody has a seat whom it bars.
    RefusalKeepsApart,
    /// A cancel spares a name that the branch has only learnt.
    NamesAreSpared,
}

/// Where every history starts: device 0 has founded a call and given out a ticket, and the next have come.
#[derive(Clone, Copy, Debug)]
pub struct Start {
    /// The design, or a change to it.
    pub rule: Rule,
    /// How many have seats.
    pub members: u8,
    /// How many there are in all, up to 8. One more is a stranger's or a forger's second key.
    pub devices: u8,
    /// How many have cards. If any has, the calls are a channel's.
    pub cards: u8,
}

/// What a search found.
#[derive(Debug, Default)]
pub struct Findings {
    /// How many states it checked.
    pub states: usize,
    /// Each property that broke, with the shortest history that was seen to break it.
    pub breaches: BTreeMap<Breach, Vec<Act>>,
}

impl Start {
    /// Every kind of act, as the letters of [`Act::kind`].
    pub const EVERY_KIND: &str = "jexihdwrolfcbmgpvaknt";

    /// Plays those of `acts` that can happen, and checks the state after each.
    pub fn play(&self, acts: &[Act]) -> Findings {
        let (mut world, mut findings) = (World::new(self), Findings::default());
        for (at, act) in acts.iter().enumerate() {
            world = world.after(*act).unwrap_or(world);
            findings.check(&world, &acts[..=at]);
        }
        findings
    }

    /// Plays every history of up to `depth` acts of these `kinds`, shortest first. It goes no deeper than a breach.
    pub fn search_all(&self, kinds: &str, depth: usize) -> Findings {
        let (mut findings, mut seen, start) =
            (Findings::default(), BTreeSet::new(), World::new(self));
        // Only the histories are kept, since states would fill the memory.
        let mut histories = vec![Vec::new()];
        for _ in 0..depth {
            for history in std::mem::take(&mut histories) {
                let replay = history.iter().try_fold(start.clone(), |it, act| it.after(*act));
                let world = replay.expect("it has happened before");
                for act in world.offers(3).into_iter().filter(|it| kinds.contains(it.kind())) {
                    let longer = [&history[..], &[act]].concat();
                    let is_new = |it: &World| seen.insert(FixedState::default().hash_one(it));
                    if world
                        .after(act)
                        .filter(is_new)
                        .is_some_and(|it| findings.check(&it, &longer))
                    {
                        histories.push(longer);
                    }
                }
            }
            if !findings.breaches.is_empty() {
                break;
            }
        }
        findings
    }

    /// Plays a random history of `length` acts for each of `seeds`. A kind that is named twice is twice as likely.
    pub fn search(&self, kinds: &str, length: usize, seeds: std::ops::Range<u64>) -> Findings {
        let (mut findings, kinds) = (Findings::default(), Vec::from_iter(kinds.chars()));
        for seed in seeds {
            let mut random = Random::from_seed(muster_base::Digest::of("muster model", &seed).0);
            let (mut world, mut history) = (World::new(self), Vec::new());
            for _ in 0..20 * length {
                let (kind, mut acts) = (kinds[random.below(kinds.len())], world.offers(4));
                acts.retain(|it| it.kind() == kind);
                let act = acts.get(random.below(acts.len().max(1))).copied();
                let Some((act, next)) = act.and_then(|it| Some((it, world.after(it)?))) else {
                    continue;
                };
                world = next;
                history.push(act);
                if !findings.check(&world, &history) || history.len() == length {
                    break;
                }
            }
        }
        findings
    }
}

impl Findings {
    /// True if all holds in `world`, and once its links have healed.
    fn check(&mut self, world: &World, history: &[Act]) -> bool {
        self.states += 1;
        let Err(breach) = world.check_safety().and_then(|()| world.check_healing()) else {
            return true;
        };
        if self.breaches.get(&breach).is_none_or(|known| history.len() < known.len()) {
            self.breaches.insert(breach, history.to_vec());
        }
        false
    }
}
