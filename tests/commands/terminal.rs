//! The live screen, in a terminal that pastes, stalls and is closed.

mod orders;
mod stale;

use std::fs::{self, File};
use std::io::{Read, Write};
use std::process::Command;

use nix::sys::signal::Signal;
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::termios::{Action, Winsize, tcflow, tcsetwinsize};

use crate::support::{Device, Process, eventually};

/// Bob's, in a call with Ann.
struct Window {
    keys: File,
    terminal: File,
    shown: Vec<u8>,
    bobs: Process,
    anns: Process,
    devices: [Device; 2],
}

impl Window {
    /// The shell runs `prelude` first.
    fn open(prelude: &str) -> Self {
        let devices = ["Ann", "Bob"].map(Device::new);
        let (anns, ticket) = devices[0].call(&[]);
        let mut window = Self::run(prelude, devices, anns, &["join", &ticket, "--name", "Bob"]);
        window.anns.view_of(&["Ann", "Bob"]);
        window.shows("Hold to talk");
        window
    }

    fn run(prelude: &str, devices: [Device; 2], anns: Process, args: &[&str]) -> Self {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let keys = File::from(openpt(flags).unwrap());
        unlockpt(&keys).unwrap();
        rustix::io::ioctl_fionbio(&keys, true).unwrap();
        let terminal = File::from(ioctl_tiocgptpeer(&keys, flags).unwrap());
        tcsetwinsize(&keys, Winsize { ws_row: 30, ws_col: 100, ws_xpixel: 0, ws_ypixel: 0 })
            .unwrap();
        let muster =
            devices[1].command(&[args, &["--no-page", "--listen", "127.0.0.1:0"]].concat());
        let mut command = Command::new("setsid");
        command.args(["--ctty", "env", "--default-signal=HUP", "sh", "-c"]);
        command.arg(format!("{prelude}\nexec \"$0\" \"$@\""));
        command.arg(muster.get_program()).args(muster.get_args());
        command.env("TERM", "xterm").env("ALSA_CONFIG_PATH", devices[1].null_sound_card());
        let end = || terminal.try_clone().unwrap();
        let bobs =
            Process::adopt(command.stdin(end()).stdout(end()).stderr(end()).spawn().unwrap());
        Self { keys, terminal, shown: Vec::new(), bobs, anns, devices }
    }

    /// Waits for `text`, and forgets all up to its end.
    fn shows(&mut self, text: &str) {
        let at = eventually(|| {
            // It ends when nothing more is there.
            let _ = self.keys.read_to_end(&mut self.shown);
            self.shown.windows(text.len()).position(|it| it == text.as_bytes())
        });
        self.shown.drain(..at + text.len());
    }

    fn types(&mut self, keys: &str) {
        self.keys.write_all(keys.as_bytes()).unwrap();
    }

    /// Begins an escape sequence, as Alt-[ does, and never ends it.
    fn breaks_off(&mut self) {
        self.types("\x1b[");
        eventually(|| (rustix::io::ioctl_fionread(&self.terminal) == Ok(0)).then_some(()));
    }

    fn stall(&self) {
        tcflow(&self.terminal, Action::OOff).unwrap();
    }

    /// Types at a stalled screen, after longer than a question takes to read, and lets it go on.
    fn types_unseen(&mut self, keys: &str) {
        std::thread::sleep(std::time::Duration::from_millis(1_500));
        self.types(keys);
        eventually(|| (rustix::io::ioctl_fionread(&self.terminal) == Ok(0)).then_some(()));
        std::thread::sleep(std::time::Duration::from_millis(300));
        // This key shows when the others have been taken.
        self.types("s");
        tcflow(&self.terminal, Action::OOn).unwrap();
        self.shows("Safety code");
    }

