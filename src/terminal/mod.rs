//! The live screen in a terminal. Reading, acting on keys and drawing each have a thread, because a
//! terminal can stop for ever in either direction, and the button and the exit must work even then.

mod answer;
mod guard;
mod layout;
#[cfg_attr(unix, path = "unix.rs")]
#[cfg_attr(windows, path = "windows.rs")]
mod system;
mod view;

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Mutex, Once};
use std::time::{Duration, Instant};
use std::{panic, thread};

use crossterm::event::{
    self, DisableBracketedPaste, DisableFocusChange, EnableBracketedPaste, EnableFocusChange,
    Event, KeyCode, KeyEvent, KeyModifiers,
};
use crossterm::terminal::{self, EnterAlternateScreen, LeaveAlternateScreen};
use crossterm::{SynchronizedUpdate, cursor, execute};
use muster_host::lock;
use muster_screen::scene::LastWords;
use muster_screen::{REFRESH, Screens};

use self::system::{give_up_input, is_hung_up};
pub use self::system::{is_attended, watch_size};
use self::view::TerminalView;

/// In raw mode it is only a key.
const CTRL_C: KeyEvent = KeyEvent::new(KeyCode::Char('c'), KeyModifiers::CONTROL);
/// How long [`close`] waits for the terminal to take output.
const PATIENCE: Duration = Duration::from_millis(500);
/// Keys that are closer together than this came in one go.
const BURST: Duration = Duration::from_millis(5);
const MAX_BURST: usize = 1 << 16;

/// Whether the screen has the terminal.
static SHOWN: AtomicBool = AtomicBool::new(false);
/// Whether the window has changed its size since it was last drawn whole.
static RESIZED: AtomicBool = AtomicBool::new(false);
/// Held while writing, so that nothing is drawn after [`close`].
static PEN: Mutex<()> = Mutex::new(());

/// Takes over the terminal until [`close`]. If that fails, plain lines go on.
pub fn show(screens: Arc<Screens>) {
    if terminal::enable_raw_mode().is_err() {
        return;
    }
    SHOWN.store(true, Ordering::SeqCst);
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        close();
        report(panic);
    }));
    let (frames, undrawn) = mpsc::sync_channel(1);
    thread::spawn(move || draw(&undrawn).inspect_err(|_| close()));
    let keys = thread::Builder::new().name("muster-keys".into()).spawn(move || {
        let mut view = TerminalView::new(screens);
        let _ = run(&mut view, &frames);
        view.walk_away();
        close();
        let _ = give_up_input();
    });
    if keys.is_err() {
        close();
    }
}

pub fn is_shown() -> bool {
    SHOWN.load(Ordering::SeqCst)
}

/// Leaves the terminal as it was found, as far as it will take output.
pub fn close() {
    static CLOSED: Once = Once::new();
    CLOSED.call_once(|| {
        if !is_shown() {
            return;
        }
        let (done, restored) = mpsc::channel();
        let _ = thread::Builder::new().spawn(move || {
            let _pen = lock(&PEN);
            let _ = execute!(
                io::stdout(),
                DisableBracketedPaste,
                DisableFocusChange,
                cursor::Show,
                LeaveAlternateScreen
            );
            let _ = terminal::disable_raw_mode();
            SHOWN.store(false, Ordering::SeqCst);
            done.send(())
        });
        if restored.recv_timeout(PATIENCE).is_err() {
            let _ = terminal::disable_raw_mode();
        }
    });
}

/// The same at the peer's end, with `words` left where the screen was. `busy` is held until they are written.
pub fn close_saying(words: &LastWords, busy: impl Send + 'static) {
    // Once the screen has gone, as at a Ctrl-C, a hang-up is told in plain lines.
    let unsent = words.unsent.iter().filter(|_| is_shown());
    let text = String::from_iter(words.alerts.iter().chain(unsent).map(|it| format!("{it}\n")));
    close();
    let _ = thread::Builder::new().spawn(move || {
        let _ = io::stdout().write_all(text.as_bytes());
        drop(busy);
    });
}

fn draw(frames: &Receiver<String>) -> io::Result<()> {
    let write = |work: &dyn Fn(&mut io::Stdout) -> io::Result<()>| {
        let _pen = lock(&PEN);
        if is_shown() { work(&mut io::stdout()) } else { Ok(()) }
    };
    write(&|out| {
        execute!(out, EnterAlternateScreen, cursor::Hide, EnableFocusChange, EnableBracketedPaste)
    })?;
    let mut last = String::new();
    for frame in frames {
        if RESIZED.swap(false, Ordering::SeqCst) || frame != last {
            write(&|out| out.sync_update(|out| out.write_all(frame.as_bytes()))?)?;
            last = frame;
        }
    }
    Ok(())
}

