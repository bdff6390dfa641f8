//! Carries alerts between two calls of a channel that share no view, as when somebody has slept while the
//! rest opened it afresh. Only a person can end that, and a call for help cannot wait for one.
//!
//! A holder knocks at the channel's gate of each card holder in reach, and asks after each standing alert.
//! The answer is signed. It says that the other has it, bears its cancel, or gives a key to seal it for.
//! Whoever has ever had the channel's secret can read a knock, but learns only that an alert stands.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use muster_base::{BranchId, DeviceId, Digest, Identity, Random, Signature, Time, ms, wire};
use muster_keys::Letterbox;
use muster_net::{Door, Knock, LinkEvent, Net, Work};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::board::Fact;
use crate::note::Devices;
use crate::{Board, Body, Held, News, Note, NoteId};

/// How its knocks and answers begin. Any other answer begins with a random id.
const TAG: [u8; 8] = *b"\x7falerts\x7f";
const PURPOSES: [&str; 2] = ["muster alert's reply", "muster alert's parcel"];
/// The least time between two questions, so that many holders and readers do not fill the air.
const GAP: Duration = ms(200);
/// How long a question rests when it has no answer, and when it has had one.
const RESTS: [Duration; 2] = [ms(700), ms(3_000)];
/// The bytes of a parcel in one knock, and the most in all.
const PART: usize = 800;
const MAX_PARCEL: usize = 128 * 1024;
/// The most parcels that are being received, and the most events that wait.
const MAX_PARCELS: usize = 8;
const MAX_WAITING: usize = 64;

/// One branch's part in that. Its owner passes on the links' events, and then calls [`Self::work`].
#[derive(Default)]
pub struct Porter {
    inbox: VecDeque<LinkEvent>,
    /// It is made when it is first needed.
    letterbox: Option<Letterbox>,
    errands: BTreeMap<(SocketAddr, NoteId), Errand>,
    /// What has come of each parcel, oldest first.
    parcels: VecDeque<((SocketAddr, NoteId), Vec<u8>)>,
    free_at: Time,
}

/// What a porter is lent for its work.
pub struct Gate<'a> {
    /// The time.
    pub now: Time,
    /// The branch's transport.
    pub net: &'a mut dyn Net,
    /// The device's notes.
    pub board: &'a mut Board,
    /// For the key that others seal for.
    pub random: &'a mut Random,
    /// The device's key.
    pub identity: &'a Identity,
    /// Whether its acknowledgement counts.
    pub is_person: bool,
    /// The channel's gate.
    pub gate: BranchId,
    /// What shows that this device belongs on the channel.
    pub pass: Vec<u8>,
    /// Whether such a pass shows that of another, who is not shut out.
    pub admits: &'a dyn Fn(&DeviceId, &[u8]) -> bool,
    /// Whether a device is banned.
    pub is_out: &'a dyn Fn(&DeviceId) -> bool,
    /// The card holders in reach who may be given alerts, and whom no view can bring one.
    pub apart: Vec<(SocketAddr, DeviceId)>,
    /// Whether to tell [`News::Handed`].
    pub traces: bool,
}

/// One alert, on its way to one reader.
struct Errand {
    reader: DeviceId,
    due_at: Time,
    /// With the key that it is sealed for.
    parcel: Option<([u8; 32], Vec<u8>)>,
}

/// It asks how an alert stands there, and may bring a part of its parcel.
#[derive(Serialize, Deserialize)]
struct Question {
    id: NoteId,
    part: Option<Part>,
}

#[derive(Serialize, Deserialize)]
struct Part {
    from: usize,
    of: usize,
    bytes: ByteBuf,
}

#[derive(Serialize, Deserialize)]
enum Reply {
    /// So many bytes of a parcel for this key have come.
    Lacks([u8; 32], usize),
    /// It stands there, and a person has acknowledged it or not. Anybody may have asked, so none is named.
    Has { saved: bool, answered: bool },
    /// It is over, or was not taken. Only a cancel proves the first.
    Done(Option<Fact>),
}

#[derive(Serialize, Deserialize)]
struct Parcel {
    giver: DeviceId,
    pass: ByteBuf,
    note: ByteBuf,
    struck: Devices,
    doubted: Devices,
    age: Option<Duration>,
}

impl Porter {
    /// Takes an event of the links, or gives it back if it is none of a porter's.
    pub fn handle_link(&mut self, event: LinkEvent) -> Option<LinkEvent> {
        match &event {
            LinkEvent::Knock(Knock { payload, .. }) | LinkEvent::Answer { payload, .. }
                if payload.starts_with(&TAG) =>
            {
                self.inbox.drain(..(self.inbox.len() + 1).saturating_sub(MAX_WAITING));
                self.inbox.push_back(event);
                None
            }
            _ => Some(event),
        }
    }

