//! The live screen in a terminal.

mod layout;
mod view;

use std::io::{self, IsTerminal, Write};
use std::sync::{Arc, Mutex};
use std::time::Instant;
use std::{env, panic, thread};

use crossterm::event::{
    self, DisableFocusChange, EnableFocusChange, Event, KeyCode, KeyEvent, KeyModifiers,
};
use crossterm::terminal::{self, EnterAlternateScreen, LeaveAlternateScreen};
use crossterm::{SynchronizedUpdate, cursor, execute};
use rustix::process::getpgrp;
use rustix::termios::tcgetpgrp;
use signal_hook::consts::SIGINT;

use self::view::TerminalView;
use super::{REFRESH, Screens};
use crate::sound::lock;

/// In raw mode it is only a key.
const CTRL_C: KeyEvent = KeyEvent::new(KeyCode::Char('c'), KeyModifiers::CONTROL);

/// Whether the screen has the terminal. Held while drawing, so nothing is drawn after [`close`].
static SHOWN: Mutex<bool> = Mutex::new(false);

/// Whether a person is at this terminal. A background job that took it over would be stopped.
pub fn is_attended() -> bool {
    io::stdout().is_terminal()
        && env::var_os("TERM").is_some_and(|term| term != "dumb")
        && tcgetpgrp(io::stdin()).is_ok_and(|group| group == getpgrp())
}

/// Takes over the terminal until [`close`]. If that fails, plain lines go on.
pub fn show(screens: Arc<Screens>) {
    if terminal::enable_raw_mode().is_err() {
        return;
    }
    *lock(&SHOWN) = true;
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        restore();
        report(panic);
    }));
    let _ = execute!(io::stdout(), EnterAlternateScreen, cursor::Hide, EnableFocusChange);
    thread::spawn(move || {
        let mut view = TerminalView::new(screens);
        let _ = run(&mut view);
        view.let_go();
        close();
    });
}

pub fn is_shown() -> bool {
    *lock(&SHOWN)
}

/// Leaves the terminal as it was found.
pub fn close() {
    let mut shown = lock(&SHOWN);
    if std::mem::take(&mut *shown) {
        restore();
    }
}

fn restore() {
    let _ = execute!(io::stdout(), DisableFocusChange, cursor::Show, LeaveAlternateScreen);
    let _ = terminal::disable_raw_mode();
}

fn run(view: &mut TerminalView) -> io::Result<()> {
    let mut drawn = String::new();
    loop {
        view.refresh(Instant::now());
        let frame = layout::frame(view, terminal::size()?);
        let shown = lock(&SHOWN);
        if !*shown {
            return Ok(());
        }
        if frame != drawn {
            io::stdout().sync_update(|out| out.write_all(frame.as_bytes()))??;
            drawn = frame;
        }
        drop(shown);
        if !event::poll(REFRESH)? {
            continue;
        }
        match event::read()? {
            Event::Key(key) if key == CTRL_C => signal_hook::low_level::raise(SIGINT)?,
            Event::Key(key) if key.modifiers.contains(KeyModifiers::CONTROL) => {}
            Event::Key(key) => view.handle_key(Instant::now(), key.code),
            Event::FocusLost => view.let_go(),
            Event::Resize(..) => drawn.clear(),
            _ => {}
        }
    }
}
