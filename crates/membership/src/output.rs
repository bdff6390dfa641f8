//! What membership tells the layers around it.

use std::sync::Arc;

use muster_base::{BranchId, DeviceId};
use muster_consensus::{Motion, PollId};
use muster_keys::EpochSecret;
use muster_net::{Fact, Health, Net};
use muster_org::Notice;
use serde::{Deserialize, Serialize};

use crate::{Certificate, Name, Ticket, View, ViewNumber};

/// One result of [`crate::Membership::poll_output`].
#[derive(Debug)]
pub enum Output {
    /// For the person.
    Event(Event),
    /// For media.
    Key(KeyEvent),
    /// For the disk. [`crate::Membership::handle_saved`] must follow.
    Write(Write),
    /// For the disk. [`crate::Membership::handle_disk_tried`] should follow.
    TryDisk,
    /// For a file of its own, which needs no sync and no reply.
    Archive(crate::Pages),
    /// For the device's other calls and its disk: a member has passed this on, and it is genuine.
    Notice(Notice),
    /// The plan has turned away a device at this address. One of the two lacks a deed.
    OffThePlan(std::net::SocketAddr),
    /// For the lab.
    Trace(Trace),
    /// For the call that this is a branch of.
    Lead(Lead),
}

/// What a branch has found of its relatives.
#[derive(Debug)]
pub enum Lead {
    /// The branch that a newcomer asked for was regrouped, and this leads to its successor.
    Redirect {
        /// The way there.
        ticket: Ticket,
        /// Whether the ticket's issuer says so, or on a channel a card holder.
        verified: bool,
    },
    /// A newcomer opens the channel's call, or the person has asked to open it.
    Open,
    /// A member has regrouped, and this device has no person to decide whether to follow.
    Follow {
        /// The way there.
        ticket: Ticket,
        /// Nobody hears this gateway at present, so it may go only if its operator has chosen so.
        is_keyless_gateway: bool,
    },
    /// Everybody has closed the branch, and this is our seat in its successor.
    Successor(Box<crate::Newborn>),
    /// The proven successor of a recovery that we have missed.
    Trail(Ticket),
    /// A relative that goes before this branch, and on whose word.
    Merge(Ticket, DeviceId),
    /// The same, and we have just learnt that the branch has voted to go there, or how we get in.
    Headed(Ticket, DeviceId),
    /// Such a relative is said to be in reach, and only a ticket from its people can lead there.
    Apart(BranchId),
    /// Somebody seeks the call, at a gate that relatives share, and this branch has been given up.
    Unanswered(Box<muster_net::Knock>),
}

/// What media needs to know of views and their keys.
#[derive(Clone, Debug)]
pub enum KeyEvent {
    /// The key of a proposed view, which may yet lose. It is for receiving only, and only from
    /// members of the newest certified view: their use of it shows that it won.
    Staged(Arc<View>, EpochSecret),
    /// The newest certified view. Numbers rise, but may skip, and it need not seat this peer.
    Certified(Arc<View>),
    /// The key of a certified view that seats this incarnation. After a borrowed key, older ones may
    /// still follow, and are of no use.
    Keyed(Arc<View>, EpochSecret),
}

impl KeyEvent {
    /// Tells `net` what this means for its multicast.
    pub fn give_to(&self, now: muster_base::Time, net: &mut dyn Net) {
        match self {
            Self::Certified(view) => net.note(now, Fact::Certified(view.number.0)),
            Self::Staged(view, secret) | Self::Keyed(view, secret) => {
                let key = muster_net::GroupKey {
                    view: view.number.0,
                    hash: view.hash(),
                    secret: &secret.0,
                    seats: view.seats.iter().map(|seat| (seat.device, seat.incarnation)).collect(),
                    certified: matches!(self, Self::Keyed(..)),
                };
                net.note(now, Fact::Key(key));
            }
        }
    }
}