    /// Gives up what has come, for a relative's porter to answer.
    pub fn take_events(&mut self) -> VecDeque<LinkEvent> {
        std::mem::take(&mut self.inbox)
    }

    /// Whether [`Self::work`] has anything to do. It needs no timer, since beats wake the peer often enough.
    pub fn is_due(&mut self, now: Time, board: &Board, gate: BranchId) -> bool {
        if self.free_at <= now && alerts(board, gate).next().is_none() {
            self.free_at = now + GAP;
        }
        !self.inbox.is_empty() || self.free_at <= now
    }

    /// Answers what has come, and asks what is due.
    pub fn work(&mut self, mut cx: Gate) {
        let cx = &mut cx;
        for event in std::mem::take(&mut self.inbox) {
            match event {
                LinkEvent::Knock(knock) => _ = self.answer(cx, knock),
                LinkEvent::Answer { from, binding, payload, .. } => {
                    _ = self.take_reply(cx, from, binding, &payload)
                }
                _ => {}
            }
        }
        if self.free_at <= cx.now {
            self.free_at = cx.now + GAP;
            self.ask_next(cx);
        }
    }

    fn ask_next(&mut self, cx: &mut Gate) {
        let mut before = std::mem::take(&mut self.errands);
        for held in alerts(cx.board, cx.gate).filter(|it| !(cx.is_out)(&it.note.author)) {
            for &(door, reader) in cx.apart.iter().filter(|it| !held.keeps_from(&it.1)) {
                let errand =
                    before.remove(&(door, held.note.id())).filter(|it| it.reader == reader);
                let new = Errand { reader, due_at: Time::default(), parcel: None };
                self.errands.insert((door, held.note.id()), errand.unwrap_or(new));
            }
        }
        let next = self.errands.iter().min_by_key(|it| it.1.due_at);
        if let Some((&of, _)) = next.filter(|it| it.1.due_at <= cx.now)
            && cx.net.pace(cx.now, Work::Pressing).is_zero()
        {
            self.ask(cx, of, None);
        }
    }

    fn ask(&mut self, cx: &mut Gate, of @ (door, id): (SocketAddr, NoteId), part: Option<Part>) {
        self.errands.entry(of).and_modify(|it| it.due_at = cx.now + RESTS[0]);
        cx.net.knock(
            cx.now,
            cx.gate,
            Door::Known(door),
            &wire::encode(&(TAG, Question { id, part })),
        );
    }

    fn take_reply(
        &mut self,
        cx: &mut Gate,
        door: SocketAddr,
        binding: Digest,
        payload: &[u8],
    ) -> Option<()> {
        let (_, id, reply, signature): ([u8; 8], NoteId, Reply, Signature) = wire::decode(payload)?;
        let (errand, me) = (self.errands.get_mut(&(door, id))?, cx.identity.device());
        let reader = errand.reader;
        let is_good = cx.apart.contains(&(door, reader))
            && reader.signed(PURPOSES[0], &(binding, id, &reply), &signature);
        let held = cx.board.get(id).filter(|_| is_good)?;
        errand.due_at = cx.now + RESTS[1];
        match reply {
            Reply::Done(Some(cancel)) if !held.stands() => {
                cx.board.note_carried_abroad(cx.now, reader, &cancel)
            }
            _ if !held.stands() => {}
            Reply::Lacks(key, from) if held.note.author != reader && !held.keeps_from(&reader) => {
                if errand.parcel.as_ref().is_none_or(|it| it.0 != key) {
                    let parcel = Parcel::of(cx.now, held, me, &cx.pass);
                    let signature = cx.identity.sign(PURPOSES[1], &(reader, &parcel));
                    let letterbox = self.letterbox.get_or_insert_with(|| letterbox(cx.random));
                    let sealed = letterbox.seal_for(&key, &wire::encode(&(parcel, signature)));
                    errand.parcel = Some((key, sealed?));
                    cx.traces.then(|| cx.board.tell(cx.gate.call_id(), News::Handed(id, reader)));
                }
                let sealed = &errand.parcel.as_ref()?.1;
                let bytes = sealed.get(from..)?.chunks(PART).next()?.to_vec().into();
                let part = Part { from, of: sealed.len(), bytes };
                self.ask(cx, (door, id), Some(part));
            }
            Reply::Has { saved, answered } if held.note.author == me => {
                let listed = held.roll().get(&reader).map(|it| it.name.clone());
                let name = listed.or(format!("{reader:.8}").parse().ok()).filter(|_| answered);
                if saved && !held.got().contains(&reader) {
                    cx.board.mark(cx.now, id, |marks| _ = marks.owed.insert(reader));
                    cx.board.credit(cx.now, id, reader);
                }
                errand.due_at = cx.now + RESTS[usize::from(saved)];
                name.inspect(|name| cx.board.take_answer(cx.now, id, reader, name));
            }
            Reply::Done(Some(cancel)) => cx.board.learn(cx.now, cx.gate.call_id(), &[cancel]),
            _ => {}
        }
        Some(())
    }

