//! What passes between the director and the actor in each peer.

use std::net::SocketAddr;
use std::time::Duration;

use muster_node::{
    BranchId, Card, Config, DeviceId, Ending, Identity, Name, Phase, Probe, Random, Refusal,
    Sabotage, Ticket, Time,
};
use serde::{Deserialize, Serialize};

use crate::record::{CallIndex, PeerIndex};
use crate::scenario::{Errand, Moment, OrderErrand};
use crate::{cards, dice};

const NAME_PREFIX: &str = "peer-";

/// All that one life of one peer starts with.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Briefing {
    /// The run's seed.
    pub seed: u64,
    /// Who it is.
    pub peer: PeerIndex,
    /// How many lives it has had before.
    pub life: u32,
    /// How often its home has been replaced by a copy.
    pub copies: u32,
    /// The defence to switch off.
    pub sabotage: Option<Sabotage>,
    /// Whether its person watches a screen.
    pub screens: bool,
    /// How its disk behaves.
    pub disk: DiskSetting,
    /// The calls that its disk may hold.
    pub parts: Vec<CallBrief>,
    /// The channels on its card. With none, it has no card.
    pub channels: Vec<CallIndex>,
    /// If its card may give orders: each call's card holders, where it is a channel.
    pub teams: Option<Vec<Vec<PeerIndex>>>,
    /// Whether it is a carrier.
    pub carries: bool,
    /// What its host calls its network.
    pub site: Option<muster_node::Site>,
}

/// How a peer's disk behaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSetting {
    /// How long each sync takes. Zero is the disk's own speed.
    pub sync: Duration,
    /// Whether writes fail.
    pub full: bool,
}

/// What an actor must know of a call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallBrief {
    /// The call.
    pub call: CallIndex,
    /// Whether it is a standing channel.
    pub channel: bool,
    /// The size of its frames.
    pub frames: crate::record::FrameSize,
    /// Its ids so far, oldest first. Each regroup adds one.
    pub ids: Vec<BranchId>,
}

/// From the director to one actor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Comes before any other order about a call that the briefing lacks.
    Attend(CallBrief),
    /// An order about one call.
    Call(CallIndex, Chore),
    /// Do this about an order to the organisation.
    Command(OrderErrand),
    /// The step that [`News::Moment`] announced has been applied.
    Thaw,
}

/// What an actor is told to do in one call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Chore {
    /// Start it.
    Found(Name),
    /// Make a ticket for this guest, or for the director to keep.
    Invite(Option<PeerIndex>),
    /// Ask to join.
    Join(Ticket),
    /// Wait on its channel, as `muster up` does.
    StandBy,
    /// Open a call on its channel, as `muster join --open` does.
    Open,
    /// Remember where these devices are.
    Meet(Vec<(DeviceId, SocketAddr)>),
    /// Ask for introductions there, as after `muster via`.
    Via(SocketAddr),
    /// Hang up.
    Leave,
    /// Start or stop talking.
    Talk(bool),
    /// Report the next frame that each of these speakers gets through in time.
    Listen(Vec<Awaited>),
    /// From now on, vote this way on expelling the device. The default is yes.
    Stance(DeviceId, bool),
    /// Propose to expel the device.
    Expel(DeviceId),
    /// Take this notice, as `muster notice` does.
    Notice(muster_node::Notice),
    /// Regroup.
    Regroup,
    /// On a channel, take the offer of this successor, which a step has had somebody start.
    Follow(BranchId),
    /// Stop at the next of these moments, and at no other.
    Arm(Vec<Moment>),
    /// Do this about an alert or a text.
    Errand(Errand),
}

/// Somebody to listen for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Awaited {
    /// Its number.
    pub peer: PeerIndex,
    /// Its device.
    pub device: DeviceId,
    /// A frame is in time if it is decrypted this soon after its capture.
    pub within: Duration,
}

/// From one actor to the director.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Dispatch {
    /// The first notice of each life, with its number and the calls that its disk held.
    Ready(u32, Vec<BranchId>),
    /// Where a card holder is now.
    At(SocketAddr),
    /// The multicast groups that a real peer receives, for its host's radios.
    Groups(Vec<SocketAddr>),
    /// What its screen now says, for the timeline.
    Shown(String),
    /// News of one call.
    Call(CallIndex, News),
}

/// What happened to a peer in one call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum News {
    /// Its place changed.
    Phase(BranchId, Phase),
    /// It saved the view with this number, which seats it.
    Seated(u32),
    /// A view is committed. Only its proposer and its leader say so.
    Committed(Lineup),
    /// It goes on in this successor.
    Moved(BranchId),
    /// Its call means to go on in this relative.
    Bound(BranchId),
    /// Its request was refused.
    Refused(Refusal),
    /// The call is over for it.
    Ended(Ending),
    /// The answer to [`Chore::Invite`].
    Ticket(Option<PeerIndex>, Option<Ticket>),
    /// An answer to [`Chore::Listen`]: the speaker, and when its frame was captured.
    Heard(PeerIndex, Time),
    /// Whether the product holds its speech back.
    Held(bool),
    /// The device will not be expelled.
    Spared(DeviceId),
    /// It has reached this moment, and sends and hears nothing until [`Order::Thaw`].
    Moment(Moment),
}

/// What the director needs of a view.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lineup {
    /// The call's id.
    pub id: BranchId,
    /// The view's number.
    pub number: u32,
    /// Its members.
    pub seats: Vec<PeerIndex>,
    /// Its leader.
    pub leader: PeerIndex,
    /// Who has been expelled.
    pub barred: Vec<DeviceId>,
}

impl Briefing {
    /// The configuration of this life's peer.
    pub fn config(&self, address: SocketAddr) -> Config {
        let life = (self.peer as u64) << 32 | u64::from(self.life);
        Config {
            identity: identity(self.seed, self.peer, &self.channels),
            card: card(self.seed, self.peer, &self.channels).map(|it| self.with_rights(it)),
            name: name(self.peer),
            kind: muster_node::Kind::Person,
            random: Random::replayable(dice::bytes(self.seed, "life", life)),
            addresses: vec![address],
            probe: Probe { trace: true, sabotage: self.sabotage, ..Probe::default() },
        }
    }

    fn with_rights(&self, card: Card) -> Card {
        let Some(teams) = &self.teams else { return card };
        cards::authority(self.seed).warrant(
            card,
            [muster_node::Right::Orders].into_iter().collect(),
            &cards::teams(self.seed, teams),
        )
    }

    /// Where its home is.
    pub fn place(&self) -> muster_node::Place {
        muster_node::Place::new([(self.peer, self.copies)])
    }
}

/// A peer's key, which the run's seed decides.
pub fn identity(seed: u64, peer: PeerIndex, channels: &[CallIndex]) -> Identity {
    match card(seed, peer, channels) {
        Some(card) => card.identity().clone(),
        None => Identity::from_seed(&dice::bytes(seed, "identity", peer as u64)),
    }
}

fn card(seed: u64, peer: PeerIndex, channels: &[CallIndex]) -> Option<Card> {
    let names = channels.iter().copied().map(cards::channel).collect();
    (!channels.is_empty()).then(|| cards::card(seed, peer, names))
}

/// What a peer calls itself.
pub fn name(peer: PeerIndex) -> Name {
    format!("{NAME_PREFIX}{peer}").parse().expect("short and plain")
}

/// The peer that goes by this name.
pub fn peer_named(name: &Name) -> Option<PeerIndex> {
    name.as_str().strip_prefix(NAME_PREFIX)?.parse().ok()
}
