//! From the lines of a log to what happened, call by call.

use std::collections::{BTreeMap, BTreeSet};

use data_encoding::BASE64;
use jiff::Timestamp;
use muster_node::{BranchId, Cause, DeviceId, Digest, Name, OrgId, ViewNumber};
use muster_session::names::{label_among, labels, tag};
use muster_session::report::MotionReport;
use muster_session::session::safety_code;
use serde::{Deserialize, Serialize};

use super::chain::{Auditor, LinkFacts, Outcome};
use super::deeds::DeedLine;
use super::files::{EXACT_VERSION, SIGNED_VERSION};
use super::orders::{self, OrderLine};
use super::papers::{LoggedPapers, Marks, title};
use super::stays::Stays;
use super::{Frames, LogEntry, LogLine, NOWHERE, Provenance, Speaker, facts};

/// One thing that happened.
#[derive(Serialize)]
pub struct Row {
    pub event: Happening,
    pub time: Timestamp,
    /// The device learnt of it at that time, and it may have happened long before.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub late: bool,
    /// The log lacks views between its earlier rows and this list.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub gap: bool,
    /// Whoever has left had not hung up, and was in a related call.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub elsewhere: bool,
    pub call: String,
    pub call_name: String,
    /// None for talk, which may span many views.
    pub view: Option<u32>,
    pub name: Option<String>,
    pub device: Option<String>,
    /// `verified`, `guest`, `revoked` or `former`, if the log's device had a card to check others by.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mark: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub callsign: Option<String>,
    pub seconds: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub recording: Option<String>,
    /// Of an alert, with who has acknowledged it, and where it was raised.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub state: Option<muster_session::report::AlertChange>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub by: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<muster_node::Position>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    /// The channels of an order. With none it is for everybody.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub to: Option<Vec<String>>,
    #[serde(flatten)]
    pub note: Provenance,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub frames: Option<Frames>,
    /// See [`super::Moment`]. The rows of earlier versions are printed as their releases did, without it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub steady: Option<(u32, u64)>,
    /// Who was there, or else whose votes chose the view.
    pub members: Vec<Somebody>,
    /// Why an expulsion was put to the vote. Files before version 3 do not say.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<Cause>,
    /// Whose people said yes. For an expulsion with no `cause`, their devices may have answered.
    pub approved_by: Vec<Somebody>,
    /// Whose devices said yes, where a device that knew of a revocation or an earlier expulsion
    /// did so without asking its person.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub upheld_by: Vec<Somebody>,
    pub successor: Option<String>,
    /// The place of its line, among those that were told.
    #[serde(skip)]
    pub line: usize,
    /// The call without a majority whose expulsion this one has carried out.
    #[serde(skip)]
    pub parent: Option<String>,
}

