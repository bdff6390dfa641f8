//! The notes that a device holds, of all its calls, and who has yet to get each.

mod afar;
mod cancels;
mod changes;
mod doubted;
mod errands;
mod few;
mod lore;
mod order;
mod roll;
mod room;
mod saving;
mod stays;
mod twins;
mod writing;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use muster_base::{BranchId, CallId, DeviceId, Digest, Name, Time};
use muster_consensus::{View, ViewNumber};
use serde::{Deserialize, Serialize};

pub use self::cancels::{Cancel, Ending};
pub(crate) use self::changes::Bookmark;
use self::changes::Changes;
pub(crate) use self::errands::Errand;
use self::errands::Errands;
use self::few::Few;
pub(crate) use self::lore::Fact;
use self::lore::Lore;
pub(crate) use self::order::Moment;
use self::roll::{Company, Roll};
pub use self::roll::{RollLine, Sighting};
pub(crate) use self::roll::{listed, tenure};
use self::room::MAX_HELD;
pub use self::saving::Page;
use self::saving::Saving;
pub use self::stays::stay_of_old_seat;
pub(crate) use self::stays::{Doubts, Stays};
use self::stays::{Inquiry, OldSeats};
use self::writing::Allowance;
pub use self::writing::{NoteError, Writer};
use crate::note::{Body, Devices, Note, NoteId, Position};

/// So many ids outlive their notes, so that none is taken for new.
const MAX_GONE: usize = 8_000;

/// Every note that one device holds.
///
/// After any `&mut` call, drain [`Self::poll_news`] and [`Self::poll_page`], and let each call's
/// [`crate::Courier`] work. Do so again at [`Self::poll_timeout`].
pub struct Board {
    me: DeviceId,
    /// By the order of their coming, which is each author's order.
    held: BTreeMap<u64, Held>,
    places: BTreeMap<NoteId, u64>,
    /// The places of all that stand, and of few others.
    raised: BTreeSet<u64>,
    unsaved: Few,
    /// Those with receipts that wait for the disk.
    uncounted: Few,
    own_ends: Few,
    /// Whatever changes a held note adds it here.
    changes: Changes,
    /// Oldest first.
    gone: VecDeque<NoteId>,
    /// Our own notes that members have just given back.
    pub(crate) given_back: Vec<NoteId>,
    /// How often the notes of each call have changed.
    revisions: BTreeMap<CallId, u64>,
    companies: BTreeMap<CallId, Company>,
    lore: Lore,
    lore_revision: u64,
    /// What each call was last known as. Its notes may outlive it.
    titles: BTreeMap<CallId, (BranchId, String)>,
    allowance: Allowance,
    /// See [`Self::keep_since`].
    kept_since: Option<Time>,
    written: u32,
    old_seats: OldSeats,
    saving: Saving,
    news: VecDeque<(CallId, News)>,
}

/// A note, and how it stands here.
pub struct Held {
    /// The note.
    pub note: Arc<Note>,
    pub(crate) marks: Marks,
    saved: bool,
    /// Of our own: receipts that are not counted until our disk has them, and whether it is writing each.
    uncounted: BTreeMap<DeviceId, bool>,
    /// The disk has failed to take it, or hangs.
    pub(crate) is_refused: bool,
    /// A text is neither shown nor sent until the disk has answered, or a crash could double it.
    pub(crate) is_told: bool,
    pub(crate) came_at: Time,
    /// Its author could not bring it, so others may lack it too.
    pub(crate) is_second_hand: bool,
    /// Of our own: somebody has said that they have it, if only in memory.
    pub(crate) has_left: bool,
    /// Somebody has told us who else has it.
    pub(crate) is_tallied: bool,
    /// The seat in which we knew it to be older than its author's bar. Once that is lost we may have
    /// been behind, and have had it from the author afterwards.
    pub(crate) vouched_in: Option<(BranchId, ViewNumber)>,
    /// The last seat in which we have held it while its author was surely in good standing.
    pub(crate) trusted_in: Option<(BranchId, ViewNumber)>,
    pub(crate) inquiry: Inquiry,
    /// The first who has given it to us in this run, other than its author.
    pub(crate) giver: Option<DeviceId>,
    pub(crate) errands: Errands,
    /// How old its giver said that it was. A restart loses that.
    pub(crate) age_at_coming: Option<Duration>,
}

