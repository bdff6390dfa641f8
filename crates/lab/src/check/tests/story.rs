//! Writes the records of a made-up history, with real signatures and real frames.
//!
//! Times are in milliseconds. The call has formed by 1,000, when the scenario's clock starts. Every
//! peer speaks under the newest view that it has saved, and is heard 30 ms later by every member of
//! that view who has saved it too, unless the speaker knows that they are out. So a story only has to say what is out of the ordinary.

use std::ops::Range;
use std::sync::Arc;

use muster_membership::{Absentee, Charter, Content};
use muster_node::*;

use super::relatives::RELATIVE;
use crate::check::certificate::format::{self, Proof};
use crate::check::check;
use crate::check::sframe::SframeKey;
use crate::record::entry::Act;
use crate::record::{self, Applied, CallPlan, Deed, DiskState, Log, PeerIndex, Recorder};
use crate::report::RunReport;

pub const CALL: BranchId = BranchId([7; 16]);
const FRAME_BYTES: usize = 20;
const DELAY_US: u64 = 30_000;

pub struct Story {
    pub log: Log,
    pub views: Vec<Arc<View>>,
    /// Speaker, listener and the capture times of frames that are lost between them.
    pub lost: Vec<(PeerIndex, PeerIndex, Range<u64>)>,
    /// Peers who never talk.
    pub silent: Vec<PeerIndex>,
    /// Views whose key has the same secret as the view before.
    pub stale_keys: Vec<u32>,
    /// How far each peer's clock is behind, in microseconds.
    pub clock_offsets: Vec<u64>,
    /// By how much the checker is misinformed of those.
    pub clock_error_us: i64,
    moments: Vec<(Time, PeerIndex, Moment)>,
}

enum Moment {
    Action(Action),
    Synced,
    Pressed(BranchId),
    Acted(Act),
}

/// One view change: proposed at `at`, voted 20 ms later, chosen at 40, installed at 60, saved at 70.
#[derive(Clone, Default)]
pub struct Change {
    /// The relative that it votes to go to.
    pub heading: Option<BranchId>,
    pub at: u64,
    /// The first is the proposer.
    pub voters: Vec<PeerIndex>,
    pub members: Vec<PeerIndex>,
    pub dropped: Vec<PeerIndex>,
    /// Those who have gone by their own leave.
    pub left: Vec<PeerIndex>,
    pub barred: Vec<PeerIndex>,
    /// Voters who have lost their seat keys.
    pub restarted: Vec<PeerIndex>,
    /// Members who are not told.
    pub untold: Vec<PeerIndex>,
}

/// The same bytes as another type.
pub fn recode<T: serde::de::DeserializeOwned>(value: &impl serde::Serialize) -> T {
    postcard::from_bytes(&postcard::to_stdvec(value).unwrap()).unwrap()
}

fn seat_secret(incarnation: Incarnation) -> Identity {
    Identity::from_seed(&Digest::of("story seat key", &incarnation).0)
}

pub fn ms(millis: u64) -> Time {
    Time::from_micros(millis * 1000)
}

pub fn change(at: u64, voters: &[PeerIndex], members: &[PeerIndex]) -> Change {
    Change { at, voters: voters.into(), members: members.into(), ..Change::default() }
}

impl Story {
    /// A call of the first `members` of eight peers, in view 2, that runs until `end`.
    pub fn new(members: usize, end: u64) -> Self {
        let identities: Vec<_> = (0..8).map(|peer| Identity::from_seed(&[peer; 32])).collect();
        let log = Log {
            devices: identities.iter().map(Identity::device).collect(),
            calls: vec![CallPlan {
                name: "ops".into(),
                group: "ops".into(),
                channel: false,
                guests: Vec::new(),
                late_ms: 150.0,
                muted_arrivals: false,
                must_carry: None,
            }],
            started: ms(1000),
            ended: ms(end),
            finished: ms(end + 500),
            ..Log::default()
        };
        let (views, lost, stale_keys, moments) = Default::default();
        let (clock_offsets, clock_error_us) = (vec![0; 8], 0);
        let mut story = Self {
            log,
            views,
            lost,
            silent: Vec::new(),
            stale_keys,
            clock_offsets,
            clock_error_us,
            moments,
        };
        story.deed(100, Deed::Found(0, 0));
        let first = story.draft(&change(100, &[0], &[0]));
        story.views.push(first.clone());
        story.install(100, 0, &first, None);
        (1..members).for_each(|peer| story.deed(150, Deed::Join(peer, 0)));
        story.commit(change(200, &[0], &(0..members).collect::<Vec<_>>()));
        story
    }

