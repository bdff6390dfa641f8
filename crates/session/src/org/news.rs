//! What the commands about an organisation say, as JSON and in words.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use muster_node::{Card, Entry, Notice, Register, Right};
use serde::{Deserialize, Serialize};

use crate::names::tag;

/// A longer list is cut short in words. JSON has all of it.
const MAX_LISTED: usize = 20;
const OLD_KEYS: &str = "These earlier cards still work, until `muster org revoke DEVICE`:";
const SAME_KEYS: &str = "These people's earlier cards still open a channel that the roster has taken \
    away. The new card has the same key, so to revoke one ends both. To shut that channel, revoke \
    the callsign, run `enrol` again, and give out the card that it makes then:";
const SAME_RIGHTS: &str = "These people's earlier cards still have a right that the roster has taken \
    away. To end it, revoke the callsign, run `enrol` again, and give out the card that it makes then:";
const NAMESAKES: &str = "While its holder is out of reach, each of these callsigns can ring another \
    person. Give it a number, and revoke the earlier card:";
const FROM_BACKUP: &str = "came from a backup, which knows of no later revocation. A card that was \
    revoked since is refused wherever that is known. Before you give them out, save what `muster \
    notice` prints on a member's device, give that file to `muster org restore`, and enrol again.";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum OrgReport {
    Created(Organisation),
    Declared {
        channels: Vec<String>,
    },
    Enrolled(Box<EnrolReport>),
    Revoked {
        #[serde(flatten)]
        holder: CardHolder,
        notice: String,
        /// The device of the card that `enrol` makes next for that person.
        replacement: String,
        /// It had been revoked before.
        again: bool,
        /// This home's own device holds the notice, and passes it on.
        held: bool,
        #[serde(default)]
        deputy: bool,
    },
    BackedUp {
        #[serde(flatten)]
        organisation: Organisation,
        file: String,
    },
    Restored(Organisation),
    Initialised(Cardholder),
    NoticesTaken {
        new: Vec<Disowned>,
        held: usize,
    },
    Notices {
        notices: Vec<Disowned>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Organisation {
    organisation: String,
    organisation_id: String,
    /// All that were ever made.
    cards: usize,
    revoked: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EnrolReport {
    #[serde(flatten)]
    pub organisation: Organisation,
    pub people: usize,
    pub channels: usize,
    pub new: usize,
    pub unchanged: usize,
    /// Who must be given their card again.
    pub changed: Vec<CardHolder>,
    pub still_valid: Vec<Leftover>,
    pub left_out: Vec<LeftOut>,
    /// How many got cards with each status that means nothing to `enrol`.
    pub other_statuses: BTreeMap<String, usize>,
    pub namesakes: Vec<Namesake>,
    /// How many cards are good only as far as a backup knows.
    pub from_backup: usize,
    /// Channels that may be slips of the pen.
    pub strays: Vec<NearMiss>,
    /// The rights of those who have any, by callsign.
    pub with_rights: BTreeMap<String, String>,
    /// The callsigns of those who have no channel, as in a row that was cut short.
    pub without_channel: Vec<String>,
    pub overfull: Vec<Overfull>,
    pub sheet: String,
}

/// Somebody whom the roster marks as no longer a member, and who gets no card.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeftOut {
    pub row: usize,
    pub name: String,
    pub callsign: String,
    pub status: String,
}

/// Somebody whose callsign is also another's name, or a part of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Namesake {
    pub name: String,
    pub callsign: String,
    pub also_rings: String,
}

/// A channel that has more people than a call has seats.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Overfull {
    pub channel: String,
    pub people: usize,
}

/// A channel that has one person, and nearly the name of another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NearMiss {
    pub channel: String,
    pub callsign: String,
    /// How many are on it, of whom that is the first.
    pub people: usize,
    pub resembles: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CardHolder {
    pub name: String,
    pub callsign: String,
    pub device: String,
    /// For a walk-in, the callsign of the deputy who has signed the card.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vouched_by: Option<String>,
}

/// An earlier card that gives more than the roster now does.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Leftover {
    #[serde(flatten)]
    pub holder: CardHolder,
    pub why: Why,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Why {
    FewerChannels,
    FewerRights,
    Renamed,
    LeftOut,
    NotOnRoster,
}

/// What a device's own card says.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cardholder {
    #[serde(flatten)]
    holder: CardHolder,
    organisation: String,
    organisation_id: String,
    channels: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    rights: Vec<String>,
    /// The office has made them a deputy, and this is only the card's QR code.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    deputy_needs_file: bool,
}

/// A device that a notice is about.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Disowned {
    pub callsign: String,
    pub device: String,
    /// Empty if only the deputies' plan puts it out.
    pub notice: String,
    /// Whether it is a walk-in whose card has ended.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lapsed: bool,
}