/// What is saved with a note.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Marks {
    /// Those whom we may give it to, and who are not known to have saved it.
    pub owed: Devices,
    /// Of our own: those who have said that they have saved it.
    pub got: Devices,
    /// Of our own: the people who have answered.
    pub answers: Vec<(DeviceId, Name)>,
    /// Of another's: our person has answered it, or read it.
    pub answered: bool,
    /// Our person has put it away.
    pub cleared: bool,
    pub over: bool,
    #[serde(skip)]
    pub more: MoreMarks,
    #[serde(skip)]
    pub memory: Memory,
    /// Of an alert: where its author has last been seen since, and the date of that.
    #[serde(skip)]
    pub last_seen: Option<(Position, i64)>,
    #[serde(skip)]
    pub doubts: Doubts,
    /// Of an alert: the members whom its author doubts. Others pass it to those once they are let in.
    #[serde(skip)]
    pub doubted: Devices,
}

/// Marks that are saved apart, since homes of format 5 lack them.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct MoreMarks {
    /// A text that has yet to be announced.
    pub untold: bool,
    pub roll: Roll,
    /// Those to whom nobody may pass it: a text's readers who may have hung up before it was
    /// written, and the members whom an alert's author shuts out.
    pub struck: Devices,
    /// It is older than its author's bar, whatever becomes of our seat.
    pub predates_bar: bool,
}

/// Marks that homes of format 6 lack.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Memory {
    /// Our person has answered it, and its author is not known to have that.
    pub owes_answer: bool,
    /// Only of a text that release 0.7 has saved: the view that named its readers, which may have been old.
    pub written_in: Option<(BranchId, ViewNumber)>,
    pub moment: Option<(BranchId, Moment)>,
    /// Those who have shown a text that they could not save, and whether their people have read it.
    /// Of our cancel: those who have learnt of it in another call.
    pub shown: BTreeMap<DeviceId, bool>,
    pub is_on_map: bool,
}

/// What has happened to a note.
#[derive(Clone, Debug)]
pub enum News {
    /// It has come, or has been written here. That is told once.
    Came(Arc<Note>),
    /// A text that was saved just before a crash, which may have come before it was told or after.
    Recalled(Arc<Note>),
    /// This person has answered it: ours, or anybody if the note is ours.
    Answered(Arc<Note>, DeviceId, Name),
    /// It has been ended, and no other has taken its place.
    Over(Arc<Note>),
    /// Whether the disk has taken our own note, or our answer to it.
    Saved(NoteId, bool),
    /// So many have saved our own note, of so many.
    Counted(NoteId, usize, usize),
    /// These are now on our own roll call.
    Listed(NoteId, Vec<DeviceId>),
    /// Only for the lab: the next count of our own text names these, to whom it is not on its way.
    Offered(NoteId, Vec<DeviceId>),
    /// Only for the lab: it was sealed under this view, so that these could open it.
    Sealed(NoteId, ViewNumber, Digest, Vec<DeviceId>),
    /// Only for the lab: it was sealed for this device, which is in another call of the channel.
    Handed(NoteId, DeviceId),
}

impl Board {
    /// The empty board of this device.
    pub fn new(me: DeviceId) -> Self {
        let (held, places, gone, revisions, allowance, written, saving, news) = Default::default();
        let (companies, lore, titles) = Default::default();
        Self {
            me,
            held,
            places,
            raised: BTreeSet::new(),
            unsaved: Few::of_kind(|_, it| !it.saved),
            uncounted: Few::of_kind(|_, it| !it.uncounted.is_empty()),
            own_ends: Few::of_kind(Self::is_own_end),
            changes: Changes::default(),
            gone,
            given_back: Vec::new(),
            revisions,
            companies,
            lore,
            lore_revision: 0,
            titles,
            allowance,
            kept_since: None,
            written,
            old_seats: OldSeats::new(),
            saving,
            news,
        }
    }

    /// The notes of one call, oldest first.
    pub fn notes(&self, call_id: CallId) -> impl DoubleEndedIterator<Item = &Held> + Clone {
        self.held.values().filter(move |held| held.note.call_id == call_id && held.is_told)
    }

    /// The notes of all calls, oldest first, with the texts that wait for the disk.
    pub fn all(&self) -> impl DoubleEndedIterator<Item = &Held> + Clone {
        self.held.values()
    }

    /// The alerts and roll calls of all calls that have not been ended, oldest first.
    pub fn all_standing(&self) -> impl DoubleEndedIterator<Item = &Held> + Clone {
        self.raised.iter().filter_map(|place| self.held.get(place)).filter(|it| it.stands())
    }

