//! The keys for alerts, texts, replay, the roll call and positions.

use std::ops::Range;

use crossterm::event::KeyCode;
use muster_node::MAX_TEXT;
use muster_screen::Gesture;
use muster_screen::button::Switch;
use muster_screen::notes::{BoardScene, Card};
use muster_session::session::{NoteRequest, Sharing};

use super::{Sheet, TerminalView};
use crate::terminal::answer::Offer;

/// The card that `k` and `j` answer, with the number that they must quote. Each choice that takes this
/// place gets a new number, so a stale one is never the start of the one on offer.
#[derive(Default)]
pub struct CardOnOffer(Option<(String, &'static str)>, u32);

/// Which of the texts are on the board. Only the layout knows how many fit.
#[derive(Default)]
pub struct TextPage {
    /// The first row, unless it follows the newest.
    pub top: Option<usize>,
    /// The rows that were last drawn, and the unread texts that ended in them.
    pub drawn: Range<usize>,
    pub seen: Vec<String>,
}

impl TerminalView {
    pub(super) fn follow_cards(&mut self) {
        let mut cards = self.scene.iter().flat_map(|scene| &scene.notes.cards);
        let first = cards.find(|card| {
            card.choices.first().is_some_and(|it| it.request != NoteRequest::CancelAlert)
        });
        let id = first.map(|card| (card.id.clone(), card.choices[0].verb));
        if id != self.card.0 {
            self.card = CardOnOffer(id, self.card.1 + u32::from(first.is_some()));
        }
    }

    /// Marks as read the texts that the board has shown, and keeps the text box's title true.
    pub(super) fn follow_board(&mut self) {
        let mut boards = self.scene.iter().flat_map(|scene| &scene.notes.boards);
        if let Sheet::Text(call, name, _) = &mut self.sheet
            && let Some(board) = boards.find(|board| board.call == *call)
        {
            name.clone_from(&board.name);
        }
        let seen = std::mem::take(&mut self.page.get_mut().seen);
        let Some(call) = self.board().map(|board| board.call.clone()) else { return };
        for id in seen {
            self.act(Gesture::Note(Some(call.clone()), NoteRequest::Read(id)));
        }
    }

    /// The number that answers `card`, if it is on offer.
    pub fn number_of(&self, card: &Card) -> Option<u32> {
        self.card.0.as_ref().is_some_and(|(id, _)| *id == card.id).then_some(self.card.1)
    }

    /// The board of the call that the keys act on.
    pub fn board(&self) -> Option<&BoardScene> {
        self.scene
            .as_ref()?
            .notes
            .boards
            .iter()
            .find(|it| self.call().is_some_and(|call| call.id == it.call))
    }

    pub(super) fn offer_card(&self, letter: char) -> Option<Offer> {
        let cards = &self.scene.as_ref()?.notes.cards;
        let (card, number) = cards.iter().find_map(|card| Some((card, self.number_of(card)?)))?;
        let choice = card.choices.get(usize::from(letter == 'j'))?;
        let act = Gesture::Note(Some(card.call.clone()), choice.request.clone());
        Some(Offer { question: format!("{}: {}.", card.headline, choice.verb), number, act })
    }

    /// Whether the chosen channel has no call, or there is none.
    pub(super) fn is_off_air(&self) -> bool {
        self.scene
            .as_ref()
            .is_none_or(|it| it.calls.is_empty() || it.button.state == Switch::Waiting)
    }

    /// An alert needs no call. With none, it is all that an urgent press can do.
    pub(super) fn handle_alert_key(&mut self, key: KeyCode) {
        let (question, call, request) = match (key, self.call().filter(|_| !self.is_off_air())) {
            (KeyCode::Char('w'), _) => {
                ("Cancel your alert?".into(), None, NoteRequest::CancelAlert)
            }
            (KeyCode::Char('e' | 'u'), None) => {
                ("Raise an alert?".into(), None, NoteRequest::Alert)
            }
            (KeyCode::Char('e'), Some(call)) => (
                format!("Raise an alert on {}?", call.name),
                Some(call.id.clone()),
                NoteRequest::Alert,
            ),
            _ => return,
        };
        self.sheet = Sheet::Confirm(question, None, Gesture::Note(call, request));
    }

    pub(super) fn handle_note_key(&mut self, key: KeyCode) {
        let Some(BoardScene { call, name, .. }) = self.board().cloned() else { return };
        let note = |request| Gesture::Note(Some(call.clone()), request);
        match key {
            KeyCode::Char('e' | 'w') => self.handle_alert_key(key),
            KeyCode::Char('t') => self.sheet = Sheet::Text(call, name, String::new()),
            KeyCode::Char('v') => self.act(note(NoteRequest::Replay(None))),
            _ => {}
        }
    }

    /// The board stays open for its own keys. `picked` is a transmission's number.
    pub(super) fn handle_board_key(&mut self, mut picked: Option<u32>, key: KeyCode) {
        if matches!(key, KeyCode::PageUp | KeyCode::PageDown) {
            let TextPage { top, drawn, .. } = self.page.get_mut();
            let earlier = drawn.start.saturating_sub(drawn.len());
            *top = Some(if key == KeyCode::PageUp { earlier } else { drawn.end });
            return self.sheet = Sheet::Board(picked);
        }
        let Some(BoardScene { call, talks, texts, .. }) = self.board().cloned() else { return };
        let is_sharing = self.scene.as_ref().is_some_and(|scene| scene.notes.sharing);
        let request = match key {
            KeyCode::Up | KeyCode::Down => {
                let at = talks.iter().position(|talk| Some(talk.number) == picked);
                let step = if key == KeyCode::Up { talks.len().saturating_sub(1) } else { 1 };
                picked =
                    talks.get(at.map_or(0, |at| (at + step) % talks.len())).map(|it| it.number);
                None
            }
            KeyCode::Enter | KeyCode::Char('v') => Some(NoteRequest::Replay(picked)),
            KeyCode::Char('s') => Some(NoteRequest::SayAgain(picked)),
            KeyCode::Char('g') => Some(NoteRequest::TextAgain(
                texts.iter().rfind(|it| it.again).map(|it| it.row.id.clone()),
            )),
            KeyCode::Char('l') => Some(NoteRequest::RollCall),
            KeyCode::Char('q') => Some(NoteRequest::EndRollCall),
            KeyCode::Char('f') => {
                Some(NoteRequest::Share(Sharing { on: Some(!is_sharing), ..Sharing::default() }))
            }
            KeyCode::Char('k' | 'j' | 'e' | 'w' | 't') => return self.handle_desk_key(key),
            _ => return,
        };
        self.sheet = Sheet::Board(picked);
        request.into_iter().for_each(|it| self.act(Gesture::Note(Some(call.clone()), it)));
    }

    /// A text that is refused stays, to be mended or sent again.
    pub(super) fn type_text(&mut self, key: KeyCode) {
        let Sheet::Text(call, _, text) = &mut self.sheet else { return };
        match key {
            KeyCode::Char(_) if text.chars().count() >= MAX_TEXT => {
                self.message =
                    format!("A text has at most {MAX_TEXT} characters, and the rest is left out.");
            }
            KeyCode::Char(letter) => text.push(letter),
            KeyCode::Backspace => _ = text.pop(),
            KeyCode::Esc => self.sheet = Sheet::None,
            KeyCode::Enter => {
                let act = Gesture::Note(Some(call.clone()), NoteRequest::Text(text.clone()));
                self.message.clear();
                self.act(act);
                if self.message.is_empty() {
                    self.sheet = Sheet::None;
                }
            }
            _ => {}
        }
    }
}