impl Organisation {
    pub fn of(register: &Register) -> Self {
        Self {
            organisation: register.authority().name().to_string(),
            organisation_id: register.authority().id().to_string(),
            cards: register.issued().count(),
            revoked: register.notices().iter().count(),
        }
    }

    fn contents(&self) -> String {
        format!("{self}, with {} ({} revoked)", counted(self.cards, "card"), self.revoked)
    }
}

impl CardHolder {
    pub fn of(Entry { name, callsign, device, .. }: &Entry) -> Self {
        Self {
            name: name.to_string(),
            callsign: callsign.to_string(),
            device: device.to_string(),
            vouched_by: None,
        }
    }

    /// The same for a card that may be a walk-in's.
    pub fn showing(credential: &muster_node::Credential) -> Self {
        Self {
            vouched_by: credential.vouched_by().map(ToString::to_string),
            ..Self::of(credential)
        }
    }

    /// The callsign, and who has vouched for a walk-in.
    pub fn standing(&self) -> String {
        let by = self.vouched_by.as_ref().map(|by| format!(", vouched for by {by}"));
        self.callsign.clone() + &by.unwrap_or_default()
    }
}

impl Cardholder {
    pub fn of(card: &Card) -> Self {
        let deputy_needs_file = card.may(Right::Deputy) && !card.is_deputy();
        let mut rights = card.rights().words();
        rights.retain(|it| !deputy_needs_file || *it != Right::Deputy.word());
        Self {
            holder: CardHolder::showing(card.credential()),
            organisation: card.organisation_name().to_string(),
            organisation_id: card.organisation().to_string(),
            channels: card.channels().iter().map(ToString::to_string).collect(),
            rights: rights.into_iter().map(String::from).collect(),
            deputy_needs_file,
        }
    }
}

impl Disowned {
    pub fn of(notice: &Notice) -> Self {
        let (callsign, device) = (notice.callsign.to_string(), notice.device.to_string());
        Self { callsign, device, notice: notice.text(), lapsed: false }
    }
}

impl Display for OrgReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Created(organisation) => write!(
                f,
                "Created {organisation}.\n\
                 Keep a copy of its key somewhere safe: muster org backup FILE\n\
                 Then make the cards: muster org enrol --roster FILE --out DIR"
            ),
            Self::Declared { channels } if channels.is_empty() => {
                write!(f, "No channel is declared, so a roster may name any.")
            }
            Self::Declared { channels } => {
                write!(f, "A roster may name {}:", counted(channels.len(), "channel"))?;
                channels.iter().try_for_each(|name| write!(f, "\n  {name}"))
            }
            Self::Enrolled(enrolment) => enrolment.fmt(f),
            Self::Revoked { holder, notice, replacement, again, held, deputy } => {
                if *deputy {
                    writeln!(
                        f,
                        "That was a deputy, so all that it signed is void. The other deputies are told whom that affects."
                    )?;
                }
                let verb = if *again { "Already revoked" } else { "Revoked" };
                let spread = match held {
                    true => "This device passes the notice on in its calls. To be quicker,",
                    false => "Nobody knows yet. To start it spreading,",
                };
                write!(
                    f,
                    "{verb}: {holder}. That ends every card made for that device.\n{spread} send members this:\n  muster notice {notice}\n\
                     `muster org enrol` now makes a replacement card, device {replacement:.8}. Back up the key again.\n\
                     If another copy of the key has made that card already, and it is the lost one:\n  \
                     muster org revoke {replacement:.8}"
                )
            }
            Self::BackedUp { organisation, file } => write!(
                f,
                "Saved {} in {file:?}.\nWhoever has that file can make and revoke cards.",
                organisation.contents()
            ),
            Self::Restored(organisation) => write!(f, "Restored {}.", organisation.contents()),
            Self::Initialised(membership) => membership.fmt(f),
            Self::NoticesTaken { new, held } => {
                let revoked = new.iter().map(|one| tag(&one.callsign, &one.device));
                let heading = if new.is_empty() { "Nothing new." } else { "Revoked:" };
                write!(
                    f,
                    "{heading}{}\nThis device holds {}.",
                    lines(revoked),
                    counted(*held, "notice")
                )
            }
            Self::Notices { notices } => {
                write!(f, "This device holds {}.", counted(notices.len(), "notice"))?;
                notices.iter().try_for_each(|one| {
                    write!(f, "\n{}\n  {}", tag(&one.callsign, &one.device), one.notice)
                })
            }
        }
    }
}