    fn answer(&mut self, cx: &mut Gate, knock: Knock) -> Option<()> {
        let (_, Question { id, part }): ([u8; 8], _) = wire::decode(&knock.payload)?;
        let is_known = |board: &Board| board.has_had(id) || board.cancel_of(id).is_some();
        let lacks = (!is_known(cx.board)).then(|| self.take_part(cx, (knock.from, id), part));
        let reply = match cx.board.get(id).filter(|it| it.is_standing_alert()) {
            Some(held) => {
                Reply::Has { saved: held.is_saved(), answered: cx.is_person && held.is_answered() }
            }
            None => lacks.flatten().unwrap_or_else(|| Reply::Done(cx.board.cancel_of(id))),
        };
        let signature = cx.identity.sign(PURPOSES[0], &(knock.binding, id, &reply));
        cx.net.answer(cx.now, knock, &wire::encode(&(TAG, id, reply, signature)));
        Some(())
    }

    /// Says what is still lacking, unless the parcel is whole.
    fn take_part(
        &mut self,
        cx: &mut Gate,
        of: (SocketAddr, NoteId),
        part: Option<Part>,
    ) -> Option<Reply> {
        let letterbox = self.letterbox.get_or_insert_with(|| letterbox(cx.random));
        let begun = self.parcels.iter().position(|it| it.0 == of);
        let mut come = begun.and_then(|at| self.parcels.remove(at)).map_or(Vec::new(), |it| it.1);
        if let Some(part) = part.filter(|it| it.from == come.len() && it.of <= MAX_PARCEL) {
            come.extend(part.bytes.iter());
            if come.len() >= part.of {
                letterbox.open(&come).and_then(|it| Parcel::deliver(cx, &it));
                return None;
            }
        }
        let reply = Reply::Lacks(letterbox.public(), come.len());
        self.parcels.extend((!come.is_empty()).then_some((of, come)));
        self.parcels.drain(..self.parcels.len().saturating_sub(MAX_PARCELS));
        Some(reply)
    }
}

impl Parcel {
    fn of(now: Time, held: &Held, giver: DeviceId, pass: &[u8]) -> Self {
        let (struck, doubted) = (held.marks.more.struck.clone(), held.marks.doubted.clone());
        let (pass, note) = (pass.to_vec().into(), held.note.signed().into());
        Self { giver, pass, note, struck, doubted, age: held.age(now) }
    }

    /// Takes its alert, on the word of a giver who belongs on the channel.
    fn deliver(cx: &mut Gate, opened: &[u8]) -> Option<()> {
        let ((parcel, signature), me): ((Self, Signature), _) =
            (wire::decode(opened)?, cx.identity.device());
        let is_vouched = parcel.giver.signed(PURPOSES[1], &(me, &parcel), &signature)
            && (cx.admits)(&parcel.giver, &parcel.pass);
        let note = Note::from_signed(&parcel.note).filter(|it| {
            is_vouched
                && matches!(it.body, Body::Alert(_))
                && it.call_id == cx.gate.call_id()
                && !(it.author == me || (cx.is_out)(&it.author) || cx.board.has_had(it.id()))
        })?;
        let (id, author) = (note.id(), note.author);
        cx.board.add(cx.now, note.into(), true);
        cx.board.get_mut(id)?.age_at_coming = parcel.age;
        cx.board.strike(cx.now, id, &parcel.struck);
        cx.board.keep_from(cx.now, id, &parcel.doubted);
        cx.board.end_twins(cx.now, author);
        Some(())
    }
}

/// Those that stand, and our own whose cancels nobody is known to have.
fn alerts(board: &Board, gate: BranchId) -> impl Iterator<Item = &Held> {
    let standing = board.all_standing().filter(|it| it.is_standing_alert());
    standing.chain(board.cancelled_in_vain()).filter(move |it| it.note.call_id == gate.call_id())
}

fn letterbox(random: &mut Random) -> Letterbox {
    Letterbox::new(Digest(random.bytes()), random.fork())
}
