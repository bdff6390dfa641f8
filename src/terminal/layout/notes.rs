//! The rows of alerts, texts, transmissions and the roll call.

use crossterm::style::ContentStyle;
use muster_screen::notes::{BoardScene, Card, Row, TextRow};
use muster_screen::scene::{Banner, Scene};
use muster_session::session::NoteRequest;
use muster_session::wording::notes::printable;

use super::{Rows, bold};
use crate::terminal::view::{Sheet, TerminalView, TextPage};

pub const KEYS: &str = "e: alert   t: text   v: replay   b: texts, talk, roll call";
pub const BOARD_KEYS: &str = "\u{2191}\u{2193} then Enter: play   s: say yours again   t: text   g: send it to the away\n\
     l: call the roll   q: end it   f: position on or off   Esc: back";
/// More cards, or more of one card, would leave no room for the call.
const MAX_CARDS: usize = 3;
const MAX_DETAIL: usize = 240;

impl Rows {
    pub(super) fn cards(&mut self, view: &TerminalView, scene: &Scene) {
        let cards = &scene.notes.cards;
        let is_shown =
            |(at, card): &(usize, &Card)| *at < MAX_CARDS || view.number_of(card).is_some();
        let shown = Vec::from_iter(cards.iter().enumerate().filter(is_shown).map(|(_, card)| card));
        for card in &shown {
            let mut detail = printable(&card.detail);
            if let Some((end, _)) = detail.char_indices().nth(MAX_DETAIL) {
                match view.sheet {
                    Sheet::Board(_) => detail = "Its words are below.".into(),
                    _ => detail.replace_range(end.., "\u{2026} (b shows all)"),
                }
            }
            self.banner(&Banner::new(card.mood, &card.headline, detail));
            let keys = card.choices.iter().zip(['k', 'j']).filter_map(|(choice, letter)| {
                let key = match choice.request {
                    NoteRequest::CancelAlert => "w".into(),
                    _ => format!("{letter}{}", view.number_of(card)?),
                };
                Some(format!("{key}: {}", choice.verb.to_lowercase()))
            });
            match (Vec::from_iter(keys).join("   "), &view.sheet) {
                (keys, _) if keys.is_empty() => {}
                (keys, Sheet::None | Sheet::Answer(_) | Sheet::Board(_)) => {
                    self.text(&keys, bold())
                }
                _ => self.text("First press Esc", bold()),
            }
        }
        if cards.len() > shown.len() {
            self.text(&format!("And {} more.", cards.len() - shown.len()), bold());
        }
    }

    /// The count of the last text, if that is this device's.
    pub(super) fn receipts(&mut self, board: &BoardScene) {
        if let Some(TextRow { row, .. }) = board.texts.last().filter(|text| text.mine) {
            self.clipped(&format!("Your text, {}", row.detail));
        }
    }

    /// The roll call and the talk get a third of the room each, and the latest texts the rest.
    pub(super) fn board(
        &mut self,
        scene: &Scene,
        board: &BoardScene,
        (picked, page): (Option<u32>, &mut TextPage),
        height: usize,
    ) {
        let third = (height.saturating_sub(self.rows.len()) / 3).max(2);
        let line = |row: &Row| format!("{}: {}", row.who, row.detail);
        if let Some(roll) = &board.roll {
            self.text(&format!("Roll call. {roll}"), bold());
            let room = if board.missing.len() > third { third - 1 } else { third };
            board
                .missing
                .iter()
                .take(room)
                .for_each(|row| self.clipped(&format!("  {}", line(row))));
            if board.missing.len() > room {
                self.clipped(&format!(
                    "  and {} more, whom `muster status` lists",
                    board.missing.len() - room
                ));
            }
        }
        self.text(&format!("Said on {}", board.name), bold());
        let at = board.talks.iter().position(|talk| Some(talk.number) == picked).unwrap_or(0);
        for talk in board.talks.iter().skip(at / (third - 1) * (third - 1)).take(third - 1) {
            let pointer = if Some(talk.number) == picked { '>' } else { ' ' };
            self.clipped(&format!(
                "{pointer} {}{}",
                line(&talk.row),
                if talk.playing { ", playing" } else { "" }
            ));
        }
        self.text(&scene.notes.position, ContentStyle::new());
        self.texts(scene, &board.texts, page, height);
    }

    /// The newest that fit, unless that would pass over one that is unread. The cards that are cut short follow, whole.
    pub(super) fn texts(
        &mut self,
        scene: &Scene,
        all: &[TextRow],
        page: &mut TextPage,
        height: usize,
    ) {
        let mut spans = Vec::new();
        let mut texts = Rows { width: self.width, rows: Vec::new() };
        for TextRow { row, text, read, .. } in all {
            let start = texts.rows.len();
            texts.text(&format!("{}, {}", row.who, row.detail), bold());
            let indented =
                textwrap::Options::new(self.width).initial_indent("  ").subsequent_indent("  ");
            texts
                .rows
                .extend(textwrap::wrap(&printable(text), indented).into_iter().map(String::from));
            spans.push((start..texts.rows.len(), &row.id, *read));
        }
        let cards_at = texts.rows.len();
        let cards = scene.notes.cards.iter().enumerate();
        for (_, card) in cards.filter(|(at, it)| *at >= MAX_CARDS || is_long(it)) {
            texts.banner(&Banner::new(card.mood, &card.headline, printable(&card.detail)));
        }
        let room = height.saturating_sub(self.rows.len() + 1);
        let tail = texts.rows.len().saturating_sub(room);
        let unread = spans.iter().find(|(.., read)| !read).map(|(rows, ..)| rows.start);
        let top = page.top.or(unread).unwrap_or(cards_at).min(tail);
        let drawn = top..texts.rows.len().min(top + room);
        let seen = spans.iter().filter(|(rows, _, read)| !read && drawn.contains(&(rows.end - 1)));
        let seen = seen.map(|it| it.1.clone()).collect();
        let up = if top > 0 { "   PageUp: earlier" } else { "" };
        let down = if top < tail { "   PageDown: later" } else { "" };
        self.text(&format!("Texts{up}{down}"), bold());
        self.rows.extend(texts.rows.drain(drawn.clone()));
        let stays = top < tail || cards_at < tail;
        *page = TextPage { top: stays.then_some(top), drawn, seen };
    }
}

fn is_long(card: &Card) -> bool {
    printable(&card.detail).chars().count() > MAX_DETAIL
}