/// News of one call, for a person or a script.
#[derive(Clone, Debug)]
pub enum Event {
    /// A view that seats this incarnation is on disk.
    View(Arc<View>),
    /// A view is known to be committed, for an audit. It need not be saved, or seat this peer.
    Committed(crate::Passage),
    /// Earlier views in a row, which this peer had jumped over. Their votes have not been checked.
    FilledIn(Vec<crate::Passage>),
    /// This peer's place in the call changed.
    Phase(Phase),
    /// A join or leave of ours was refused or must wait. The peer goes on asking, unless
    /// [`Event::Ended`] follows. A member who can talk gets [`Refusal::CutOff`] when somebody in
    /// reach is left out.
    Refused(Refusal),
    /// A question is put to the people, or its tally changed.
    Poll(Poll),
    /// Another member has regrouped this call. Regrouping now follows it.
    RegroupOffered {
        /// The successor.
        successor: BranchId,
    },
    /// This peer goes on in another call: it regrouped, or its ticket led there.
    Moved {
        /// The call to use from now on.
        successor: BranchId,
    },
    /// Somebody other than its issuer has led an old ticket here. That may be an expelled member, so
    /// the peer listens, and sends no audio until a fresh press.
    Unverified,
    /// The deputies' plan leaves this device no place in the call, so the peer hangs up.
    OffThePlan,
    /// A device that was once invited has asked with a ticket that is cancelled. It gave this name.
    TurnedAway(Name),
    /// The person is asked whether to let somebody in. [`CallStatus::doubted`] has all such questions.
    Doubted(crate::Doubted),
    /// A member has answered such a question.
    LetIn {
        /// Whom it has let in.
        guest: DeviceId,
        /// What that one calls itself, if this device has met it.
        name: Option<Name>,
        /// The member.
        by: DeviceId,
    },
    /// Another device has this one's identity, and has taken its seat. This one takes the seat back
    /// once, and then ends with [`Refusal::Twin`].
    Twin,
    /// Whether the call's record can be written. A peer that cannot write does not vote.
    Writable(bool),
    /// Whether this person's speech is held back, since the network cannot carry every talker.
    Held(bool),
    /// This member has begun an urgent press, at the frame of this number. A move can tell of one twice.
    Urgent(DeviceId, u32),
    /// Two different lists have certificates for one view number, so somebody runs altered code or
    /// has copied a seat key. It is told once. The call goes on, and gets no audio until a fresh press.
    Forked {
        /// The number.
        view: ViewNumber,
        /// The members whose seat keys signed both.
        signers: Vec<Arc<crate::Seat>>,
    },
    /// The call is over for this peer, and its state is gone.
    Ended(Ending),
}

/// This peer's place in a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// It asks for its first seat.
    Joining,
    /// It restarted, was dropped or lost the key, and asks for a new seat.
    Returning,
    /// It has a seat and the key, and reaches a quorum.
    Live,
    /// It has a seat and a key but reaches no quorum: it can talk, and nothing can change.
    CutOff,
    /// It has hung up, and waits for the others to record that.
    Leaving,
}

/// Why a join or leave does not go ahead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Nobody answered.
    #[error("nobody in the call answered")]
    Unreachable,
    /// Nobody within reach has shown a call of the channel.
    #[error("no card holder within reach is on the air on this channel")]
    NoCall,
    /// Those who answered reach no quorum.
    #[error("the call is cut off from its majority, so nobody can join or leave")]
    CutOff,
    /// No seat is free.
    #[error("the call is full")]
    Full,
    /// The ticket is not open.
    #[error("the ticket has been cancelled: ask a member for a new one")]
    Cancelled,
    /// This call should merge into a relative, which has none of our tickets open.
    #[error(
        "the others are in a call of their own: ask one of them for a new ticket, and join with it"
    )]
    Apart,
    /// The call has gone on since our view or our ticket, and nobody has the chain that shows how.
    #[error(
        "nobody can prove that those who answer are this call: ask a member for a new ticket, or if you cannot get one, regroup"
    )]
    Unproven,
    /// The device was expelled.
    #[error("this device has been expelled from the call")]
    Barred,
    /// A member holds a notice about the device.
    #[error("this device's card has been revoked: ask your organisation for a new one")]
    Revoked,
    /// The people said no.
    #[error("the members voted not to admit this device")]
    Denied,
    /// Another device with the same identity has the seat.
    #[error("another device with the same card or identity has taken this one's place")]
    Twin,
    /// This call should merge into a relative, which has no room for its bars.
    #[error(
        "the others are in a call of their own, and the two have expelled too many devices to merge: start a new call"
    )]
    TooManyBars,
    /// A leave, an expulsion or a return would leave too few who can save a vote. It is sent only to a
    /// returner whose status says that its disk is full.
    #[error(
        "a member's disk is full, and this change would leave too few who can vote: it waits until the disk is freed or somebody joins"
    )]
    FullDisk,
    /// We gave no ticket, and the call no longer lists us among those who may return without one. Or it
    /// has had more tickets than it has room for.
    #[error(
        "the call no longer lists this device, or any ticket that it gave: ask a member for a new one"
    )]
    Unlisted,
    /// We have been outside for 2.5 s, and know of no better reason. Or the call has a quorum, and has
    /// decided nothing for so long while somebody waits for a seat.
    #[error(
        "getting in takes longer than it should: the members may be voting, or the network or a disk is slow"
    )]
    Stalled,
    /// The question lapsed before enough of the people had answered.
    #[error(
        "too few members answered in time whether to let this device in: tell one of them, and join again"
    )]
    Unanswered,
    /// A member's plan has the device off this channel, or revoked by a deputy.
    #[error(
        "a deputy has taken this device out of that call, or its assignment has ended: ask a deputy"
    )]
    Unassigned,
}

