//! A view as rows of text that fit the terminal.

mod notes;

use crossterm::style::{Color, ContentStyle, Stylize};
use crossterm::terminal::{Clear, ClearType};
use crossterm::{cursor::MoveTo, style::StyledContent};
use muster_screen::Invitation;
use muster_screen::call_scene::{Ask, CallScene, MemberRow};
use muster_screen::desk::{Desk, Tile};
use muster_screen::scene::{Banner, Mood, Scene};
use textwrap::core::display_width;

use super::view::{Sheet, TerminalView};

/// `muster status` has the rest of the missed rings.
const MISSED_SHOWN: usize = 8;

const KEYS: [&str; 2] = [
    "Hold Space: talk   o: open microphone, or mute   u: urgent   h: hang up",
    "i: invite   s: safety code   ↑↓ then x: expel   p: open the page",
];
const DESK_KEYS: &str = "1 to 9: a channel   c: ring somebody";
const IDLE_KEYS: &str = "e: alert   p: open the page   Ctrl-C: stop";
/// The columns that one person takes, if the terminal has them.
const CELL: usize = 38;

/// Styled rows, each of which fits the width.
struct Rows {
    width: usize,
    rows: Vec<String>,
}

/// What to write to redraw the whole terminal.
pub fn frame(view: &TerminalView, (width, height): (u16, u16)) -> String {
    // A serial line may not know its size.
    let (width, height) = if width == 0 { (80, 24) } else { (width.into(), usize::from(height)) };
    let [mut body, mut foot] = [(); 2].map(|()| Rows { width, rows: Vec::new() });
    if let Some(scene) = &view.scene {
        foot.foot(view, scene);
        body.body(view, scene, height.saturating_sub(foot.rows.len()));
    }
    body.rows.resize(height.saturating_sub(foot.rows.len()), String::new());
    let rows = body.rows.iter().chain(&foot.rows).take(height).zip(0..);
    let mut frame = String::new();
    let is_plain = |row: &str| row.bytes().all(|b| b == b' ' || b.is_ascii_alphanumeric());
    let mut runs_on = false;
    for (row, y) in rows {
        runs_on &= !row.is_empty() && is_plain(row);
        if !runs_on {
            frame += &format!("{}{}", MoveTo(0, y), Clear(ClearType::CurrentLine));
        }
        frame += row;
        if runs_on && row.len() < width {
            frame += &Clear(ClearType::UntilNewLine).to_string();
        }
        // A full row of a ticket is left to wrap, so that the ticket is copied as one line.
        runs_on = row.len() == width && is_plain(row);
    }
    frame
}

impl Rows {
    fn body(&mut self, view: &TerminalView, scene: &Scene, height: usize) {
        if let Some(alarm) = &scene.alarm {
            for line in textwrap::wrap(alarm, self.width) {
                self.rows.push(fit(&line, self.width).bold().white().on_dark_red().to_string());
            }
        }
        self.cards(view, scene);
        if let Some(ring) = &scene.ring {
            self.banner(&ring.banner);
            let (number, refusal) = (ring.id.0, ring.refusal.to_lowercase());
            let keys = match view.sheet {
                Sheet::None | Sheet::Answer(_) if ring.answerable => {
                    format!("a{number}: answer   d{number}: {refusal}")
                }
                Sheet::None | Sheet::Answer(_) => format!("d{number}: {refusal}"),
                _ => "First press Esc".into(),
            };
            self.text(&keys, bold());
            self.gap();
        }
        match &view.sheet {
            Sheet::Invitation(invitation) => self.invitation(invitation, height),
            Sheet::Board(picked) => match view.board() {
                Some(it) => self.board(scene, it, (*picked, &mut view.page.borrow_mut()), height),
                None => self.texts(scene, &[], &mut view.page.borrow_mut(), height),
            },
            Sheet::SafetyCodes(call) => self.safety_codes(call),
            _ => {
                scene.notices.iter().for_each(|notice| self.text(&format!("! {notice}"), bold()));
                scene.desk.iter().for_each(|desk| self.desk(desk));
                scene.standby.iter().for_each(|standby| self.banner(standby));
                // The other calls come first, without their people, so a long list hides none.
                let acted_on = view.call().map(|call| &call.id);
                for call in
                    scene.calls.iter().filter(|call| Some(&call.id) != acted_on && !call.folded)
                {
                    self.call(view, call, " (listening)");
                    self.clipped(&speakers(call));
                    self.gap();
                }
                if let Some(call) = view.call() {
                    self.call(view, call, "");
                    view.board().into_iter().for_each(|board| self.receipts(board));
                    self.people(call, view.picked(), height.saturating_sub(self.rows.len()));
                }
                if let Some((_, invitation)) = &view.first_invitation {
                    self.gap();
                    self.ticket(invitation);
                }
            }
        }
    }