/// Somebody in a row's list. Scripts get the label that every other event uses.
#[derive(Serialize)]
#[serde(transparent)]
pub struct Somebody {
    label: String,
    #[serde(skip)]
    device: String,
    #[serde(skip)]
    marks: Marks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Happening {
    Started,
    Present,
    Joined,
    Returned,
    Left,
    Dropped,
    Expelled,
    NotAdmitted,
    NotExpelled,
    TurnedAway,
    LetIn,
    Plan,
    Spoke,
    Urgent,
    Alert,
    Text,
    Order,
    OrderCount,
    CutOff,
    InTouch,
    Lost,
    Moved,
    Ended,
}

/// Views that follow from one another by their certificates.
#[derive(Serialize)]
pub struct ViewRun {
    /// The log offers nothing to check this one against.
    pub first: u32,
    pub last: u32,
    /// The last view's safety code, which covers all before it.
    pub code: String,
}

/// One call, as the log tells it.
#[derive(Default)]
pub struct Story {
    pub name: String,
    /// Its own id and its ancestors'. Calls that share one may share their bars.
    pub family: Vec<BranchId>,
    /// The last known view of its parent.
    pub parted_at: Option<ViewNumber>,
    pub rows: Vec<Row>,
    pub stretches: Vec<ViewRun>,
    /// The first thing that is wrong with its chain.
    pub flaw: Option<String>,
    /// How many of its links could not be followed.
    pub unread: usize,
    pub papers: LoggedPapers,
    /// In an audit: by the line of each order, the organisation that gave its sender the right.
    pub authorities: BTreeMap<usize, OrgId>,
    /// Those before its last link.
    gaps: usize,
    /// That of the line that is being read.
    place: usize,
    /// How many lines come before that one.
    line: usize,
    chain: Auditor,
    hashes: BTreeMap<ViewNumber, Digest>,
    /// See [`LinkFacts::people`].
    pub people: BTreeMap<u32, Digest>,
    /// The name and label of all who have been seated, by id.
    names: BTreeMap<String, (Name, String)>,
    /// All who have had a seat, and so a chance to show their cards.
    seated: BTreeSet<String>,
    stays: Stays,
    /// The first line of a paper. Before it, the device had no card to check anybody by.
    checks_from: Option<usize>,
    /// Whom its last view lists, and does not bar.
    pub unbarred: Vec<DeviceId>,
}

/// By the id of the call.
pub type Stories = BTreeMap<String, Story>;

/// With `verify`, it checks every signature.
pub fn tell(lines: &[LogLine], verify: bool) -> Stories {
    let mut stories = Stories::new();
    // The clock may have been set back, so places tell what came first. Lines that were written
    // together share one.
    let together = lines.chunk_by(|one, next| one.at.time == next.at.time).enumerate();
    let placed = together.flat_map(|(place, lines)| lines.iter().map(move |line| (place, line)));
    let (papers, others): (Vec<_>, Vec<_>) =
        placed.enumerate().partition(|(_, (_, line))| line.entry.is_paper());
    for (at, (place, line)) in papers.into_iter().chain(others) {
        let mut story = stories.remove(&line.call).unwrap_or_default();
        (story.place, story.line) = (place, at);
        story.read(line, verify, &stories);
        stories.insert(line.call.clone(), story);
    }
    let carded = stories.values().flat_map(|story| story.papers.holders()).collect();
    let guests = stories.values().flat_map(|story| story.papers.guests.clone()).collect();
    stories.values_mut().for_each(|story| story.unmark_the_unchecked(lines, &carded, &guests));
    // Anybody can found an organisation, and give orders in it.
    let known = BTreeSet::from_iter(stories.values().filter_map(|it| it.papers.organisation));
    for Story { rows, authorities, .. } in stories.values_mut() {
        let is_foreign =
            |row: &&mut Row| authorities.get(&row.line).is_some_and(|it| !known.contains(it));
        rows.iter_mut().filter(is_foreign).for_each(|row| row.mark = None);
    }
    super::gaps::mark(&mut stories);
    stories.retain(|_, story| !story.rows.is_empty() || story.flaw.is_some());
    stories
}

impl Story {
    /// Takes the call's next line.
    fn read(&mut self, line: &LogLine, verify: bool, others: &Stories) {
        if verify && matches!(line.entry, LogEntry::Order { proof: Some(_), .. }) {
            let Some(organisation) = orders::authority(line) else {
                self.flaw.get_or_insert("an order is not as its sender signed it".into());
                return;
            };
            self.authorities.insert(self.line, organisation);
        } else if verify && line.entry.proof().is_some() && !facts::holds(line) {
            self.flaw.get_or_insert("a text or an alert is not as its author signed it".into());
            return;
        }
        if let Some((device, Speaker { name, call_name, tagged, guest })) = line.entry.speaker() {
            // Anybody can sign a note under any name.
            let is_stranger = verify && !self.seated.contains(device);
            let (tagged, guest) = (*tagged || is_stranger, *guest && !is_stranger);
            let label = if tagged { tag(name, device) } else { name.to_string() };
            match line.is_named_by_a_note() && !tagged {
                true => self.introduce(device, name),
                false => _ = self.names.insert(device.to_owned(), (name.clone(), label)),
            }
            self.seated.extend(guest.then(|| device.to_owned()));
            if self.name.is_empty() || line.version < SIGNED_VERSION {
                self.name = call_name.to_string();
            }
        } else if self.name.is_empty() && line.call == NOWHERE.to_string() {
            self.name = super::call_name("").to_string();
        }
        let told = self.rows.len();
        self.add_rows(line, verify, others);
        (told..self.rows.len()).for_each(|at| self.ask_relatives(at, others));
    }