    /// [`Self::all`], each with its place. Older notes have lower places.
    pub(crate) fn placed(&self) -> impl Iterator<Item = (u64, &Held)> {
        self.held.iter().map(|(place, held)| (*place, held))
    }

    pub(crate) fn place_of(&self, id: NoteId) -> Option<u64> {
        self.places.get(&id).copied()
    }

    pub(crate) fn at(&self, place: u64) -> Option<&Held> {
        self.held.get(&place)
    }

    pub(crate) fn changes(&self) -> &Changes {
        &self.changes
    }

    /// Our own texts, alerts and cancels that nobody else is known to have saved, and the notes whose
    /// authors lack our answer.
    pub fn unsent(&self) -> impl Iterator<Item = &Held> + Clone {
        self.all()
            .filter(|held| self.is_unsent(held) || held.marks.memory.owes_answer && held.stands())
    }

    /// Those in a call to whom any of that is on its way, or the end of a roll call that nobody has.
    pub fn first_readers(&self, call_id: CallId) -> impl Iterator<Item = &DeviceId> {
        let is_ours = |held: &Held| held.note.author == self.me;
        let ends = self.all().filter(move |it| is_ours(it) && it.note.body == Body::End);
        let all = self.unsent().chain(ends.filter(|it| it.got().is_empty()));
        all.filter(move |it| it.note.call_id == call_id).flat_map(move |it| match is_ours(it) {
            true => Vec::from_iter(it.owed()),
            false => vec![&it.note.author],
        })
    }

    /// Notes what a call is known as. That is saved with its notes.
    pub fn set_title(&mut self, branch_id: BranchId, title: String) {
        if self.titles.len() > MAX_HELD {
            self.titles
                .retain(|call_id, _| self.held.values().any(|it| it.note.call_id == *call_id));
        }
        self.titles.insert(branch_id.call_id(), (branch_id, title));
    }

    /// The last id and title of a call.
    pub fn title(&self, call_id: CallId) -> Option<&(BranchId, String)> {
        self.titles.get(&call_id)
    }

    /// One note.
    pub fn get(&self, id: NoteId) -> Option<&Held> {
        self.held.get(self.places.get(&id)?)
    }

    /// Those of these notes that we hold.
    pub(crate) fn pick(&self, ids: &[NoteId]) -> impl Iterator<Item = &Held> + Clone {
        ids.iter().filter_map(|id| self.get(*id))
    }

    /// The next news, and whose call it is of.
    pub fn poll_news(&mut self) -> Option<(CallId, News)> {
        self.news.pop_front()
    }

    /// Our person, of this `name`, has answered another's alert or roll call, or read their note.
    pub fn answer(&mut self, now: Time, id: NoteId, name: &Name) {
        let is_open = |held: &&Held| held.note.author != self.me && !held.marks.answered;
        let Some(held) = self.get(id).filter(is_open) else { return };
        let (note, stands) = (held.note.clone(), held.stands());
        self.mark(now, id, |marks| marks.answered = true);
        if stands {
            self.mark(now, id, |marks| marks.memory.owes_answer = true);
            self.save_now(id);
            self.tell(note.call_id, News::Answered(note, self.me, name.clone()));
        }
    }

    /// Our person has put a note away.
    pub fn clear(&mut self, now: Time, id: NoteId) {
        self.mark(now, id, |marks| marks.cleared = true);
        self.save_now(id);
    }

    /// Notes whether a map may show this alert, and so must be told of its end.
    pub fn set_on_map(&mut self, now: Time, id: NoteId, is_on_map: bool) {
        self.mark(now, id, |marks| marks.memory.is_on_map = is_on_map);
    }

    /// Keeps where the `author` of any standing alert of that call has been seen, and the date of that.
    pub fn set_last_seen(&mut self, now: Time, of: (CallId, DeviceId), seen: (Position, i64)) {
        let alerts = self.all_standing().filter(|it| it.is_like(of.0, of.1, &Body::ALERT));
        for id in Vec::from_iter(alerts.map(|it| it.note.id())) {
            if self.mark(now, id, |marks| marks.last_seen = Some(seen)) {
                self.save_by(now, id);
            }
        }
    }

    /// It is 0 until the call has had a note.
    pub(crate) fn revision(&self, call_id: CallId) -> u64 {
        self.revisions.get(&call_id).copied().unwrap_or(0)
    }

