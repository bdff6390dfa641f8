//! The part of a scene that is not a call: the person's channels, and ringing.

use muster_node::{BranchId, Direction, RingId};
use muster_session::failure::Reason;
use muster_session::names::sort;
use muster_session::report::{CallState, ChannelPlace, ChannelState};
use muster_session::ring_news::{RingNews, RingProgress};
use muster_session::session::{Glance, Level};
use muster_session::wording::{REVOKED, sentence, without_commands};
use serde::Serialize;

use super::call_scene::{CallScene, MemberRow};
use super::scene::{Banner, Mood};

/// What a person with a card can do besides talking.
#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Desk {
    pub channels: Vec<Tile>,
    pub missed: Vec<MissedRow>,
}

/// One channel of the card.
#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Tile {
    pub name: String,
    pub mood: Mood,
    pub state: String,
    pub place: ChannelPlace,
    /// The id of its call, or of the search for one.
    pub call: Option<String>,
    pub chosen: bool,
    /// Whether somebody else is.
    pub speaking: bool,
    /// Whether the button talks on it besides the chosen one.
    pub also: bool,
    /// Who hears a press on several channels, or else the trouble, or else who spoke last.
    pub note: String,
    /// What is amiss besides its state.
    #[serde(skip)]
    pub trouble: Option<String>,
    #[serde(flatten)]
    pub level: Level,
    /// That in words, if it is not as usual.
    pub heard: Option<String>,
}

#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct MissedRow {
    pub callsign: String,
    pub text: String,
}

/// The ring that is under way.
#[derive(Clone, PartialEq, Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct RingScene {
    #[cfg_attr(test, ts(as = "u32"))]
    pub id: RingId,
    #[serde(flatten)]
    pub banner: Banner,
    pub answerable: bool,
    /// What ending it is called.
    pub refusal: &'static str,
}

impl Desk {
    /// The button talks on the `group` of calls.
    pub fn new(
        glance: &Glance,
        calls: &[CallScene],
        group: &[BranchId],
        is_live: bool,
    ) -> Option<Self> {
        let tile = |channel: &ChannelState| {
            let mut both = calls.iter().zip(&glance.calls);
            let found = both.find(|(call, _)| Some(&call.id) == channel.call.as_ref());
            let (call, facts) = found.map(|(call, (_, facts))| (call, facts)).unzip();
            let speaker = call.and_then(speaker).map(|it| it.cited.as_str());
            let (state, trouble) = facts.map(|it| it.hearing.tile(speaker)).unzip();
            let trouble = trouble.flatten();
            let (place, mood, state) = match (call.zip(state), channel.place) {
                (Some((call, state)), _) => (ChannelPlace::In, call.banner.mood, state),
                (None, ChannelPlace::Out) => (ChannelPlace::Out, Mood::Calm, "Not joined".into()),
                (None, ChannelPlace::Refused) => {
                    let why = glance.put_out.iter().find(|(name, _)| *name == channel.channel);
                    // A revoked device is barred too, and a guest can tell it no more than that.
                    let is_barred =
                        !glance.revoked && why.is_some_and(|(_, why)| why.reason == Reason::Barred);
                    (
                        ChannelPlace::Refused,
                        Mood::Bad,
                        if is_barred { "Expelled" } else { "Refused" }.into(),
                    )
                }
                (None, _) => (ChannelPlace::Waiting, Mood::Calm, "No call yet".into()),
            };
            let chosen = call.is_some_and(|call| call.chosen);
            let is_among =
                group.len() > 1 && group.iter().any(|it| Some(it.to_string()) == channel.call);
            let reach = facts.filter(|_| is_among).and_then(|it| it.hearing.reach(is_live));
            let usual = trouble.clone().or_else(|| facts.and_then(last_speaker));
            let (mood, note) = reach.unwrap_or((mood, usual.unwrap_or_default()));
            Tile {
                name: channel.channel.clone(),
                mood,
                state,
                place,
                call: channel.call.clone(),
                chosen,
                speaking: speaker.is_some(),
                also: is_among && !chosen,
                note,
                trouble,
                level: channel.level,
                heard: channel.level.words(),
            }
        };
        let missed = glance.missed.iter();
        let missed =
            missed.map(|ring| MissedRow { callsign: ring.callsign.clone(), text: ring.words() });
        let mut channels: Vec<Tile> = glance.channels.as_ref()?.iter().map(tile).collect();
        sort(&mut channels, |tile| &tile.name);
        Some(Self { channels, missed: missed.collect() })
    }
}

