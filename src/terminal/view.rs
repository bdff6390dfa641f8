//! What the terminal is showing, and what its keys do.

mod notes;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossterm::event::KeyCode;
use muster_node::RingId;
use muster_screen::button::Switch;
use muster_screen::call_scene::{Ask, CallScene, MemberRow};
use muster_screen::desk::RingScene;
use muster_screen::scene::Scene;
use muster_screen::{Backlog, Gesture, Invitation, Screens};
use muster_session::report::ChannelPlace;
use muster_session::session::{CallRequest, Dial, NoteRequest};
use muster_session::wording::sentence;

pub use self::notes::TextPage;
use super::answer::{Answer, Offer};
use super::guard::Guard;

/// A terminal does not say when a key comes up, but a held key repeats. These are how long the
/// first repeat, and each later one, may take before the key counts as let go.
const FIRST_REPEAT: Duration = Duration::from_millis(750);
const NEXT_REPEAT: Duration = Duration::from_millis(250);
/// Somebody in a panic types `u` and `y` on and on. They mean nothing until a rest this long.
const PANIC: Duration = Duration::from_secs(1);
/// More than any name, and less than a screen.
const MAX_TYPED: usize = 200;

pub struct TerminalView {
    screens: Arc<Screens>,
    pub scene: Option<Scene>,
    pub sheet: Sheet,
    /// The id of the person whom the arrow keys have picked.
    picked: Option<String>,
    /// What became of the last key, until the next.
    pub message: String,
    /// The invitation to a call that has nobody else in it yet.
    pub first_invitation: Option<(String, Invitation)>,
    held_until: Option<Instant>,
    /// When an urgent press was made, or its keys last typed in a run since.
    panicked_at: Option<Instant>,
    /// The call that the keys last acted on, and how many calls have had that place.
    turn: (String, u32),
    /// The last ring that was placed here. Its cancel may have been typed before its answer was shown.
    placed: Option<RingId>,
    card: notes::CardOnOffer,
    pub page: RefCell<TextPage>,
    pub backlog: Backlog,
    guard: Guard,
    /// Whether the next scene shows what a key has done.
    has_acted: bool,
}

/// What covers the calls.
pub enum Sheet {
    None,
    Invitation(Invitation),
    SafetyCodes(CallScene),
    /// A question, the number that must follow its `y`, and what that does.
    Confirm(String, Option<u32>, Gesture),
    Answer(Answer),
    /// A channel that has no call: its name, and the id of the search for one.
    Channel(String, String),
    /// The name that is being typed, to ring.
    Dial(String),
    /// The id and the name of a call, and the text that is being typed for it.
    Text(String, String, String),
    /// The texts, the talk and the roll call, and the transmission that the arrow keys have picked.
    Board(Option<u32>),
}

impl TerminalView {
    pub fn new(screens: Arc<Screens>) -> Self {
        Self {
            screens,
            scene: None,
            sheet: Sheet::None,
            picked: None,
            message: String::new(),
            first_invitation: None,
            held_until: None,
            panicked_at: None,
            turn: Default::default(),
            placed: None,
            card: Default::default(),
            page: Default::default(),
            backlog: Backlog::new(muster_node::now()),
            guard: Guard::default(),
            has_acted: false,
        }
    }

    pub fn refresh(&mut self, now: Instant) {
        if self.held_until.is_some_and(|until| until <= now) {
            self.let_go();
        }
        self.follow_board();
        let before = self.ticket_rounds();
        let aim = (self.is_open(), self.buttons_call());
        self.scene = self.screens.scene().or(self.scene.take());
        let has_changed = aim.1.is_some() && aim != (self.is_open(), self.buttons_call());
        if !std::mem::take(&mut self.has_acted) && has_changed {
            self.guard.note_change(Instant::now());
        }
        self.placed = self.ring().filter(|it| !it.answerable).map(|it| it.id).or(self.placed);
        self.follow_cards();
        let rounds = self.ticket_rounds();
        let is_cancelled = |it: &Invitation| before.get(&it.call) != rounds.get(&it.call);
        self.first_invitation.take_if(|(_, it)| is_cancelled(it));
        if matches!(&self.sheet, Sheet::Invitation(it) if is_cancelled(it)) {
            self.sheet = Sheet::None;
        }
        let mut tiles = self.scene.iter().flat_map(|it| &it.desk).flat_map(|it| &it.channels);
        if let Sheet::Channel(name, _) = &self.sheet
            && tiles.any(|tile| tile.name == *name && tile.place == ChannelPlace::In)
        {
            self.sheet = Sheet::None;
        }
        if let Some(call) = self.call().filter(|call| call.id != self.turn.0) {
            self.turn = (call.id.clone(), self.turn.1 + 1);
        }
        let lonely = self.call().filter(|call| call.wants_company).map(|call| call.id.clone());
        self.first_invitation.take_if(|(call, _)| Some(&*call) != lonely.as_ref());
        if let Some(call) = lonely.filter(|_| self.first_invitation.is_none()) {
            let invitation = self.screens.act(Gesture::Order(call.clone(), CallRequest::Invite));
            self.first_invitation = invitation.ok().flatten().map(|invitation| (call, invitation));
        }
    }