    fn add_rows(&mut self, line: &LogLine, verify: bool, others: &Stories) {
        let row = match &line.entry {
            LogEntry::Link { link, spare, .. } => {
                let decode = |text: &str| BASE64.decode(text.as_bytes()).unwrap_or_default();
                let bytes = decode(link);
                // Only its signatures tell whether a step is the next, or the lost line was.
                let after_gap = self.gaps != line.gaps;
                let found = self.chain.follow(line.version, &bytes, verify || after_gap);
                let found = found.or_else(|flaw| {
                    let spare = spare.as_deref().filter(|_| after_gap).ok_or(flaw)?;
                    self.chain.bridge(line.version, &decode(spare), &bytes).ok_or(flaw)
                });
                // Otherwise the gap is left for the next spare to bridge.
                if found.is_ok() || spare.is_some() {
                    self.gaps = line.gaps;
                }
                return match found {
                    Ok(finding) => self.take(line, finding, others),
                    Err(flaw) => {
                        self.unread += 1;
                        self.reject(flaw)
                    }
                };
            }
            LogEntry::Card { .. }
            | LogEntry::Revoked { .. }
            | LogEntry::Out { .. }
            | LogEntry::Guest { .. } => {
                self.checks_from.get_or_insert(self.line);
                return self.papers.read(self.place, line).unwrap_or_else(|flaw| self.reject(flaw));
            }
            LogEntry::Beside { device, name, call_name } => {
                if self.name.is_empty() {
                    self.name = call_name.to_string();
                }
                return self.introduce(device, name);
            }
            LogEntry::Spoke { device, ms, frames, recording, .. } => Row {
                frames: *frames,
                recording: recording.clone(),
                view: None,
                seconds: Some(*ms as f64 / 1e3),
                ..self.about(line, Happening::Spoke, device.clone())
            },
            LogEntry::Urgent { device, alert, frames, .. } => {
                let note = Provenance { id: alert.clone(), ..Provenance::default() };
                Row {
                    note,
                    frames: *frames,
                    view: None,
                    ..self.about(line, Happening::Urgent, device.clone())
                }
            }
            LogEntry::Alert { device, state, note, by, position, text, .. } => Row {
                text: text.clone(),
                note: Provenance { by_name: None, ..note.clone() },
                view: None,
                state: Some(*state),
                by: self.answerer(line, note, by),
                position: *position,
                ..self.about(line, Happening::Alert, device.clone())
            },
            LogEntry::Text { device, text, note, .. } => Row {
                note: note.clone(),
                view: None,
                text: Some(text.clone()),
                ..self.about(line, Happening::Text, device.clone())
            },
            LogEntry::Order { state, by, line: order, .. } => Row {
                state: Some(*state),
                by: by.clone(),
                ..self.order(line, Happening::Order, order)
            },
            LogEntry::OrderCount { line: order } => self.order(line, Happening::OrderCount, order),
            LogEntry::VoteFailed { device, name, motion } => {
                self.introduce(device, name);
                let event = match motion {
                    MotionReport::Admit => Happening::NotAdmitted,
                    MotionReport::Expel => Happening::NotExpelled,
                };
                Row { view: None, ..self.about(line, event, device.clone()) }
            }
            LogEntry::TurnedAway { name } => Row {
                view: None,
                name: Some(name.to_string()),
                ..self.row(line, Happening::TurnedAway)
            },
            LogEntry::LetIn { device, name, by } => {
                name.iter().for_each(|name| self.introduce(device, name));
                Row {
                    view: None,
                    by: Some(self.who(by).0),
                    ..self.about(line, Happening::LetIn, device.clone())
                }
            }
            LogEntry::Deed(DeedLine { change, .. }) => Row {
                by: Some(change.by.clone()),
                device: Some(change.device.clone()).filter(|it| !it.is_empty()),
                text: Some(change.to_string()),
                ..self.row(line, Happening::Plan)
            },
            LogEntry::CutOff => self.row(line, Happening::CutOff),
            LogEntry::InTouch => self.row(line, Happening::InTouch),
            LogEntry::Lost => self.row(line, Happening::Lost),
            LogEntry::Moved { successor } => {
                Row { successor: Some(successor.clone()), ..self.row(line, Happening::Moved) }
            }
            LogEntry::Ended => self.row(line, Happening::Ended),
        };
        if matches!(row.event, Happening::Moved | Happening::Ended) {
            self.stays.handle_list(row.time, []);
        }
        self.rows.push(row);
    }