    /// Whether we have had it.
    pub(crate) fn has_had(&self, id: NoteId) -> bool {
        self.places.contains_key(&id) || self.gone.contains(&id)
    }

    pub(crate) fn tell(&mut self, call_id: CallId, news: News) {
        self.news.push_back((call_id, news));
    }

    /// Takes a new note.
    pub(crate) fn add(&mut self, now: Time, note: Arc<Note>, is_second_hand: bool) {
        if let Body::Position(_) = note.body {
            return self.tell(note.call_id, News::Came(note));
        }
        self.allowance.count(now, &note);
        let ends_it =
            |held: &Held| held.note.author == note.author && held.note.ends.contains(&note.id());
        let is_cancelled = note.body.can_stand() && self.check_cancels(&note);
        let over = is_cancelled || note.body.can_stand() && self.held.values().any(ends_it);
        // One that was over before we came is no news.
        let is_bygone = is_cancelled && !note.names(&self.me);
        let is_news = !(is_bygone || over && self.has_standing_like(&note));
        let is_told = !matches!(note.body, Body::Text(_));
        if is_told && is_news {
            self.tell(note.call_id, News::Came(note.clone()));
        }
        if over && is_news {
            self.tell(note.call_id, News::Over(note.clone()));
        }
        let mut marks = Marks { over, ..self.first_marks(&note) };
        marks.more.untold = !is_told;
        self.insert(Held { is_told, is_second_hand, ..Held::new(now, &note, marks) });
        self.save_now(note.id());
        for &id in &note.ends {
            if self.get(id).is_some_and(|held| held.note.author == note.author) {
                self.end(now, id);
            }
        }
        self.make_room();
    }

    /// Notes that an alert or roll call stands no longer.
    pub(crate) fn end(&mut self, now: Time, id: NoteId) {
        let Some(note) = self.get(id).filter(|it| it.stands()).map(|it| it.note.clone()) else {
            return;
        };
        self.mark(now, id, |marks| {
            marks.over = true;
            marks.owed.retain(|device| note.is_for(device));
        });
        if !self.has_standing_like(&note) {
            self.tell(note.call_id, News::Over(note));
        }
    }

    /// The last note that ends `held`, of those that `reader` may be given.
    pub(crate) fn ending_of(&self, held: &Held, reader: &DeviceId) -> Option<&Held> {
        let (id, author) = (held.note.id(), held.note.author);
        let mut endings =
            self.all().filter(|it| it.note.author == author && it.note.ends.contains(&id));
        endings.rfind(|it| it.note.body.is_urgent() || it.is_meant_for(reader) || author == *reader)
    }

    /// For what is not saved.
    pub(crate) fn get_mut(&mut self, id: NoteId) -> Option<&mut Held> {
        self.changes.add(id);
        self.held.get_mut(self.places.get(&id)?)
    }

    /// Notes that a note must not be passed to these.
    pub(crate) fn strike(&mut self, now: Time, id: NoteId, readers: &Devices) {
        if self.mark(now, id, |marks| {
            marks.owed.retain(|it| !readers.contains(it));
            marks.more.struck.extend(readers);
        }) {
            self.save_by(now, id);
        }
    }

    /// Notes that `device` has saved a note.
    pub(crate) fn credit(&mut self, now: Time, id: NoteId, device: DeviceId) {
        let is_ours = self.get(id).is_some_and(|held| held.note.author == self.me);
        // Another holder may have given it to a reader whom we have struck.
        let is_reader = |it: &Held| it.note.body.length() > 0 && it.note.is_for(&device);
        let is_reader = self.get(id).is_some_and(is_reader);
        let is_news = self.mark(now, id, |marks| {
            marks.memory.shown.remove(&device);
            marks.doubts.stays.remove(&device);
            if (marks.owed.remove(&device) || is_reader) && is_ours {
                marks.got.insert(device);
            }
        });
        if is_news && is_ours {
            self.count_once_saved(now, id, device);
        }
    }

    /// Notes that the person at `device` has answered our own note.
    pub(crate) fn take_answer(&mut self, now: Time, id: NoteId, device: DeviceId, name: &Name) {
        let is_new = |held: &&Held| held.marks.answers.iter().all(|(it, _)| *it != device);
        if let Some(note) = self.get(id).filter(is_new).map(|held| held.note.clone()) {
            self.mark(now, id, |marks| marks.answers.push((device, name.clone())));
            // Its giver may never be heard from again.
            self.save_by(now, id);
            self.tell(note.call_id, News::Answered(note, device, name.clone()));
        }
    }