    pub fn handle_key(&mut self, now: Instant, key: KeyCode) {
        if self.guard.is_of_sequence(now, key) {
            return;
        }
        if let Sheet::Text(..) = self.sheet {
            return self.type_text(key);
        }
        if let Sheet::Dial(name) = &mut self.sheet {
            match key {
                KeyCode::Char(letter) if name.len() < MAX_TYPED => name.push(letter),
                KeyCode::Backspace => _ = name.pop(),
                KeyCode::Esc => self.sheet = Sheet::None,
                KeyCode::Enter => {
                    let name = std::mem::take(name);
                    self.sheet = Sheet::None;
                    self.act(Gesture::Ring(name));
                }
                _ => {}
            }
            return;
        }
        // Caps Lock must not keep anybody from answering.
        let key = key.as_char().map_or(key, |letter| KeyCode::Char(letter.to_ascii_lowercase()));
        let mutes = key == KeyCode::Char('o') && self.is_open();
        if self.guard.is_stray(now, key) && !mutes {
            self.sheet = Sheet::None;
            return;
        }
        if key == KeyCode::Char(' ') {
            let wait = if self.held_until.is_some() { NEXT_REPEAT } else { FIRST_REPEAT };
            self.held_until = Some(now + wait);
            return self.go_live(Gesture::Press);
        }
        if matches!(key, KeyCode::Char('u' | 'y'))
            && self.panicked_at.is_some_and(|at| now < at + PANIC)
        {
            self.panicked_at = Some(now);
            return;
        }
        self.message.clear();
        match std::mem::replace(&mut self.sheet, Sheet::None) {
            // Words follow these keys, whatever covers the screen, and must not be taken for commands.
            _ if matches!(key, KeyCode::Char('t' | 'c')) => {
                self.handle_desk_key(key);
                if !self.takes_text() {
                    self.guard.note_stray(now);
                }
            }
            Sheet::None => self.handle_desk_key(key),
            Sheet::Answer(mut answer) => match key.as_char().filter(char::is_ascii_digit) {
                Some(digit) => match answer.push(digit) {
                    Some(act) => self.act(act),
                    None => self.sheet = Sheet::Answer(answer),
                },
                None => self.handle_desk_key(key),
            },
            // Somebody in danger does not look at the screen first.
            _ if key == KeyCode::Char('u') => self.handle_command(key),
            _ if key == KeyCode::Char('e') => self.handle_desk_key(key),
            Sheet::Board(picked) => self.handle_board_key(picked, key),
            Sheet::Channel(name, call) => match key {
                KeyCode::Char('y') => self.act(Gesture::OpenChannel(name)),
                KeyCode::Char('h') => self.act(Gesture::Order(call, CallRequest::Leave)),
                _ => {}
            },
            Sheet::Confirm(question, Some(number), act) if key == KeyCode::Char('y') => {
                self.sheet = Sheet::Answer(Answer::new('y', Some(Offer { question, number, act })));
            }
            Sheet::Confirm(_, None, act) if key == KeyCode::Char('y') => {
                let is_urgent = matches!(act, Gesture::Order(_, CallRequest::Urgent));
                self.panicked_at = is_urgent.then_some(now);
                if is_urgent && self.is_off_air() {
                    self.act(Gesture::Note(None, NoteRequest::Alert));
                }
                self.act(act)
            }
            _ => {}
        }
    }

    /// Whether a name or a text is being typed.
    pub fn takes_text(&self) -> bool {
        matches!(self.sheet, Sheet::Dial(_) | Sheet::Text(..))
    }