    /// Who has acknowledged an alert, as the screens name them. Earlier versions have the screens' words.
    fn answerer(
        &mut self,
        line: &LogLine,
        note: &Provenance,
        by: &Option<String>,
    ) -> Option<String> {
        let Some(device) = &note.by_device else { return by.clone() };
        if line.version < SIGNED_VERSION {
            let is_bare = by.is_none() || note.recovered && self.names.contains_key(device);
            return if is_bare { Some(self.who(device).0) } else { by.clone() };
        }
        note.by_name.iter().for_each(|name| self.introduce(device, name));
        by.clone().or(Some(match self.who(device) {
            (label, Marks { mark: Some("revoked"), .. }) => format!("revoked {label}"),
            (label, Marks { callsign: Some(callsign), .. }) => format!("{label} ({callsign})"),
            (label, _) if self.papers.guests.contains(device) => format!("guest {label}"),
            (label, _) => label,
        }))
    }

    fn take(&mut self, line: &LogLine, shown: LinkFacts, others: &Stories) {
        let LinkFacts {
            branch_id,
            name,
            number,
            hash,
            seats,
            absent,
            barred,
            people,
            ancestors,
            parted_at,
            voters,
            outcomes,
        } = shown;
        if branch_id.to_string() != line.call {
            return self.reject(format!("view {number} is of another call"));
        }
        let known = self.hashes.insert(number, hash);
        if known.is_some_and(|known| known != hash) {
            return self.reject(format!("there are two different views {number}"));
        }
        self.people.extend(people.map(|it| (number.0, it)));
        let labels = labels(seats.iter().map(|(device, name)| (device, name)));
        for ((device, name), label) in seats.iter().zip(labels) {
            self.names.insert(device.to_string(), (name.clone(), label));
            self.seated.insert(device.to_string());
        }
        self.stays.handle_list(line.at.time, seats.iter().map(|(device, _)| *device));
        let people = seats.iter().chain(&absent).map(|(device, _)| *device);
        self.unbarred = people.filter(|device| !barred.contains(device)).collect();
        absent.iter().for_each(|(device, former)| self.introduce(&device.to_string(), former));
        (self.name, self.family) = (name.to_string(), [vec![branch_id], ancestors].concat());
        self.parted_at = parted_at;
        let last = number.0;
        let at = self.stretches.partition_point(|it| it.last < last);
        if known.is_none() {
            self.stretches.insert(at, ViewRun { first: last, last, code: safety_code(&hash) });
        }
        // The step to a view that was jumped to may come later, and joins two stretches.
        let joins = matches!(&self.stretches[..=at], [.., one, next] if one.last + 1 == last && next.first == last);
        if joins && !voters.is_empty() {
            let earlier = self.stretches.remove(at - 1);
            self.stretches[at - 1].first = earlier.first;
        } else if known.is_some() {
            return;
        }
        if voters.is_empty() {
            let event = if last == 1 { Happening::Started } else { Happening::Present };
            let members = self.names_of(seats.iter().map(|(device, _)| device));
            self.rows.push(Row { members, ..self.row(line, event) });
        }
        // A recovery or a regroup carries out an expulsion that the call without a majority could not.
        // Only the parent's last list shows that it had not.
        let parent =
            self.family.get(1).and_then(|branch_id| others.get_key_value(&branch_id.to_string()));
        if let Some((id, parent)) = parent.filter(|(_, it)| last == 1 && it.leads_to(self)) {
            // The device may have passed through several of its successors.
            let rows = others.values().flat_map(|it| &it.rows);
            let told = rows.filter(|row| row.parent.as_ref() == Some(id));
            let told = BTreeSet::from_iter(told.filter_map(|row| row.device.as_ref()));
            for device in
                barred.iter().filter(|it| parent.still_lists(it) && !told.contains(&it.to_string()))
            {
                let row = self.about(line, Happening::Expelled, device.to_string());
                self.rows.push(Row { parent: Some(id.clone()), ..row });
            }
        }
        for Outcome { device, event, cause, is_upheld, elsewhere, yeses } in outcomes {
            let (device, members) = (device.to_string(), self.names_of(&voters));
            let mut row =
                Row { members, cause, elsewhere, ..self.about(line, event, device.clone()) };
            *if is_upheld { &mut row.upheld_by } else { &mut row.approved_by } =
                self.names_of(&yeses);
            let notices_until = match cause {
                // The view can outrun the notice that caused it.
                Some(Cause::Notice) => Some(usize::MAX),
                None if event == Happening::Expelled
                    && (is_upheld || !row.late)
                    && self.papers.is_noticed_around(&device, row.time, is_upheld) =>
                {
                    Some(usize::MAX)
                }
                // A notice that came before the news of a vote may be from long after that vote.
                Some(_) if row.late => None,
                None if row.late && event == Happening::Expelled && !is_upheld => None,
                _ => Some(self.place),
            };
            let name = self.names.get(&device).map(|(name, _)| name);
            Marks { mark: row.mark, callsign: row.callsign } =
                self.papers.standing(&device, name, notices_until);
            self.rows.push(row);
        }
    }