fn run(view: &mut TerminalView, frames: &SyncSender<String>) -> io::Result<()> {
    let (bursts, typed) = mpsc::sync_channel(1);
    thread::Builder::new().name("muster-input".into()).spawn(move || read(&bursts))?;
    while is_shown() && !is_hung_up()? {
        view.refresh(Instant::now());
        // A terminal that lags misses frames.
        let _ = frames.try_send(layout::frame(view, terminal::size()?));
        let burst = match typed.recv_timeout(REFRESH) {
            Err(RecvTimeoutError::Disconnected) => break,
            burst => burst.unwrap_or_default(),
        };
        view.backlog.note_look(muster_node::now(), !burst.is_empty());
        // Among a stall's keys, a call for help counts wherever a command can begin.
        let mut rest = &burst[..];
        while let Some(at) = help_among(rest).filter(|_| view.backlog.is_bunched()) {
            take(view, &rest[..at])?;
            match rest[..at].iter().any(is_enter) {
                true => view.set_words_aside(|view| take(view, &rest[at..at + 2]))?,
                false => take(view, &rest[at..at + 2])?,
            }
            rest = &rest[at + 2..];
        }
        take(view, rest)?;
    }
    Ok(())
}

/// Acts on keys that came in one go.
fn take(view: &mut TerminalView, burst: &[Event]) -> io::Result<()> {
    let (is_text, was_typing) = (is_text(burst), view.takes_text());
    // A stall bunches all that was typed in it. A call for help at its end still counts.
    let alert_at = call_for_help(burst).filter(|_| view.backlog.is_bunched());
    for (at, event) in burst.iter().cloned().enumerate() {
        let is_text = is_text && alert_at.is_none_or(|alert_at| at < alert_at);
        match event {
            Event::Key(key) if key == CTRL_C => crate::signals::interrupt()?,
            Event::Key(key) if key.modifiers.contains(KeyModifiers::CONTROL) => {}
            Event::Key(key) if is_text && !(was_typing && view.takes_text()) => {
                view.take_bunched(key.code, at == 0)
            }
            Event::Key(key) => {
                view.handle_key(Instant::now(), key.code);
                // The next key of the burst acts on what this one has done.
                if key.code != KeyCode::Char(' ') && !view.takes_text() {
                    view.refresh(Instant::now());
                }
            }
            Event::Paste(text) => view.paste(&text),
            Event::Resize(..) => RESIZED.store(true, Ordering::SeqCst),
            Event::FocusLost => view.let_go(),
            _ => {}
        }
    }
    Ok(())
}

/// In the middle of an escape sequence, crossterm waits for the rest with no limit.
fn read(bursts: &SyncSender<Vec<Event>>) -> io::Result<()> {
    while is_shown() {
        let mut burst = Vec::new();
        while burst.len() < MAX_BURST
            && event::poll(if burst.is_empty() { REFRESH } else { BURST })?
        {
            // Windows tells of keys that are let go, too.
            burst.extend(Some(event::read()?).filter(|event| !event.is_key_release()));
        }
        if !burst.is_empty() && bursts.send(burst).is_err() {
            break;
        }
    }
    Ok(())
}

/// The letters of some keys, without spaces.
fn letters_of<'a>(events: impl IntoIterator<Item = &'a Event>) -> String {
    let letters = events.into_iter().filter_map(|event| event.as_key_event()?.code.as_char());
    letters.filter(|letter| *letter != ' ').collect()
}

/// Whether the keys are alerts and urgent presses, and nothing else.
fn is_for_help(keys: &[Event]) -> bool {
    let typed = letters_of(keys).to_lowercase();
    !typed.is_empty() && typed.as_bytes().chunks(2).all(|it| matches!(it, b"ey" | b"uy"))
}

fn is_enter(event: &Event) -> bool {
    event.as_key_event().is_some_and(|key| key.code == KeyCode::Enter)
}

/// Where the first alert or urgent press is that follows no letter of its line.
fn help_among(keys: &[Event]) -> Option<usize> {
    let mut begins_line = true;
    keys.windows(2).position(|pair| {
        let is_first = begins_line;
        begins_line = is_enter(&pair[0]) || begins_line && letters_of(&pair[..1]).is_empty();
        is_first && is_for_help(pair)
    })
}

/// Where the alert or the urgent press begins, if the keys end with one.
fn call_for_help(burst: &[Event]) -> Option<usize> {
    let typed = letters_of(burst).to_lowercase();
    let key = ["e", "u"].into_iter().find(|key| typed.ends_with(&format!("{key}y")))?;
    burst.iter().rposition(|it| letters_of([it]).eq_ignore_ascii_case(key))
}

/// Some terminals do not mark a paste. But no command is more than a letter and its `y`, and an
/// urgent press may follow its channel's number. The number that ends an answer does not count.
fn is_text(burst: &[Event]) -> bool {
    let typed = letters_of(burst);
    let command = typed.trim_end_matches(|letter: char| letter.is_ascii_digit());
    let is_answer = command.to_lowercase().ends_with(['y', 'n', 'a', 'd', 'k', 'j']);
    let letters = BTreeSet::from_iter(if is_answer { command } else { &typed }.chars());
    !matches!(Vec::from_iter(letters)[..], [] | [_] | [_, _] | ['1'..='9', 'u', 'y'])
        && !is_for_help(burst)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_paste_that_is_not_marked_is_told_from_keys_that_a_slow_link_has_bunched() {
        let key = |letter| Event::Key(KeyCode::Char(letter).into());
        let is_text = |typed: &str| is_text(&Vec::from_iter(typed.chars().map(key)));
        assert!(["hello", "why", "muster1qo", "any12", "112358"].into_iter().all(is_text));
        assert!(!["o", "hy", "      ", "   uy", "2uy", "y127", "hy12"].into_iter().any(is_text));
    }
}