    /// Pasted text is never keys.
    pub fn paste(&mut self, text: &str) {
        if !self.takes_text() {
            self.message = "Pasted text is ignored here.".into();
            return;
        }
        let letters = text.chars().map(|letter| if letter.is_control() { ' ' } else { letter });
        letters.for_each(|letter| self.handle_key(Instant::now(), KeyCode::Char(letter)));
    }

    /// Takes a key of a paste that is not marked, or of words that a slow link has bunched. If the first
    /// opens the box for a text, the rest go into it, and wait for an Enter of their own.
    pub fn take_bunched(&mut self, key: KeyCode, is_first: bool) {
        match key.as_char().map(|letter| letter.to_ascii_lowercase()) {
            _ if self.takes_text() => {}
            Some('t') if is_first => return self.handle_key(Instant::now(), key),
            Some('t' | 'c') => self.guard.note_stray(Instant::now()),
            _ => {}
        }
        self.paste(&String::from_iter(key.as_char()));
    }

    /// Takes keys that follow the Enter of bunched words, which still wait for an Enter of their own.
    pub fn set_words_aside<T>(&mut self, take_keys: impl FnOnce(&mut Self) -> T) -> T {
        let words = self.takes_text().then(|| std::mem::replace(&mut self.sheet, Sheet::None));
        self.guard.end_words();
        let result = take_keys(self);
        words.into_iter().for_each(|words| self.sheet = words);
        result
    }

    /// The screen is gone, and can no longer show that the microphone is live.
    pub fn walk_away(&mut self) {
        self.let_go();
        self.act(Gesture::Mute);
    }

    pub fn let_go(&mut self) {
        if self.held_until.take().is_some() {
            self.act(Gesture::Release);
        }
    }

    /// The call that the keys act on.
    pub fn call(&self) -> Option<&CallScene> {
        let calls = &self.scene.as_ref()?.calls;
        calls.iter().find(|call| call.chosen).or(calls.first())
    }

    /// The oldest question that waits for an answer, in whichever call it is.
    pub fn question(&self) -> Option<&Ask> {
        let asks = self.scene.as_ref()?.calls.iter().flat_map(|call| &call.questions);
        asks.filter(|ask| ask.answerable).min_by_key(|ask| ask.number)
    }

    pub fn picked(&self) -> Option<&MemberRow> {
        self.call()?.people.iter().find(|person| Some(&person.id) == self.picked.as_ref())
    }

    pub fn ring(&self) -> Option<&RingScene> {
        self.scene.as_ref()?.ring.as_ref()
    }

    /// What an answer that begins with `letter` can do now.
    fn offer(&self, letter: char) -> Option<Offer> {
        if let 'k' | 'j' = letter {
            return self.offer_card(letter);
        }
        if let 'y' | 'n' = letter {
            let Ask { number, question, .. } = self.question()?.clone();
            let act = Gesture::Vote { number, yes: letter == 'y' };
            return Some(Offer { question, number, act });
        }
        if let Some(id) = self.placed
            && letter == 'd'
            && self.ring().is_none()
        {
            let (question, act) = (
                "That ring is over. If it was answered, this mutes its call.".into(),
                Dial::Decline(Some(id)),
            );
            return Some(Offer { question, number: id.0, act: Gesture::Dial(act) });
        }
        let ring = self.ring().filter(|ring| ring.answerable || letter == 'd')?;
        let dial = if letter == 'a' { Dial::Answer } else { Dial::Decline };
        let question = format!("{}.", ring.banner.headline);
        Some(Offer { question, number: ring.id.0, act: Gesture::Dial(dial(Some(ring.id))) })
    }

    /// The keys that need no call.
    fn handle_desk_key(&mut self, key: KeyCode) {
        let desk = self.scene.as_ref().and_then(|scene| scene.desk.as_ref());
        match (key, desk) {
            (KeyCode::Char(letter @ ('y' | 'n' | 'a' | 'd' | 'k' | 'j')), _) => {
                self.sheet = Sheet::Answer(Answer::new(letter, self.offer(letter)))
            }
            // An order needs no call.
            (KeyCode::Char('b'), _) => {
                self.page.take();
                self.sheet = Sheet::Board(None);
            }
            (KeyCode::Char('m'), Some(_)) => self.act(Gesture::Dial(Dial::ClearMissed)),
            (KeyCode::Char('c'), Some(_)) => self.sheet = Sheet::Dial(String::new()),
            (KeyCode::Char(digit @ '1'..='9'), Some(desk)) => {
                let Some(tile) = desk.channels.get(digit as usize - '1' as usize) else { return };
                match (tile.place, tile.call.clone()) {
                    (ChannelPlace::In, Some(call)) => self.act(Gesture::Choose(call)),
                    (_, Some(call)) => self.sheet = Sheet::Channel(tile.name.clone(), call),
                    (_, None) => self.act(Gesture::Join(tile.name.clone())),
                }
            }
            (KeyCode::Char('p'), _) => {
                let opened = self.screens.open_page().map(|()| "Opening the page.".into());
                self.message = opened.unwrap_or_else(|failure| sentence(&failure.message));
            }
            _ => self.handle_command(key),
        }
    }