    /// Changes a note's marks, and says whether they are any different.
    pub(crate) fn mark(&mut self, now: Time, id: NoteId, change: impl FnOnce(&mut Marks)) -> bool {
        let Some(held) = self.places.get(&id).and_then(|at| self.held.get_mut(at)) else {
            return false;
        };
        let before = held.marks.clone();
        change(&mut held.marks);
        let is_changed = before != held.marks;
        if is_changed {
            *self.revisions.entry(held.note.call_id).or_default() += 1;
            self.changes.add(id);
            self.save_soon(now, id);
        }
        is_changed
    }

    pub(crate) fn tell_count(&mut self, id: NoteId) {
        let Some(held) = self.get(id) else { return };
        let (call_id, (got, of)) = (held.note.call_id, held.count());
        if held.note.body.length() > 0 && !held.roll().is_empty() {
            self.tell(call_id, News::Offered(id, held.absent().map(|it| *it.0).collect()));
        }
        self.tell(call_id, News::Counted(id, got, of));
    }

    /// Whether one of its kind stands in its call, by its author.
    pub fn has_standing_like(&self, note: &Note) -> bool {
        self.all_standing().any(|held| held.is_like(note.call_id, note.author, &note.body))
    }

    fn is_own_end(&self, held: &Held) -> bool {
        held.note.author == self.me && held.note.body == Body::End
    }

    fn is_unsent(&self, held: &Held) -> bool {
        let is_alert = |id: &NoteId| self.get(*id).is_some_and(|it| it.note.body != Body::RollCall);
        let ended = |end: &Held| end.note.ends.first().and_then(|id| self.get(*id));
        let has_told = |other: &Held| {
            other.note.body == Body::End
                && !other.got().is_disjoint(held.owed())
                && ended(other)
                    .zip(ended(held))
                    .is_some_and(|(one, two)| one.note.is_twin(&two.note))
        };
        (held.note.author == self.me && held.got().is_empty())
            && match held.note.body {
                Body::Alert(_) => held.stands(),
                Body::Text(_) => {
                    !held.owed().is_empty() || held.absent().next().is_some() && !held.is_cleared()
                }
                Body::End => {
                    !held.owed().is_empty()
                        && held.marks.memory.shown.is_empty()
                        && held.note.ends.first().is_some_and(is_alert)
                        && !self.all().any(has_told)
                }
                _ => false,
            }
    }

    /// Whoever was given a text or a roll call outside its readers passes it to nobody.
    pub(crate) fn passes(&self, note: &Note) -> bool {
        let is_roll = note.body == Body::RollCall;
        let reads = if is_roll { note.is_for(&self.me) } else { note.names(&self.me) };
        note.author == self.me || reads || note.body.is_urgent()
    }

    fn first_marks(&self, note: &Note) -> Marks {
        let (is_ours, passes) = (note.author == self.me, self.passes(note));
        // Those whom a roll call lists as missing are owed it only once they have seats.
        let is_roll = note.body == Body::RollCall;
        let owed = note.readers().filter(|device| passes && **device != self.me);
        let owed = owed.chain(note.withheld().filter(|_| is_ours && !is_roll));
        Marks { owed: owed.copied().collect(), ..Marks::default() }
    }

    fn insert(&mut self, held: Held) {
        let place = self.held.last_key_value().map_or(0, |(last, _)| last + 1);
        *self.revisions.entry(held.note.call_id).or_default() += 1;
        self.places.insert(held.note.id(), place);
        self.changes.add(held.note.id());
        (!held.saved).then(|| self.unsaved.add(held.note.id()));
        self.is_own_end(&held).then(|| self.own_ends.add(held.note.id()));
        if held.stands() {
            self.raised.retain(|place| self.held.get(place).is_some_and(Held::stands));
            self.raised.insert(place);
        }
        self.held.insert(place, held);
    }

    fn remove(&mut self, id: NoteId) {
        let held = self.places.remove(&id).and_then(|place| self.held.remove(&place));
        // One that stands must be taken again, when its author is back.
        self.gone.extend(held.is_none_or(|it| !it.stands()).then_some(id));
        self.gone.drain(..self.gone.len().saturating_sub(MAX_GONE));
    }
}