/// Why a call ended for this peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// It hung up.
    Left,
    /// A certified view bars it.
    Expelled,
    /// It never got in, or a twin has its seat.
    Refused(Refusal),
    /// It went on in another call, as [`Event::Moved`] said.
    Moved,
}

/// How one other member is reached.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    /// The member.
    pub device: DeviceId,
    /// Whether the link works both ways.
    pub in_touch: bool,
    /// The member who forwards, if one does.
    pub relay: Option<DeviceId>,
    /// What is known of the link.
    pub health: Health,
}

/// A question to the people, and how it stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Poll {
    /// Its id.
    pub id: PollId,
    /// What is asked.
    pub motion: Motion,
    /// About whom.
    pub subject: DeviceId,
    /// The subject's name.
    pub name: Name,
    /// Members who said yes.
    pub yes: usize,
    /// Members who said no.
    pub no: usize,
    /// How many must say yes.
    pub needed: usize,
    /// Those who have dropped out, and still count toward that.
    pub away: Vec<(DeviceId, Name)>,
    /// This peer's answer.
    pub mine: Option<bool>,
    /// `Some(true)` once carried, and `Some(false)` once it has failed or lapsed.
    pub outcome: Option<bool>,
}

/// A call as this peer sees it now.
#[derive(Clone, Debug)]
pub struct CallStatus {
    /// The call's id.
    pub branch_id: BranchId,
    /// Whom the person is asked to let in.
    pub doubted: Vec<crate::Doubted>,
    /// The channel that it is a call of, or stands in for. None for another organisation's than the
    /// card's, which may have the name of one of ours.
    pub channel: Option<muster_org::Channel>,
    /// This peer's place in it.
    pub phase: Phase,
    /// The view that the peer is on the air in: the newest saved one that seats this incarnation,
    /// unless a later one has dropped it. A member whose disk has failed has the newest.
    pub view: Option<Arc<View>>,
    /// Whether that view is on disk.
    pub saved: bool,
    /// The members that this peer is in touch with, itself included.
    pub in_touch: Vec<DeviceId>,
    /// The open questions.
    pub polls: Vec<Poll>,
    /// A successor that regrouping would follow.
    pub regroup_offer: Option<BranchId>,
    /// Why a join or leave waits.
    pub refusal: Option<Refusal>,
    /// Whether the members' people are being asked to admit this peer.
    pub voted_on: bool,
    /// Whether the call's record can be written.
    pub writable: bool,
    /// While this peer talks, how many listeners report that they play it. Media fills it in.
    pub heard_by: Option<usize>,
}

impl CallStatus {
    /// The view that [`Event::View`] may report.
    pub fn saved_view(&self) -> Option<&Arc<View>> {
        self.view.as_ref().filter(|_| self.saved)
    }
}

/// Why a person's command cannot be carried out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CommandError {
    /// The peer is not in that call.
    #[error("this peer is not in that call")]
    NoSuchCall,
    /// The peer has no seat yet, or has yet to be given the ticket's secret.
    #[error("this peer is not on the air in that call yet")]
    NotSeated,
    /// No quorum is reachable.
    #[error("the call is cut off from its majority, so nothing can change")]
    CutOff,
    /// The device is neither a member nor lately absent.
    #[error("the call knows no such member")]
    NoSuchMember,
    /// The subject's own vote would be needed.
    #[error("a call of two cannot expel a member: hang up instead")]
    TooSmallToExpel,
    /// The list of bars is full.
    #[error("this call has expelled as many devices as it can: start a new call")]
    TooManyBars,
    /// No more questions fit.
    #[error("too many votes are open: answer some of them first")]
    TooManyPolls,
    /// The subject is this peer.
    #[error("a member cannot expel itself: hang up instead")]
    ExpelSelf,
    /// That question is not open, or not to this peer.
    #[error("no such vote is open")]
    NoSuchPoll,
    /// Regrouping is for a call without a quorum.
    #[error("the call still has its majority, so there is nothing to regroup")]
    HasQuorum,
    /// Its tickets admit nobody, and its yes decides nothing.
    #[error("this device's card is revoked, so it can invite, admit or expel nobody")]
    Revoked,
    /// A majority has said yes to expelling this device, and the call has yet to act on that.
    #[error("this device has been voted out of the call, so it can invite nobody")]
    VotedOut,
    /// A device that cannot save cannot vote.
    #[error("this device cannot save, so it could not vote in a new call: free its disk first")]
    Unwritable,
    /// A trial write has yet to end. The command may be given again.
    #[error("this device's disk does not answer, so it could not vote in a new call")]
    Untried,
    /// Channels are for the people of an organisation.
    #[error("this device has no card, so it has no channels")]
    NoCard,
    /// The card does not list the channel.
    #[error("that channel is not on this device's card")]
    NotOnCard,
}