    pub fn deed(&mut self, at: u64, deed: Deed) {
        self.log.steps.push(Applied { at: ms(at), due: ms(at), deed });
    }

    pub fn act(&mut self, at: u64, peer: PeerIndex, action: Action) {
        self.moments.push((ms(at), peer, Moment::Action(action)));
    }

    pub fn press(&mut self, at: u64, peer: PeerIndex, branch_id: BranchId) {
        self.moments.push((ms(at), peer, Moment::Pressed(branch_id)));
    }

    /// The peer's person chooses Regroup, which sets out for [`RELATIVE`].
    pub fn regroup(&mut self, at: u64, peer: PeerIndex) {
        self.choose(at, peer, Act::Regroup(RELATIVE));
    }

    pub fn choose(&mut self, at: u64, peer: PeerIndex, act: Act) {
        self.moments.push((ms(at), peer, Moment::Acted(act)));
    }

    pub fn trace(&mut self, at: u64, peer: PeerIndex, trace: Trace) {
        self.act(at, peer, Action::Trace(CALL, trace));
    }

    /// The last three of five vote to go `to` a relative, or no longer. All but the `untold` learn of it.
    pub fn head(&mut self, at: u64, to: Option<BranchId>, untold: &[PeerIndex]) {
        let vote = change(at, &[2, 3, 4], &[0, 1, 2, 3, 4]);
        self.commit(Change { heading: to, untold: untold.into(), ..vote });
    }

    /// Puts the expulsion of `subject` to the people, of whom `agree` say yes.
    pub fn expel(&mut self, at: u64, subject: PeerIndex, agree: &[PeerIndex]) {
        self.deed(at, Deed::Expel(subject, 0, Vec::new()));
        let poll = Poll {
            id: PollId(1),
            motion: Motion::Expel,
            subject: self.log.devices[subject],
            name: "x".parse().unwrap(),
            yes: 1,
            no: 0,
            needed: 2,
            away: Vec::new(),
            mine: Some(true),
            outcome: None,
        };
        agree
            .iter()
            .for_each(|&peer| self.act(at, peer, Action::Event(CALL, Event::Poll(poll.clone()))));
    }

    pub fn last(&self) -> Arc<View> {
        self.views.last().unwrap().clone()
    }

    /// Restarts a peer with the newest view on its disk.
    pub fn restart(&mut self, at: u64, peer: PeerIndex) {
        self.deed(at, Deed::Restart(peer, DiskState::Intact));
        self.trace(at, peer, Trace::Restored(self.last()));
    }

    pub fn commit(&mut self, change: Change) -> Certificate {
        let (view, at) = (self.draft(&change), change.at);
        let certificate = self.certify(&view, &change);
        let (ballot, certificate): (_, Certificate) = (certificate.ballot, recode(&certificate));
        self.views.push(view.clone());
        self.trace(at, change.voters[0], Trace::Proposed(view.clone()));
        for &voter in &change.voters {
            self.trace(at + 20, voter, Trace::VoteSaved(view.clone(), ballot));
        }
        self.trace(at + 40, change.voters[0], Trace::Chosen(view.clone()));
        for &member in change.members.iter().filter(|member| !change.untold.contains(member)) {
            self.install(at + 60, member, &view, Some(certificate.clone()));
        }
        certificate
    }

    pub fn install(
        &mut self,
        at: u64,
        peer: PeerIndex,
        view: &Arc<View>,
        proof: Option<Certificate>,
    ) {
        self.trace(at, peer, Trace::Installed(view.clone(), proof));
        self.trace(at, peer, Trace::Secret(view.clone(), EpochSecret(self.secret(view).into())));
        self.act(at, peer, Action::Save(CALL, Write::Append(Vec::new())));
        self.moments.push((ms(at + 10), peer, Moment::Synced));
        self.act(at + 10, peer, Action::Event(CALL, Event::View(view.clone())));
        self.act(at + 10, peer, Action::Event(CALL, Event::Phase(Phase::Live)));
    }