    fn foot(&mut self, view: &TerminalView, scene: &Scene) {
        let several = if scene.calls.len() > 1 { "  Tab: next call" } else { "" };
        // What `y` answers stands here, since the calls may not all fit.
        if let (Some(ask), Sheet::None | Sheet::Answer(_)) = (view.question(), &view.sheet) {
            let Ask { question, tally, number, .. } = ask;
            self.text(&format!("{question} {tally}   y{number}: yes   n{number}: no"), bold());
        }
        if !view.message.is_empty() {
            self.text(&view.message, bold());
        }
        self.banner(&scene.button.banner);
        if scene.button.urgent {
            self.text("u: end the urgent press", bold());
        }
        match &view.sheet {
            Sheet::None => {
                if !scene.calls.is_empty() {
                    let keys = format!("{}\n{}{several}\n{}", KEYS[0], KEYS[1], notes::KEYS);
                    self.text(&keys, ContentStyle::new());
                }
                match (&scene.desk, scene.calls.is_empty()) {
                    (Some(_), false) => self.text(DESK_KEYS, ContentStyle::new()),
                    (Some(_), true) => {
                        self.text(&format!("{DESK_KEYS}   {IDLE_KEYS}"), ContentStyle::new())
                    }
                    (None, true) => self.text(IDLE_KEYS, ContentStyle::new()),
                    (None, false) => {}
                }
            }
            Sheet::Channel(name, _) => {
                let keys = "y: open it   h: stay out   any other key: back";
                self.text(&format!("{name} has no call yet.   {keys}"), bold().reverse());
            }
            Sheet::Dial(name) => {
                self.text(&format!("Callsign or whole name: {name}_"), bold().reverse());
                self.text("Enter: ring   Esc: back", ContentStyle::new());
            }
            Sheet::Text(_, name, text) => {
                // Its end is what is being typed.
                let start = text.char_indices().nth_back(2 * self.width).map_or(0, |(at, _)| at);
                self.text(&format!("Text to {name}: {}_", &text[start..]), bold().reverse());
                self.text("Enter: send   Esc: back", ContentStyle::new());
            }
            Sheet::Board(_) => self.text(notes::BOARD_KEYS, ContentStyle::new()),
            Sheet::Confirm(question, number, _) => {
                let number = number.map(|number| number.to_string()).unwrap_or_default();
                let keys = format!("y{number}: yes   any other key: no");
                self.text(&format!("{question}   {keys}"), bold().reverse());
            }
            Sheet::Answer(answer) => {
                self.text(&format!("{}   Esc: back", answer.words()), bold().reverse());
            }
            _ => self.text("Hold Space: talk   any other key: back", ContentStyle::new()),
        }
    }

    fn desk(&mut self, desk: &Desk) {
        let columns = (self.width / CELL).max(1);
        let cell = self.width / columns;
        let tile = |(at, tile): (usize, &Tile)| {
            let key = if at < 9 { (at + 1).to_string() } else { " ".into() };
            let muted = if tile.level.muted { " (muted)" } else { "" };
            let also = if tile.also { "+" } else { "" };
            let trouble = tile.trouble.as_ref().map(|it| format!(". {it}")).unwrap_or_default();
            let text = fit(
                &format!("{key} {also}{}{muted}: {}{trouble}", tile.name, tile.state),
                cell.saturating_sub(1),
            );
            format!("{} ", if tile.chosen { text.bold().reverse() } else { text.stylize() })
        };
        let tiles: Vec<_> = desk.channels.iter().enumerate().map(tile).collect();
        self.rows.extend(tiles.chunks(columns).map(<[_]>::concat));
        if !desk.missed.is_empty() {
            let more = desk.missed.len().checked_sub(MISSED_SHOWN).filter(|it| *it > 0);
            let missed = desk.missed.iter().take(MISSED_SHOWN).map(|missed| missed.text.clone());
            let missed = Vec::from_iter(missed.chain(more.map(|it| format!("and {it} more"))));
            self.text(&format!("Missed: {}   m: clear", missed.join("; ")), bold());
        }
        self.gap();
    }

    fn call(&mut self, view: &TerminalView, call: &CallScene, part: &str) {
        self.text(&format!("{}{part}", call.name), bold());
        self.banner(&call.banner);
        if let Some(regroup) = call.regroup {
            let key = if part.is_empty() { "r" } else { "Tab, then r" };
            self.text(&format!("{regroup}   {key}: regroup"), bold());
        }
        // More than a few would leave no room for the people.
        let current = view.question();
        let is_current = |ask: &Ask| current.is_some_and(|current| std::ptr::eq(current, ask));
        for ask in call.questions.iter().take(3).filter(|ask| !is_current(ask)) {
            self.text(&format!("{} {}", ask.question, ask.tally), bold());
        }
    }