impl RingScene {
    /// `urgent` is whether this device is making an urgent press.
    pub fn new(news: &RingNews, urgent: bool) -> Self {
        let detail = match (news.state, news.direction) {
            (RingProgress::Looking, _) => "Asking the devices in reach.",
            (RingProgress::Ringing, Direction::Incoming) if urgent => {
                "The name is verified. Answering ends your urgent press."
            }
            _ if urgent => "Your microphone stays with your urgent press.",
            (RingProgress::Ringing, Direction::Outgoing) => {
                "Your microphone opens when they answer."
            }
            (RingProgress::Ringing, Direction::Incoming) => {
                "The name is verified. Answering opens your microphone."
            }
            _ => "Nobody hears you yet.",
        };
        let headline = news.sentence().trim_end_matches('.').to_owned();
        Self {
            id: news.ring,
            banner: Banner::new(
                if news.is_answerable() { Mood::Doubtful } else { Mood::Calm },
                headline,
                detail,
            ),
            answerable: news.is_answerable(),
            refusal: if news.direction == Direction::Incoming { "Decline" } else { "Cancel" },
        }
    }
}

/// That of a device which is out. A call of two cannot remove it, so it may still have a seat.
pub fn out(glance: &Glance) -> Option<Banner> {
    let revoked = glance.revoked.then(|| Banner::new(Mood::Bad, "Card revoked", REVOKED));
    let lapsed = || Banner::new(Mood::Doubtful, "Signed out", muster_session::wording::LAPSED);
    revoked.or_else(|| glance.lapsed.then(lapsed))
}

/// What a peer that is in no call is there for.
pub fn standby(desk: Option<&Desk>, glance: &Glance) -> Banner {
    if let Some(banner) = out(glance) {
        return banner;
    }
    // A channel that the person has left since, or that has no call, is no longer news.
    let tiles = || desk.iter().flat_map(|desk| &desk.channels);
    let is_over =
        |name: &str| tiles().any(|it| it.name == name && it.place != ChannelPlace::Refused);
    if let Some((name, why)) = glance.put_out.iter().find(|(name, _)| !is_over(name)) {
        let name = if name.is_empty() { "the call" } else { name };
        let detail = without_commands(&sentence(&why.message));
        return Banner::new(Mood::Bad, format!("Standing by, out of {name}"), detail);
    }
    let has = |desk: &Desk, place| desk.channels.iter().any(|tile| tile.place == place);
    let detail = match desk {
        // Only its next try shows whether that was for a revoked card.
        Some(desk) if has(desk, ChannelPlace::Refused) => {
            "A channel has refused this device, which will ask again."
        }
        Some(desk) if has(desk, ChannelPlace::Waiting) => {
            "You can be rung. When a channel has a call, you join it muted. To open one, choose it."
        }
        Some(_) => "You can be rung.",
        None => "You are in no call.",
    };
    Banner::new(Mood::Calm, "Standing by", detail)
}

fn speaker(call: &CallScene) -> Option<&MemberRow> {
    call.people.iter().find(|person| person.speaking && !person.me)
}

/// The time comes first, since a tile may cut the end off.
fn last_speaker(call: &CallState) -> Option<String> {
    let last = call.last_spoke.as_ref()?;
    let holder = call.vetting.verified.iter().find(|it| it.device == last.device);
    let callsign = holder.map(|it| &it.callsign).or(last.callsign.as_ref());
    let out = last.mark.map(|mark| format!("{mark} {}", last.name));
    let who =
        out.or(callsign.cloned()).unwrap_or_else(|| call.vetting.cite(&last.name, &last.device));
    let when = match last.seconds_ago {
        ..10 => "Just now".into(),
        seconds @ ..60 => format!("{} s ago", seconds / 10 * 10),
        seconds @ ..7_200 => format!("{} min ago", seconds / 60),
        seconds => format!("{} h ago", seconds / 3_600),
    };
    Some(format!("{when}: {who}"))
}