impl Display for EnrolReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { organisation, new, unchanged, changed, still_valid, sheet, .. } = self;
        let (cards, channels) = (counted(self.people, "card"), counted(self.channels, "channel"));
        write!(f, "{organisation}: {cards} on {channels}. ")?;
        write!(f, "{new} new, {} changed, {unchanged} unchanged.", changed.len())?;
        if self.from_backup > 0 {
            write!(f, "\n{} {FROM_BACKUP}", counted(self.from_backup, "card"))?;
        }
        section(f, "No card was made for:", self.left_out.iter())?;
        let statuses = self.other_statuses.iter().map(|(it, count)| format!("{it:?}: {count}"));
        section(f, "Cards were made for every other status:", statuses)?;
        section(f, "Give these people their cards again:", changed.iter())?;
        let rights = self.with_rights.iter().map(|(who, rights)| format!("{who}: {rights}"));
        section(f, "These cards have rights:", rights)?;
        let (same, old): (Vec<_>, Vec<_>) =
            still_valid.iter().partition(|it| it.why == Why::FewerChannels);
        let (demoted, old): (Vec<_>, Vec<_>) =
            old.into_iter().partition(|it| it.why == Why::FewerRights);
        let person = |it: &&Leftover| format!("{} ({})", it.holder.name, it.holder.callsign);
        section(f, SAME_KEYS, same.iter().map(person))?;
        section(f, SAME_RIGHTS, demoted.iter().map(person))?;
        section(f, OLD_KEYS, old.iter())?;
        section(f, NAMESAKES, self.namesakes.iter())?;
        for NearMiss { channel, callsign, people, resembles } in &self.strays {
            let who = match people {
                1 => format!("Only {callsign} is"),
                _ => format!("{callsign} and {} more are", people - 1),
            };
            write!(f, "\n{who} on {channel}. Is {resembles} meant?")?;
        }
        for Overfull { channel, people } in &self.overfull {
            let seats = muster_node::MAX_MEMBERS;
            write!(f, "\n{channel} has {people} people, and only {seats} can be on it at once.")?;
        }
        if !self.without_channel.is_empty() {
            write!(f, "\nOn no channel: {}.", crate::wording::list(&self.without_channel))?;
        }
        write!(f, "\nTo print them, open {sheet:?}. Each card is a secret.")
    }
}

impl Display for Organisation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&tag(&self.organisation, &self.organisation_id))
    }
}

impl Display for CardHolder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({}), device {:.8}", self.name, self.standing(), self.device)
    }
}

impl Display for LeftOut {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { row, name, callsign, status } = self;
        write!(f, "row {row}: {name:?} ({callsign:?}), {status:?}")
    }
}

impl Display for Namesake {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}'s callsign \"{}\" also rings {}", self.name, self.callsign, self.also_rings)
    }
}

impl Display for Leftover {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let why = match self.why {
            Why::FewerChannels => "it opens a channel that the roster no longer gives",
            Why::FewerRights => "it has a right that the roster no longer gives",
            Why::Renamed => "the callsign now has another name",
            Why::LeftOut => "the roster marks them as no longer a member",
            Why::NotOnRoster => "not on this roster",
        };
        write!(f, "{}: {why}", self.holder)
    }
}

impl Display for Cardholder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let CardHolder { name, callsign, .. } = &self.holder;
        let organisation = tag(&self.organisation, &self.organisation_id);
        write!(f, "Enrolled in {organisation} as {name} ({callsign}). ")?;
        write!(f, "Channels: {}.", listed(&self.channels))?;
        if !self.rights.is_empty() {
            write!(f, " Rights: {}.", listed(&self.rights))?;
        }
        if self.deputy_needs_file {
            write!(f, " To be a deputy it needs the card's file, not its QR code.")?;
        }
        Ok(())
    }
}

pub fn listed(items: &[impl ToString]) -> String {
    let items: Vec<_> = items.iter().map(ToString::to_string).collect();
    if items.is_empty() { "none".into() } else { items.join(", ") }
}

pub fn lines(items: impl ExactSizeIterator<Item = impl Display>) -> String {
    let more = items.len().checked_sub(MAX_LISTED).filter(|more| *more > 0);
    let more = more.map(|more| format!("\n  and {more} more"));
    items.take(MAX_LISTED).map(|item| format!("\n  {item}")).chain(more).collect()
}

/// A list under its heading, unless it is empty.
fn section(
    f: &mut fmt::Formatter<'_>,
    heading: &str,
    items: impl ExactSizeIterator<Item = impl Display>,
) -> fmt::Result {
    if items.len() == 0 { Ok(()) } else { write!(f, "\n{heading}{}", lines(items)) }
}

fn counted(count: usize, thing: &str) -> String {
    format!("{count} {thing}{}", if count == 1 { "" } else { "s" })
}