    fn handle_command(&mut self, key: KeyCode) {
        let Some(call) = self.call().cloned() else { return self.handle_alert_key(key) };
        let order = |order| Gesture::Order(call.id.clone(), order);
        // Until there has been a second call, no key can have been meant for another.
        let number = Some(self.turn.1).filter(|turn| *turn > 1);
        match key {
            KeyCode::Char('o') if self.is_open() => self.act(Gesture::Mute),
            KeyCode::Char('o') if self.guard.has_seen_button(Instant::now()) => {
                self.go_live(Gesture::Open)
            }
            KeyCode::Char('o') => {
                self.message = "The button changed as you typed. It is muted.".into()
            }
            KeyCode::Char('u') if self.scene.as_ref().is_some_and(|it| it.button.urgent) => {
                self.act(Gesture::Mute)
            }
            KeyCode::Char('u') => {
                let question = format!("Make an urgent press on {}?", call.name);
                self.sheet = Sheet::Confirm(question, None, order(CallRequest::Urgent));
            }
            KeyCode::Tab => {
                let calls = self.scene.iter().flat_map(|scene| &scene.calls);
                let next = calls.cycle().skip_while(|other| other.id != call.id).nth(1);
                next.map(|next| Gesture::Choose(next.id.clone()))
                    .into_iter()
                    .for_each(|a| self.act(a));
            }
            KeyCode::Up | KeyCode::Down => {
                let count = call.people.len().max(1);
                let at = call.people.iter().position(|one| Some(&one.id) == self.picked.as_ref());
                let step = if key == KeyCode::Up { count - 1 } else { 1 };
                let next = at.map_or(0, |at| (at + step) % count);
                self.picked = call.people.get(next).map(|person| person.id.clone());
            }
            KeyCode::Char('x') => match self.picked() {
                Some(person) => {
                    let question = format!("Ask the members to expel {} for good?", person.cited);
                    self.sheet = Sheet::Confirm(
                        question,
                        number,
                        order(CallRequest::Expel(person.id.clone())),
                    );
                }
                None => self.message = "First pick somebody with the arrow keys.".into(),
            },
            KeyCode::Char('r') => {
                let question = format!("Regroup {} in a new call?", call.name);
                self.sheet = Sheet::Confirm(question, number, order(CallRequest::Regroup));
            }
            KeyCode::Char('h') => {
                let question = format!("{} {}?", call.leaving.verb, call.name);
                self.sheet = Sheet::Confirm(question, number, order(CallRequest::Leave));
            }
            KeyCode::Char('i') => self.act(order(CallRequest::Invite)),
            KeyCode::Char('s') => self.sheet = Sheet::SafetyCodes(call),
            _ => self.handle_note_key(key),
        }
    }

    fn ticket_rounds(&self) -> BTreeMap<String, u32> {
        let calls = self.scene.iter().flat_map(|scene| &scene.calls);
        calls.map(|call| (call.id.clone(), call.ticket_round)).collect()
    }

    fn is_open(&self) -> bool {
        self.scene.as_ref().is_some_and(|scene| scene.button.state == Switch::Open)
    }

    fn buttons_call(&self) -> Option<String> {
        self.scene.as_ref()?.button.call.clone()
    }

    fn go_live(&mut self, how: Gesture) {
        if let Some(call) = self.buttons_call() {
            self.act(Gesture::On(call, how.into()));
        }
    }

    fn act(&mut self, act: Gesture) {
        self.has_acted |= matches!(act, Gesture::On(..) | Gesture::Mute | Gesture::Choose(_));
        match self.backlog.admit(&act).and_then(|()| self.screens.act(act)) {
            Ok(None) => {}
            Ok(Some(invitation)) => self.sheet = Sheet::Invitation(invitation),
            Err(failure) => self.message = sentence(&failure.message),
        }
    }
}