    fn open_microphone(&mut self) {
        self.types("o");
        self.anns.hears(&["Bob"]);
    }
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn pasted_text_is_not_taken_as_keys() {
    for text in ["\x1b[200~o\x1b[201~", "\x1b[200~hy\x1b[201~", "hello", "why"] {
        let mut window = Window::open("");
        window.types(text);
        window.shows("Pasted text is ignored");
        // It would mute, had the paste opened the microphone.
        window.open_microphone();
        window.types("\x03");
        window.shows("\x1b[?2004l");
    }
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn alerts_texts_and_the_roll_call_have_keys_and_a_stale_key_acknowledges_nothing() {
    let mut window = Window::open("");
    window.devices[0].ask(&["text", "north \x1b[2Jbridge"]);
    window.shows("north \u{fffd}[2Jbridge");
    window.shows("k1: ok");
    window.stall();
    window.devices[0].ask(&["alert"]);
    window.types_unseen("k1");
    assert_eq!(window.devices[1].ask(&["status"])["calls"][0]["alerts"][0]["answered"], false);
    window.types("\x1b");
    window.shows("k2: acknowledge");
    window.types("k2");
    window.anns.until("alert", |it| it["state"] == "acknowledged");

    window.types("t");
    window.shows("Text to Ann's call");
    window.types("on my way\r");
    assert_eq!(window.anns.next("text")["text"], "on my way");
    window.shows("1 of 1");
    window.types("ey");
    window.anns.until("alert", |it| it["name"] == "Bob");
    window.types("wy");
    window.anns.until("alert", |it| it["state"] == "cancelled");
    window.types("bl");
    window.shows("0 of 1 have answered");
    window.shows("Ann: in touch");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_text_that_nobody_has_put_away_hides_no_later_one() {
    let mut window = Window::open("");
    window.devices[0].ask(&["text", "Lunch is at noon"]);
    window.shows("Lunch is at noon");
    window.devices[0].ask(&["text", "EVACUATE NOW"]);
    window.shows("EVACUATE NOW");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn the_board_marks_as_read_only_the_texts_that_it_has_drawn() {
    let mut window = Window::open("");
    (0..30).for_each(|number| _ = window.devices[0].ask(&["text", &format!("order-{number:02}")]));
    window.shows("(29 more)");
    window.types("b");
    window.shows("PageDown: later");
    window.shows("order-01");
    let is_read = |window: &Window, at: usize| {
        window.devices[1].ask(&["status"])["calls"][0]["texts"][at]["read"] == true
    };
    eventually(|| is_read(&window, 1).then_some(()));
    assert!(!is_read(&window, 29));
    eventually(|| {
        window.types("\x1b[6~");
        is_read(&window, 29).then_some(())
    });
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn the_number_that_has_acknowledged_an_alert_does_not_clear_it() {
    let mut window = Window::open("");
    window.devices[0].ask(&["alert"]);
    window.shows("k1: acknowledge");
    window.devices[0].ask(&["leave"]);
    window.shows("out of the call");
    window.devices[1].ask(&["acknowledge"]);
    window.shows("k2: clear");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_stalled_terminal_holds_up_neither_the_button_nor_any_way_to_hang_up() {
    let ways: [fn(&mut Window); 3] = [
        |window| window.bobs.signal(Signal::SIGTERM),
        |window| window.types("\x03"),
        |window| drop(window.devices[1].ask(&["leave"])),
    ];
    for hang_up in ways {
        let mut window = Window::open("");
        window.stall();
        window.open_microphone();
        window.types("o");
        window.anns.hears(&[]);
        hang_up(&mut window);
        window.anns.view_of(&["Ann"]);
        assert_eq!(window.bobs.exit(), 0);
    }
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_hang_up_that_is_typed_twice_on_a_screen_that_lags_ends_one_call() {
    let mut window = Window::open("");
    window.devices[1].ask(&["call", "--add", "--call", "Other"]);
    window.shows("Other");
    window.types("hyhy");
    window.anns.view_of(&["Ann"]);
    // This key shows when the others have been taken.
    window.types("s");
    window.shows("Safety code");
    assert_eq!(window.devices[1].ask(&["status"])["calls"][0]["call_name"], "Other");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_hang_up_that_is_typed_again_on_a_stalled_screen_ends_one_call() {
    let mut window = Window::open("");
    window.devices[1].ask(&["call", "--add", "--call", "Other"]);
    window.shows("Other");
    window.stall();
    window.types("hy");
    window.anns.view_of(&["Ann"]);
    window.types_unseen("hy");
    assert_eq!(window.devices[1].ask(&["status"])["calls"][0]["call_name"], "Other");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_question_that_a_stalled_screen_has_not_shown_takes_no_answer() {
    let mut window = Window::open("");
    let cat = Device::new("Cat");
    let _cats = cat.join(&window.devices[0].invite(&[]));
    window.shows("3 in the call");
    window.anns.view_of(&["Ann", "Bob", "Cat"]);
    window.stall();
    window.devices[0].ask(&["expel", "Cat"]);
    let bobs_vote = |bob: &Device| bob.ask(&["vote"])["polls"][0].get("mine").cloned();
    let before = eventually(|| bobs_vote(&window.devices[1]));
    window.types_unseen("y");
    assert_eq!(bobs_vote(&window.devices[1]), Some(before));
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn the_question_that_a_key_answers_is_shown_though_the_calls_do_not_fit() {
    let mut window = Window::open("");
    let cat = Device::new("Cat");
    let _cats = cat.join(&window.devices[0].invite(&[]));
    window.shows("3 in the call");
    window.anns.view_of(&["Ann", "Bob", "Cat"]);
    let size = Winsize { ws_row: 4, ws_col: 100, ws_xpixel: 0, ws_ypixel: 0 };
    tcsetwinsize(&window.keys, size).unwrap();
    window.devices[0].ask(&["expel", "Cat"]);
    window.shows("y1: yes   n1: no");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_question_that_waits_in_a_terminals_buffer_takes_no_answer() {
    let mut window = Window::open("");
    let cat = Device::new("Cat");
    let _cats = cat.join(&window.devices[0].invite(&[]));
    window.shows("3 in the call");
    window.anns.view_of(&["Ann", "Bob", "Cat"]);
    window.devices[0].ask(&["expel", "Cat"]);
    window.shows("y1: yes");
    // Nothing reads the screen from here on, so it goes on showing the first question.
    window.devices[1].ask(&["vote", "no"]);
    window.anns.until("poll", |poll| poll["carried"] == false);
    window.devices[0].ask(&["expel", "Cat"]);
    let bobs_vote = |bob: &Device| bob.ask(&["vote"])["polls"][0].get("mine").cloned();
    eventually(|| bobs_vote(&window.devices[1]));
    for keys in ["y", "y1", "n1", "y", "y12"] {
        std::thread::sleep(std::time::Duration::from_millis(500));
        window.types(keys);
    }
    window.shows("y12 has answered nothing");
    assert_eq!(bobs_vote(&window.devices[1]), Some(serde_json::Value::Null), "it was answered");
    let stale = window.devices[1].run(&["vote", "yes", "--question", "1"]).fails(3, "not_possible");
    assert_eq!(stale, "question 1 is not open");

    window.types("y2");
    window.anns.until("poll", |poll| poll["carried"] == true);
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_hang_up_that_is_typed_again_at_a_hung_terminal_ends_one_call() {
    let mut window = Window::open("");
    window.devices[1].ask(&["call", "--add", "--call", "Other"]);
    window.shows("Other");
    // The terminal's buffer takes each frame, and nobody sees it.
    window.types("hy");
    window.anns.view_of(&["Ann"]);
    window.types_unseen("hy");
    assert_eq!(window.devices[1].ask(&["status"])["calls"][0]["call_name"], "Other");

    window.types("q");
    window.shows("h: hang up");
    window.types("h");
    window.shows("Hang up Other?   y2: yes");
    window.types("y2");
    assert_eq!(window.bobs.exit(), 0);
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn closing_the_window_hangs_up() {
    let mut window = Window::open("");
    drop(window.keys);
    window.anns.view_of(&["Ann"]);
    assert_eq!(window.bobs.exit(), 0);
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_peer_that_is_told_to_outlive_its_window_goes_on_muted_and_at_rest() {
    let mut window = Window::open("trap '' HUP");
    window.open_microphone();
    let tasks = format!("/proc/{}/task", window.bobs.child.id());
    let reads_keys = || {
        let names = fs::read_dir(&tasks).unwrap().flatten().map(|task| task.path().join("comm"));
        names.flat_map(fs::read_to_string).any(|name| name == "muster-keys\n")
    };
    assert!(reads_keys());
    drop(window.keys);
    window.anns.hears(&[]);
    eventually(|| (!reads_keys()).then_some(()));
    assert_eq!(window.devices[1].ask(&["status"])["calls"][0]["number"], 2);
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_window_that_closes_in_half_an_escape_sequence_leaves_the_peer_muted_and_at_rest() {
    let mut window = Window::open("trap '' HUP");
    window.open_microphone();
    window.breaks_off();
    drop(window.keys);
    window.anns.hears(&[]);
    let tasks = format!("/proc/{}/task", window.bobs.child.id());
    let spins = || {
        let stats = fs::read_dir(&tasks).unwrap().flatten().map(|task| task.path().join("stat"));
        stats.flat_map(fs::read_to_string).any(|stat| stat.contains("(muster-input) R"))
    };
    eventually(|| (0..100).all(|_| !spins()).then_some(()));
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_ticket_leaves_the_screen_when_it_is_cancelled() {
    let mut window = Window::open("");
    // The key does nothing until the screen has the seat, and a second one would close the sheet.
    eventually(|| {
        window.types("i");
        (0..200).find(|_| {
            std::thread::sleep(std::time::Duration::from_millis(50));
            let _ = window.keys.read_to_end(&mut window.shown);
            String::from_utf8_lossy(&window.shown).contains("muster join")
        })
    });
    window.shown.clear();
    window.devices[0].invite(&["--cancel"]);
    window.shows("2 in the call");

    // Somebody who is alone is shown a ticket unasked.
    window.devices[0].ask(&["leave"]);
    window.shows("muster join");
    let command = format!("muster join {}", window.devices[1].invite(&["--cancel"]));
    command.as_bytes().chunks(100).for_each(|row| window.shows(str::from_utf8(row).unwrap()));
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_key_acts_on_what_the_one_before_it_has_done_though_they_come_together() {
    let mut window = Window::open("");
    window.open_microphone();
    window.types("o");
    window.anns.hears(&[]);
    // The last key shows when the others have been taken.
    window.types("oos");
    window.shows("Safety code");
    window.types("s");
    // It would mute, had the second key opened the microphone again.
    window.open_microphone();
    (0..3).for_each(|_| window.anns.hears(&["Bob"]));
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn an_urgent_press_gets_through_a_sheet_and_no_key_answers_the_vote_behind_it() {
    for keys in ["uy", "hy"] {
        let mut window = Window::open("");
        let cat = Device::new("Cat");
        let _cats = cat.join(&window.devices[0].invite(&[]));
        window.shows("3 in the call");
        window.anns.view_of(&["Ann", "Bob", "Cat"]);
        window.types("s");
        window.shows("Safety code");
        window.devices[0].ask(&["expel", "Cat"]);
        let bobs_vote = |bob: &Device| bob.ask(&["vote"])["polls"][0].get("mine").cloned();
        eventually(|| bobs_vote(&window.devices[1]));
        // That is longer than a question takes to read.
        std::thread::sleep(std::time::Duration::from_secs(1));

        window.types(keys);
        window.shows("Expel Cat");
        assert_eq!(bobs_vote(&window.devices[1]), Some(serde_json::Value::Null));
        if keys == "uy" {
            assert_eq!(window.anns.next("urgent")["name"], "Bob");
        }
    }
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_key_that_comes_together_with_a_resize_is_read() {
    let mut window = Window::open("");
    window.open_microphone();
    for round in 0..60 {
        let size = Winsize { ws_row: 31 + round, ws_col: 100, ws_xpixel: 0, ws_ypixel: 0 };
        tcsetwinsize(&window.keys, size).unwrap();
        window.types("s");
        window.shows(["Safety code of", "2 in the call"][usize::from(round % 2)]);
    }
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn an_alert_and_an_unsent_text_stay_in_sight_after_the_screen_has_gone() {
    let mut window = Window::open("");
    window.devices[0].ask(&["alert", "--text", "man down"]);
    window.shows("man down");
    window.anns.signal(Signal::SIGSTOP);
    window.types("t");
    window.shows("Text to Ann's call");
    window.types("on my way\r");
    eventually(|| (window.devices[1].ask(&["status"])["unsent"]["texts"] == 1).then_some(()));
    window.types("hy");
    window.shows("\x1b[?1049l");
    window.shows("man down");
    window.shows("Nobody else has");
}
