//! Alerts, texts, roll calls and positions: the device's board, and each call's courier.

use std::sync::Arc;

use muster_base::{BranchId, CallId, DeviceId, Incarnation, Time, wire};
use muster_membership::{KeyEvent, Write};
use muster_notes::{Board, Body, Gate, Note, NoteError, NoteId, Page, Scope, Writer};

use super::branch::Line;
use super::{Action, Branch, Peer};

impl Peer {
    /// Writes a note to the other members of `branch_id`, or to `only` those of them. `stamp` is the time
    /// to show, in seconds since 1970. [`crate::NoteNews::Saved`] follows, except for a position.
    ///
    /// An alert needs no seat: it waits for one. It and a roll call stand until [`Self::withdraw_note`].
    pub fn write_note(
        &mut self,
        now: Time,
        branch_id: BranchId,
        (body, stamp): (Body, i64),
        only: Option<&[DeviceId]>,
    ) -> Result<Arc<Note>, NoteError> {
        let is_position = matches!(body, Body::Position(_));
        let note = self.with_writer(
            branch_id,
            stamp,
            !matches!(body, Body::Alert(_)),
            |board, mut it| {
                let is_meant = |reader: &DeviceId| only.is_none_or(|only| only.contains(reader));
                it.readers.retain(is_meant);
                it.withheld.retain(is_meant);
                board.write(now, it, body)
            },
        )?;
        if let Some(branch) = self.calls.branch(branch_id) {
            self.board.note_presence(note.id(), |it| branch.membership.is_present(now, it));
        }
        if let Some(call) = self.shown(branch_id).ok().filter(|_| is_position) {
            call.courier.show_position(now, note.clone());
        }
        Ok(note)
    }

    /// Raises this device's alert, which stands in another call, in `branch_id` too. Its position goes
    /// along if that `is_shared` still.
    pub fn copy_alert(
        &mut self,
        now: Time,
        branch_id: BranchId,
        first: &Note,
        is_shared: bool,
    ) -> Result<Arc<Note>, NoteError> {
        self.with_writer(branch_id, 0, false, |board, writer| {
            board.copy(now, writer, first, is_shared)
        })
    }

    /// Ends this device's alert in `branch_id`, or its roll call: whichever is `like` that.
    pub fn withdraw_note(
        &mut self,
        now: Time,
        branch_id: BranchId,
        (like, stamp): (Body, i64),
    ) -> Result<Arc<Note>, NoteError> {
        self.with_writer(branch_id, stamp, false, |board, writer| {
            board.withdraw(now, writer, &like)
        })
    }

    /// Sends this device's text to the members who had no seat when it was written. Gives them.
    pub fn send_text_again(
        &mut self,
        now: Time,
        branch_id: BranchId,
        text: NoteId,
    ) -> Result<Vec<DeviceId>, NoteError> {
        self.with_writer(branch_id, 0, true, |board, writer| board.send_again(now, writer, text))
    }

    /// The person has acknowledged an alert, answered a roll call, or read any other note.
    pub fn answer_note(&mut self, now: Time, note: NoteId) {
        self.stir();
        self.board.answer(now, note, &self.who.name);
    }

    /// The person has put a note away.
    pub fn clear_note(&mut self, now: Time, note: NoteId) {
        self.stir();
        self.board.clear(now, note);
    }

    /// The notes that this device holds.
    pub fn board(&self) -> &Board {
        &self.board
    }

    /// The same, for what is none of a call's business.
    pub fn board_mut(&mut self) -> &mut Board {
        self.stir();
        &mut self.board
    }

    /// Lets `write` raise or cancel an alert in a call that the peer is not in. It names no new reader.
    pub fn write_outside<R>(
        &mut self,
        branch_id: BranchId,
        stamp: i64,
        write: impl FnOnce(&mut Board, Writer) -> R,
    ) -> R {
        self.stir();
        let (identity, name, incarnation) =
            (&self.who.identity, &self.who.name, Incarnation(self.random.bytes()));
        let (call_id, (readers, withheld)) = (branch_id.call_id(), Default::default());
        write(
            &mut self.board,
            Writer { identity, name, incarnation, call_id, view: None, readers, withheld, stamp },
        )
    }

    /// Takes the result of an [`Action::SaveNotes`].
    pub fn handle_notes_saved(&mut self, now: Time, saved: bool) {
        self.stir();
        self.board.handle_saved(now, saved);
    }