/// A durable write to one call's record, which is a sequence of opaque entries.
#[derive(Clone, Debug)]
pub enum Write {
    /// Adds one entry. A crash leaves it whole or absent.
    Append(Vec<u8>),
    /// Makes this the only entry. A crash leaves the old record or the new.
    Replace(Vec<u8>),
}

/// A moment of the protocol, reported only to the lab.
#[derive(Clone, Debug)]
pub enum Trace {
    /// This peer proposes a view. No datagram with the proposal has left yet.
    Proposed(Arc<View>),
    /// This peer's vote for a view is on disk.
    VoteSaved(Arc<View>, crate::Ballot),
    /// This peer has counted a quorum. No datagram with the certificate has left yet.
    Chosen(Arc<View>),
    /// This peer takes a view as committed, seated or not. View 1 has no certificate, and nor has a
    /// newcomer's first view or one that was jumped to.
    Installed(Arc<View>, Option<Certificate>),
    /// This peer restarted with this view as the newest on its disk.
    Restored(Arc<View>),
    /// This peer holds a key of a view, certified or only proposed.
    Secret(Arc<View>, EpochSecret),
    /// This peer holds a secret that a speaker drew or handed over, for frames of this view.
    SpeakerSecret(ViewNumber, muster_base::Digest, EpochSecret),
    /// Which incarnation this peer is. It follows the first view that the peer has.
    Incarnation(muster_base::Incarnation),
    /// This peer asks for a silent seat in that relative, for a merge.
    Scouts(BranchId),
    /// In a branch that is not its person's, where questions make no events, this peer says yes to expelling that device.
    Agrees(DeviceId),
    /// Its person lets that device in.
    LetsIn(DeviceId),
    /// A rare path ran.
    Rare(&'static str),
}

/// A defence that the lab switches off, to show that its checks notice. Without the
/// `sabotage` feature, which only tests turn on, there is none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sabotage {
    /// A proposer certifies on its own vote alone, and others believe it.
    #[cfg(feature = "sabotage")]
    SkipVote,
    /// Every view reuses the previous view's media key.
    #[cfg(feature = "sabotage")]
    KeepOldKey,
    /// A sender reuses frame counters.
    #[cfg(feature = "sabotage")]
    ReuseCounter,
    /// A successor is founded without the bars that its founder knows.
    #[cfg(feature = "sabotage")]
    ForgetBars,
    /// A write counts as saved as soon as it is issued.
    #[cfg(feature = "sabotage")]
    ReportSaveEarly,
    /// A guest talks to a device of which it has been warned.
    #[cfg(feature = "sabotage")]
    IgnoreWarnings,
    /// A speaker takes every member for one who has just said that it hears.
    #[cfg(feature = "sabotage")]
    CountTheSilent,
    /// A listener vouches for frames that it has not played.
    #[cfg(feature = "sabotage")]
    VouchBlindly,
    /// A device talks to all who have a seat, however they have come.
    #[cfg(feature = "sabotage")]
    TrustEveryLine,
    /// A device talks to those whom the deputies' plan excludes.
    #[cfg(feature = "sabotage")]
    TalkToTheExcluded,
    /// A call's list for an order leaves out the dropped.
    #[cfg(feature = "sabotage")]
    ListOnlyTheSeated,
    /// An order's count goes by the office's list, whatever deputies have done since.
    #[cfg(feature = "sabotage")]
    CountWithoutThePlan,
    /// A call that asks always has more to do.
    #[cfg(feature = "sabotage")]
    SpinInACall,
    /// So has its vote.
    #[cfg(feature = "sabotage")]
    SpinInTheVote,
}

/// What the lab may see and break. The default sees and breaks nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Probe {
    /// Whether to report traces, which include keys.
    pub trace: bool,
    /// The defence to switch off.
    pub sabotage: Option<Sabotage>,
    /// Fewer seats than a call has, so that a test can fill one.
    pub seats: Option<usize>,
    /// It takes no deed that would make it hang up, as a thief's program would not.
    pub is_heedless: bool,
}

impl Probe {
    /// The most members that this peer admits to a call.
    pub(crate) fn seats(&self) -> usize {
        self.seats.map_or(crate::MAX_MEMBERS, |seats| seats.min(crate::MAX_MEMBERS))
    }

    /// Whether `defence` is switched off.
    #[cfg(feature = "sabotage")]
    pub fn breaks(&self, defence: Sabotage) -> bool {
        self.sabotage == Some(defence)
    }
}