    /// The view that `change` would make of the newest.
    pub fn draft(&self, change: &Change) -> Arc<View> {
        let (before, name) = (self.views.last(), "x".parse::<Name>().unwrap());
        let number = ViewNumber(self.views.len() as u32 + 1);
        let device = |peer: &PeerIndex| self.log.devices[*peer];
        let seat = |peer: &PeerIndex| {
            let mut incarnation = Incarnation([*peer as u8; 32]);
            incarnation.0[0] = self.life(*peer, ms(change.at)) as u8;
            let kept = before.and_then(|before| before.seat(&device(peer)).cloned());
            let new = Seat {
                stay: Default::default(),
                device: device(peer),
                incarnation,
                key: recode(&(seat_secret(incarnation).device(), vec![0_u8; 48])),
                kind: Default::default(),
                name: name.clone(),
                since: number,
            };
            kept.filter(|seat| seat.incarnation == incarnation).unwrap_or(new.into())
        };
        let absentee = |peer| {
            Arc::new(Absentee {
                is_person: true,
                stay: Default::default(),
                device: device(peer),
                name: name.clone(),
                since: number,
                dropped: change.dropped.contains(peer),
            })
        };
        Arc::new(View::unchecked(Content {
            elsewhere: Vec::new(),
            hang_ups: 0,
            lines: Default::default(),
            charter: Charter {
                branch_id: CALL,
                name: name.clone(),
                ask: false,
                rung: false,
                channel: None,
                ancestors: vec![],
            }
            .into(),
            number,
            previous: before.map_or(Digest([0; 32]), |before| before.hash()),
            seats: change.members.iter().map(seat).collect(),
            leader: device(&change.voters[0]),
            barred: Arc::new(change.barred.iter().map(device).collect()),
            absent: change.dropped.iter().chain(&change.left).map(absentee).collect(),
            tickets: vec![DeviceId([0; 32])],
            step: Digest([0; 32]),
            course: muster_membership::Course {
                since: number,
                heading: change.heading.map(|to| muster_membership::Heading {
                    to,
                    guide: device(&change.voters[0]),
                    incarnation: Incarnation([0; 32]),
                    anchor: Default::default(),
                }),
                ..Default::default()
            },
        }))
    }

    /// Restarted voters sign as though they held their seats.
    fn certify(&self, view: &View, change: &Change) -> format::Certificate {
        let (before, new_key) = (self.last(), Identity::from_seed(&[99; 32]));
        let seat = |peer: &PeerIndex| before.index(&self.log.devices[*peer]).unwrap() as u8;
        let restarted: Vec<_> = change.restarted.iter().map(seat).collect();
        let ballot = Ballot::default();
        let vote = |key: &Identity| {
            key.sign("muster seat", &format::topic(view.hash(), ballot)).0.to_vec()
        };
        let sure = change.voters.iter().map(seat);
        let sure = std::collections::BTreeSet::from_iter(sure);
        let votes = sure.iter().map(|seat| match restarted.contains(seat) {
            true => vote(&new_key),
            false => vote(&seat_secret(before.seats[usize::from(*seat)].incarnation)),
        });
        let proof = Proof::Each(votes.collect());
        format::Certificate {
            ballot,
            sure: vec![format::Voters(sure.into_iter().map(usize::from).collect())],
            proof,
        }
    }

    pub fn secret(&self, view: &View) -> [u8; 32] {
        [view.number.0 as u8 - u8::from(self.stale_keys.contains(&view.number.0)); 32]
    }

    pub fn frame(&self, speaker: PeerIndex, sequence: u32) -> Frame {
        record::frame(&self.log.devices[speaker], 0, sequence, FRAME_BYTES)
    }

    pub fn seal(&self, speaker: PeerIndex, view: &View, sequence: u32, counter: u32) -> Action {
        let key_id = u64::from(view.number.0) << 8 | speaker as u64;
        let key = SframeKey::of_view(&self.secret(view), &view.hash(), key_id);
        let sframe = key.seal(key_id, counter.into(), &self.frame(speaker, sequence).payload);
        let to = (0..view.seats.len() as u16).collect();
        Action::Sealed(CALL, Sealed { view: view.number, sequence, to, sframe })
    }

    pub fn check(mut self) -> RunReport {
        let audio: Vec<_> =
            (0..8).filter(|it| !self.silent.contains(it)).flat_map(|it| self.speech(it)).collect();
        self.moments.extend(audio);
        self.moments.sort_by_key(|(at, ..)| *at);
        let mut recorders = std::collections::BTreeMap::new();
        for (at, peer, moment) in &self.moments {
            let now = Time::from_micros(at.as_micros() - self.clock_offsets[*peer]);
            let recorder = recorders.entry((*peer, self.life(*peer, *at))).or_insert_with(|| {
                let mut recorder = Recorder::new(Vec::new(), now, *peer, self.log.devices[*peer]);
                recorder.bind(CALL, 0, record::FrameSize { bytes: FRAME_BYTES, steps_down: false });
                recorder.talk(0, 0, !self.silent.contains(peer));
                recorder
            });
            match moment {
                Moment::Action(action) => recorder.action(now, action),
                Moment::Synced => recorder.write_done(now, CALL, true),
                Moment::Pressed(branch_id) => recorder.pressed(now, *branch_id),
                Moment::Acted(act) => recorder.acted(now, CALL, *act),
            }
        }
        let records = recorders.into_iter().map(|((peer, _), recorder)| record::LifeRecord {
            bytes: recorder.finish(),
            clock_offset_us: self.clock_offsets[peer] as i64 + self.clock_error_us,
        });
        check(&self.log, &records.collect::<Vec<_>>())
    }