    /// Lets each courier work. True if one did, so that its links may have something to send.
    pub(super) fn carry_notes(&mut self, now: Time) -> bool {
        let mut has_worked = false;
        for call in self.calls.branches_mut().filter(|call| !call.is_over()) {
            let (call_id, gives) = (call.id().call_id(), call.is_shown());
            if gives {
                call.show_view(now, &mut self.board, self.who.identity.device());
            }
            if call.courier.is_due(now, &self.board, call_id) {
                let line = Line::of(&call.membership, &call.role, call.awaits_bars);
                let cx = Scope {
                    now,
                    net: &mut call.links,
                    board: &mut self.board,
                    call_id,
                    may_hear: &|device| call.membership.may_hear(device),
                    is_out: &|device| call.membership.shuts_out(device),
                    awaits_let_in: &|device| call.membership.awaits_let_in(device),
                    is_heard: &|device| line.heard_in(device).is_some(),
                    has_ended: &|stay| call.membership.has_ended(stay),
                    stay: call.membership.own_stay(),
                    vouches_for: &|written| call.membership.vouches_for(written),
                    is_present: &|device| call.membership.is_present(now, device),
                    gives,
                    repeats: line.is_open() || line.awaits_only_bars(),
                    scouts: line.awaits_only_bars(),
                    traces: self.who.probe.trace,
                };
                call.courier.work(cx);
                has_worked = true;
            }
        }
        has_worked |= self.carry_alerts_abroad(now);
        self.board.end_outdated(now, &self.who.identity);
        let tell = |(call_id, news): (CallId, _)| Action::Note(call_id, news);
        self.actions.extend(std::iter::from_fn(|| self.board.poll_news()).map(tell));
        if let Some(Page { entry, replaces }) = self.board.poll_page(now) {
            let write = if replaces { Write::Replace(entry) } else { Write::Append(entry) };
            self.actions.push_back(Action::SaveNotes(write));
        }
        has_worked
    }

    /// Lets the porter of each channel that the person is on work.
    fn carry_alerts_abroad(&mut self, now: Time) -> bool {
        let mut has_worked = false;
        let is_own = |it: &Branch| it.is_shown() && it.membership.is_off_hook() && !it.is_over();
        // A branch that is tried, left or held for its vote has the same gate.
        let mut strays = Vec::new();
        for other in self.calls.branches_mut().filter(|it| !is_own(it)) {
            let call_id = other.id().call_id();
            strays.extend(other.porter.take_events().into_iter().map(|it| (call_id, it)));
        }
        for call in self.calls.branches_mut().filter(|it| is_own(it)) {
            let call_id = call.id().call_id();
            for (_, event) in strays.extract_if(.., |it| it.0 == call_id) {
                call.porter.handle_link(event);
            }
            let (membership, post) = (&call.membership, call.membership.gate_and_pass());
            let Some((gate, pass)) = post.filter(|it| call.porter.is_due(now, &self.board, it.0))
            else {
                continue;
            };
            let gives = call.line().is_open();
            call.porter.work(Gate {
                now,
                net: &mut call.links,
                board: &mut self.board,
                random: &mut self.random,
                identity: &self.who.identity,
                is_person: self.who.kind != crate::Kind::Recorder,
                gate,
                pass: wire::encode(pass),
                admits: &|device, pass| {
                    wire::decode(pass).is_some_and(|it| membership.honours(device, &it))
                },
                is_out: &|device| membership.shuts_out(device),
                apart: if gives { membership.apart(now) } else { Vec::new() },
                traces: self.who.probe.trace,
            });
            has_worked = true;
        }
        has_worked
    }

    fn with_writer<R>(
        &mut self,
        branch_id: BranchId,
        stamp: i64,
        needs_seat: bool,
        write: impl FnOnce(&mut Board, Writer) -> Result<R, NoteError>,
    ) -> Result<R, NoteError> {
        self.stir();
        let is_it =
            |it: &&Branch| it.id() == branch_id && it.is_shown() && it.membership.is_off_hook();
        let branch @ Branch { membership, links, .. } =
            self.calls.branches().find(is_it).ok_or(NoteError::NoSuchCall)?;
        let me = self.who.identity.device();
        let view = membership.view().filter(|view| view.seat(&me).is_some() || view.dropped(&me));
        if needs_seat && view.is_none() {
            return Err(NoteError::NotSeated);
        } else if needs_seat && membership.awaits_press() {
            return Err(NoteError::Unverified);
        }
        let seated = view.iter().flat_map(|view| &view.seats).map(|seat| seat.device);
        let (others, line) = (seated.filter(|it| *it != me), branch.line());
        let readers = others.clone().filter(|it| line.reaches(it)).collect();
        let withheld = others.filter(|it| line.may_yet_reach(it)).collect();
        let (identity, name, incarnation) =
            (&self.who.identity, &self.who.name, links.incarnation());
        let writer = Writer {
            identity,
            name,
            incarnation,
            call_id: branch_id.call_id(),
            view: view.map(|it| &**it),
            readers,
            withheld,
            stamp,
        };
        write(&mut self.board, writer)
    }
}

impl Branch {
    fn show_view(&self, now: Time, board: &mut Board, me: DeviceId) {
        match self.membership.view() {
            _ if !self.membership.is_off_hook() => board.part(self.id()),
            Some(view) if view.seat(&me).is_some() || view.dropped(&me) => {
                board.follow(now, view, self.membership.left_behind());
                board.miss(now, self.id().call_id(), &self.membership.cut_off_nearby(now));
            }
            _ => {}
        }
    }

    pub(super) fn give_key_to_courier(&mut self, now: Time, event: &KeyEvent) {
        match event {
            KeyEvent::Certified(view) => self.courier.handle_view(now, view, None),
            KeyEvent::Keyed(view, secret) => self.courier.handle_view(now, view, Some(secret)),
            KeyEvent::Staged(..) => {}
        }
    }
}