    /// Leaves the mark of a guest only on the `guests`, who were asked for a card and had none. Older
    /// lines do not tell those. There it goes to whoever had time to show a card, and is not `carded`.
    fn unmark_the_unchecked(
        &mut self,
        lines: &[LogLine],
        carded: &BTreeSet<(OrgId, String)>,
        guests: &BTreeSet<String>,
    ) {
        let Some(ours) = self.papers.organisation else { return };
        for row in &mut self.rows {
            let (line, is_press) = (&lines[row.line], row.event == Happening::Urgent);
            let is_kept_as_guest = line.entry.speaker().is_some_and(|(_, it)| it.guest);
            let could_check = self.checks_from < Some(row.line);
            let is_guest = |device: &String| {
                let is_carded = carded.contains(&(ours, device.clone()));
                match line.version >= EXACT_VERSION {
                    true => (is_kept_as_guest || guests.contains(device)) && !is_carded,
                    // People have acted on an urgent press, so it keeps the mark that they were shown.
                    false => {
                        (is_kept_as_guest || could_check)
                            && (is_press || !is_carded && !self.stays.were_brief(device))
                    }
                }
            };
            let unmark = |mark: &mut Option<&str>, device: &String| {
                mark.take_if(|it| *it == "guest" && !is_guest(device));
            };
            row.device.iter().for_each(|device| unmark(&mut row.mark, device));
            // As 0.2.0 had it, for somebody who was revoked before their card came.
            if line.at.steady.is_none() && row.callsign.is_none() {
                row.callsign = row.device.as_ref().and_then(|it| self.papers.noticed_as(it));
            }
            let lists = [&mut row.members, &mut row.approved_by, &mut row.upheld_by];
            lists.into_iter().flatten().for_each(|it| unmark(&mut it.marks.mark, &it.device));
        }
    }

    /// Whether the log has this call up to where `child` parted from it.
    pub fn leads_to(&self, child: &Story) -> bool {
        self.stretches.last().map(|it| it.last) >= child.parted_at.map(|it| it.0)
    }

    /// The title of somebody who has had a seat.
    pub fn member(&self, device: &str) -> Option<String> {
        let (label, Marks { mark, callsign }) = self.who(device);
        self.seated.contains(device).then(|| title(&label, mark, callsign.as_deref()))
    }

    fn still_lists(&self, device: &DeviceId) -> bool {
        let id = Some(device.to_string());
        self.unbarred.contains(device)
            && !self.rows.iter().any(|row| row.event == Happening::Expelled && row.device == id)
    }