impl Held {
    /// It counts as saved only once a disk has said so.
    fn new(now: Time, note: &Arc<Note>, marks: Marks) -> Self {
        Self {
            note: note.clone(),
            marks,
            saved: false,
            uncounted: BTreeMap::new(),
            is_refused: false,
            is_told: true,
            came_at: now,
            is_second_hand: false,
            has_left: false,
            is_tallied: false,
            vouched_in: None,
            trusted_in: None,
            inquiry: Inquiry::default(),
            giver: None,
            errands: Errands::new(),
            age_at_coming: None,
        }
    }

    /// How long ago it was written, less its time on the network.
    pub fn age(&self, now: Time) -> Option<Duration> {
        Some((now - self.came_at).saturating_add(self.age_at_coming?))
    }

    /// The same to the instant, of a text that this process has written.
    pub(crate) fn own_age(&self, now: Time) -> Option<Duration> {
        self.inquiry.written_in.map(|_| now - self.came_at)
    }

    /// Whether anything is still to be found out about the readers of a text.
    pub(crate) fn has_doubts(&self) -> bool {
        let Doubts { stays, is_open } = &self.marks.doubts;
        *is_open
            || !self.inquiry.asked.is_empty()
            || stays.keys().any(|it| self.owed().contains(it))
    }

    /// When it came, or was read from the disk.
    pub fn came_at(&self) -> Time {
        self.came_at
    }

    /// Whether `device` has shown this text while it could not save it.
    pub fn was_shown_by(&self, device: &DeviceId) -> bool {
        self.marks.memory.shown.contains_key(device)
    }

    /// Whether `me`, in `view`, can say that it is from before its author's bar.
    pub(crate) fn predates_bar(&self, view: &View, me: &DeviceId) -> bool {
        self.marks.more.predates_bar
            || self.vouched_in.is_some() && self.vouched_in == tenure(view, me)
    }

    /// Whether it names `device` as a reader, and rightly.
    pub(crate) fn is_for(&self, device: &DeviceId) -> bool {
        self.note.is_for(device) && !self.marks.more.struck.contains(device)
    }

    /// Whether it is an alert or a roll call that has not been ended.
    pub fn stands(&self) -> bool {
        self.note.body.can_stand() && !self.marks.over
    }

    /// Whether it is an alert that has not been ended.
    pub fn is_standing_alert(&self) -> bool {
        self.stands() && matches!(self.note.body, Body::Alert(_))
    }

    /// See [`Board::set_on_map`].
    pub fn is_on_map(&self) -> bool {
        self.marks.memory.is_on_map
    }

    /// See [`Board::set_last_seen`].
    pub fn last_seen(&self) -> Option<(Position, i64)> {
        self.marks.last_seen
    }

    /// Whether it is on our disk.
    pub fn is_saved(&self) -> bool {
        self.saved
    }

    /// Whether our person has answered it, or read it.
    pub fn is_answered(&self) -> bool {
        self.marks.answered
    }

    /// Whether our person has put it away.
    pub fn is_cleared(&self) -> bool {
        self.marks.cleared
    }

    /// Of our own note: those who have saved it.
    pub fn got(&self) -> &BTreeSet<DeviceId> {
        &self.marks.got
    }

    /// Of our own note: those whom it is for, and who have not.
    pub fn owed(&self) -> &BTreeSet<DeviceId> {
        &self.marks.owed
    }

    /// Of our own note: how many have saved it, and of how many.
    pub fn count(&self) -> (usize, usize) {
        let got = self.marks.got.len();
        (got - self.uncounted.len(), got + self.marks.owed.len())
    }

    /// Of our own note: those whom that count still waits for.
    pub fn waiting(&self) -> impl Iterator<Item = &DeviceId> {
        self.marks.owed.iter().chain(self.uncounted.keys())
    }

    /// Of our own note: the people who have answered, in order. A recorder is none.
    pub fn answers(&self) -> &[(DeviceId, Name)] {
        &self.marks.answers
    }

    /// Whether `device` is meant to have it: it is a reader, or we as its author have chosen so.
    pub fn is_meant_for(&self, device: &DeviceId) -> bool {
        self.is_for(device) || self.marks.owed.contains(device) || self.marks.got.contains(device)
    }

    fn is_like(&self, call_id: CallId, author: DeviceId, body: &Body) -> bool {
        (self.note.call_id, self.note.author) == (call_id, author)
            && std::mem::discriminant(&self.note.body) == std::mem::discriminant(body)
    }
}