    fn speech(&self, speaker: PeerIndex) -> Vec<(Time, PeerIndex, Moment)> {
        let (device, mut moments) = (self.log.devices[speaker], Vec::new());
        for sequence in 0..record::next_sequence(&device, self.log.finished) {
            let captured = record::capture_time(&device, sequence).as_micros();
            let captured = captured + self.clock_offsets[speaker];
            let (at, heard) = (Time::from_micros(captured), Time::from_micros(captured + DELAY_US));
            let Some(view) = self.saved(speaker, at) else { continue };
            moments.push((
                at,
                speaker,
                Moment::Action(self.seal(speaker, view, sequence, sequence)),
            ));
            for listener in (0..8).filter(|&listener| listener != speaker) {
                let seat = view.seat(&self.log.devices[listener]);
                let keyed = self.saved(listener, heard).zip(seat).is_some_and(|(own, seat)| {
                    own.number >= view.number
                        && own.seat_of((seat.device, seat.incarnation)).is_some()
                });
                let lost = self.lost.iter().any(|(from, to, when)| {
                    (*from, *to) == (speaker, listener)
                        && (ms(when.start)..ms(when.end)).contains(&at)
                });
                if keyed
                    && !lost
                    && !self.shuts_out(speaker, listener, at)
                    && !self.parted(speaker, listener, at)
                {
                    let play = Action::Play(CALL, device, self.frame(speaker, sequence));
                    moments.push((heard, listener, Moment::Action(play)));
                }
            }
        }
        moments
    }

    /// Whether the newest view that the speaker has installed omits the listener, or it has chosen a bar.
    fn shuts_out(&self, speaker: PeerIndex, listener: PeerIndex, at: Time) -> bool {
        let device = &self.log.devices[listener];
        let own = self.moments.iter().filter(|(time, who, _)| *who == speaker && *time <= at);
        let views = own.filter_map(|(time, _, moment)| match moment {
            Moment::Action(Action::Trace(CALL, Trace::Installed(view, _))) => Some((time, view)),
            Moment::Action(Action::Trace(CALL, Trace::Chosen(view))) => {
                view.barred.contains(device).then_some((time, view))
            }
            _ => None,
        });
        views.max_by_key(|(time, _)| *time).is_some_and(|(_, view)| view.seat(device).is_none())
    }

    fn deeds(&self, until: Time) -> impl DoubleEndedIterator<Item = &Deed> {
        self.log.steps.iter().filter(move |step| step.at <= until).map(|step| &step.deed)
    }

    fn life(&self, peer: PeerIndex, at: Time) -> usize {
        self.deeds(at).filter(|deed| matches!(deed, Deed::Restart(who, _) if *who == peer)).count()
    }

    fn parted(&self, a: PeerIndex, b: PeerIndex, at: Time) -> bool {
        let split = self.deeds(at).rfind(|deed| matches!(deed, Deed::Split { .. } | Deed::Heal));
        let Some(Deed::Split { sides, .. }) = split else { return false };
        let side = |peer| sides.iter().position(|side| side.contains(&peer));
        side(a).zip(side(b)).is_some_and(|(a, b)| a != b)
    }

    /// The newest view that the peer has saved in this life, if it runs and has not hung up.
    fn saved(&self, peer: PeerIndex, at: Time) -> Option<&Arc<View>> {
        let away = self.deeds(at).rev().find_map(|deed| match *deed {
            Deed::Kill(who) | Deed::Pause(who) | Deed::Leave(who, _) if who == peer => Some(true),
            Deed::Restart(who, _) | Deed::Resume(who) | Deed::Join(who, _) if who == peer => {
                Some(false)
            }
            _ => None,
        });
        let saves = self.moments.iter().filter_map(|(time, who, moment)| match moment {
            Moment::Action(Action::Event(_, Event::View(view))) if *who == peer && *time <= at => {
                Some((*time, view))
            }
            _ => None,
        });
        let (time, view) = saves.max_by_key(|(time, _)| *time)?;
        (away != Some(true) && self.life(peer, time) == self.life(peer, at)).then_some(view)
    }
}