    /// Somebody who has never had a seat here may have shown a name and a card in a relative. If the
    /// log has not seen them seated in any, it cannot tell that they have no card.
    fn ask_relatives(&mut self, at: usize, others: &Stories) {
        let Some(device) = self.rows[at].device.clone().filter(|it| !self.seated.contains(it))
        else {
            return;
        };
        let is_related = |other: &&Story| other.family.iter().any(|it| self.family.contains(it));
        let relatives = Vec::from_iter(others.values().filter(is_related));
        if let Some((name, _)) = relatives.iter().find_map(|it| it.names.get(&device)) {
            self.introduce(&device, name);
            self.rows[at].name = Some(self.names[&device].1.clone());
        }
        let name = self.names.get(&device).map(|(name, _)| name);
        let ours = relatives.iter().filter(|it| it.papers.organisation == self.papers.organisation);
        let was_seated = ours.clone().any(|it| it.seated.contains(&device));
        let marks =
            Vec::from_iter(ours.map(|it| it.papers.standing(&device, name, Some(self.place))));
        let marked = |mark| marks.iter().find(|it| it.mark == Some(mark));
        let row = &mut self.rows[at];
        match (row.mark, marked("revoked"), marked("verified")) {
            (Some("guest"), None, Some(known)) => {
                (row.mark, row.callsign) = (known.mark, known.callsign.clone())
            }
            (Some("guest"), revoked, _) if revoked.is_some() || !was_seated => row.mark = None,
            _ => {}
        }
    }

    /// Names somebody who has no seat. What the seats say goes first.
    fn introduce(&mut self, device: &str, name: &Name) {
        if self.names.contains_key(device) {
            return;
        }
        let known = self.names.values().map(|(name, _)| name);
        let label = label_among(known.chain([name]), name, device);
        self.names.insert(device.to_owned(), (name.clone(), label));
    }

    /// Nothing more is believed until the chain starts again.
    fn reject(&mut self, flaw: impl ToString) {
        self.flaw.get_or_insert_with(|| flaw.to_string());
        self.chain = Auditor::default();
    }

    fn row(&self, line: &LogLine, event: Happening) -> Row {
        Row {
            event,
            time: line.at.time,
            late: matches!(
                line.entry,
                LogEntry::Link { late: true, .. }
                    | LogEntry::Urgent { late: true, .. }
                    | LogEntry::Spoke { late: true, .. }
            ) || line.entry.is_recovered()
                || line.has_waited(),
            gap: false,
            elsewhere: false,
            call: line.call.clone(),
            call_name: self.name.clone(),
            view: self.chain.number(),
            name: None,
            device: None,
            mark: None,
            callsign: None,
            seconds: None,
            recording: None,
            state: None,
            by: None,
            position: None,
            text: None,
            to: None,
            note: Provenance::default(),
            frames: None,
            steady: line.at.steady.filter(|_| line.version >= EXACT_VERSION),
            members: Vec::new(),
            cause: None,
            approved_by: Vec::new(),
            upheld_by: Vec::new(),
            successor: None,
            line: self.line,
            parent: None,
        }
    }

    fn order(&self, line: &LogLine, event: Happening, order: &OrderLine) -> Row {
        let OrderLine { device, callsign, to, text, note, .. } = order.clone();
        let (callsign, to, text) = (Some(callsign), Some(to), Some(text));
        Row { mark: Some("verified"), callsign, to, text, note, ..self.about(line, event, device) }
    }

    fn about(&self, line: &LogLine, event: Happening, device: String) -> Row {
        let (name, Marks { mark, callsign }) = self.who(&device);
        Row { name: Some(name), device: Some(device), mark, callsign, ..self.row(line, event) }
    }

    fn who(&self, device: &str) -> (String, Marks) {
        let known = self.names.get(device);
        let label = known.map_or_else(|| tag("", device), |(_, label)| label.clone());
        (label, self.papers.standing(device, known.map(|(name, _)| name), Some(self.place)))
    }

    fn names_of<'a>(&self, devices: impl IntoIterator<Item = &'a DeviceId>) -> Vec<Somebody> {
        let named = |device: String| {
            let (label, marks) = self.who(&device);
            Somebody { label, device, marks }
        };
        devices.into_iter().map(|device| named(device.to_string())).collect()
    }
}

impl Somebody {
    /// With the mark and callsign.
    pub fn title(&self) -> String {
        title(&self.label, self.marks.mark, self.marks.callsign.as_deref())
    }
}