    /// In columns. Of a list that is too long, it shows the part with the picked person.
    fn people(&mut self, call: &CallScene, picked: Option<&MemberRow>, height: usize) {
        let columns = (self.width / CELL).max(1);
        let cell = self.width / columns;
        let mut people = &call.people[..];
        let room = columns * height.saturating_sub(1).max(1);
        if people.len() > room {
            let at = people.iter().position(|person| Some(person) == picked).unwrap_or(0);
            let first = at / room * room;
            people = &people[first..people.len().min(first + room)];
            let (last, count) = (first + people.len(), call.people.len());
            let part = format!("{} to {last} of {count}", first + 1);
            self.clipped(&format!("{part}. {}", speakers(call)));
        } else {
            self.gap();
        }
        let height = people.len().div_ceil(columns).max(people.len().min(height / 2));
        for row in 0..height {
            let people = people.iter().skip(row).step_by(height);
            let cells = people.map(|one| person(one, Some(one) == picked, cell).to_string());
            self.rows.push(cells.collect());
        }
    }

    fn invitation(&mut self, invitation: &Invitation, height: usize) {
        self.ticket(invitation);
        let side = invitation.modules.len();
        let needed = self.rows.len() + side.div_ceil(2);
        if side > self.width || needed > height {
            let advice = format!("For a QR code, make the window {side} by {}.", needed + 2);
            return self.text(&advice, ContentStyle::new());
        }
        for pair in invitation.modules.chunks(2) {
            let dark = |y: usize, x: usize| usize::from(pair.get(y).is_some_and(|row| row[x]));
            let row: String =
                (0..side).map(|x| [' ', '▄', '▀', '█'][dark(0, x) * 2 + dark(1, x)]).collect();
            self.rows.push(row.with(Color::AnsiValue(16)).on(Color::AnsiValue(231)).to_string());
        }
    }

    fn ticket(&mut self, invitation: &Invitation) {
        self.text("To let somebody in, send them this:", bold());
        let command: Vec<_> = format!("muster join {}", invitation.ticket).chars().collect();
        self.rows.extend(command.chunks(self.width).map(String::from_iter));
    }

    fn safety_codes(&mut self, call: &CallScene) {
        self.text(&format!("Safety code of {}", call.name), bold());
        let how = "Read out a list's number and its code. If somebody has another code for that \
                   list, hang up: you are not in the same call.";
        self.text(how, ContentStyle::new());
        self.gap();
        for code in &call.safety_codes {
            self.text(&format!("List {:<6} {}", code.view, code.code), bold());
        }
    }

    fn banner(&mut self, banner: &Banner) {
        let (sign, ink, ground) = match banner.mood {
            Mood::Calm => ("-", Color::White, Color::DarkBlue),
            Mood::Good => ("+", Color::Black, Color::Green),
            Mood::Doubtful => ("!", Color::Black, Color::Yellow),
            Mood::Bad => ("X", Color::White, Color::DarkRed),
        };
        let text = format!("{sign} {}. {}", banner.headline, banner.detail);
        for line in textwrap::wrap(&text, self.width) {
            self.rows.push(fit(&line, self.width).with(ink).on(ground).to_string());
        }
    }

    fn text(&mut self, text: &str, style: ContentStyle) {
        let lines = textwrap::wrap(text, self.width);
        self.rows.extend(lines.iter().map(|line| style.apply(line).to_string()));
    }

    fn clipped(&mut self, text: &str) {
        self.rows.push(fit(text, self.width));
    }

    fn gap(&mut self) {
        self.rows.push(String::new());
    }
}

fn speakers(call: &CallScene) -> String {
    let speakers = call.people.iter().filter(|person| person.speaking);
    let names: Vec<_> = speakers.map(|person| person.cited.as_str()).collect();
    if names.is_empty() {
        "Nobody is speaking".into()
    } else {
        format!("Speaking: {}", names.join(", "))
    }
}

/// The marks come first and the name gives way, so that no name can hide or imitate a mark.
fn person(person: &MemberRow, picked: bool, width: usize) -> StyledContent<String> {
    let pointer = if picked { '>' } else { ' ' };
    let text = format!("{pointer}{:>13}| {}", person.marks.join(", ") + " ", person.name);
    let holder = person.holder.as_ref().map(|it| format!(", keys with {it}"));
    let text = fit(&(text + &holder.unwrap_or_default()), width);
    if person.speaking { text.bold().reverse() } else { text.stylize() }
}

/// `text`, visibly cut or padded to `width` columns.
fn fit(text: &str, width: usize) -> String {
    let mark = if display_width(text) > width && width > 0 { "…" } else { "" };
    let mut text = text.to_owned();
    while display_width(&text) + display_width(mark) > width {
        text.pop();
    }
    text += mark;
    let padding = " ".repeat(width - display_width(&text));
    text + &padding
}

fn bold() -> ContentStyle {
    ContentStyle::new().bold()
}
