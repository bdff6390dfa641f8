//! The transmitter's key, held by a process of its own as a dead man's handle. A peer that is killed,
//! stopped or hung cannot let go of anything, so it must keep asking, and the keyer lets go when it does not.

use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::process::{ChildStdin, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use muster_host::lock;
use serde::{Deserialize, Serialize};

use super::line::{Line, SquelchSource};
use super::rig::Rig;

/// The hidden command that runs [`serve_as_keyer`].
pub const KEYER_VERB: &str = "hold-key";
/// How often the peer repeats that it wants the key, and how long the keyer believes that.
const REPEAT: Duration = Duration::from_millis(100);
const BELIEVED: Duration = Duration::from_secs(1);
/// After so long with no order, the peer takes it that the keyer may have let go.
const TRUSTED: Duration = Duration::from_millis(800);
/// How often the squelch is read.
const POLL: Duration = Duration::from_millis(30);
const RETRY: Duration = Duration::from_millis(500);
/// How long a keyer with no peer goes on trying to let go of a key that may be down: while there is
/// no way to the rig, and once that way is known to lead to nothing.
const OUT_OF_REACH: Duration = Duration::from_secs(3_600);
const GONE: Duration = Duration::from_secs(60);
/// The order to let go. Any other byte is the number of a press, which the keyer's answers bear.
const UP: u8 = 0;

/// The peer's end.
pub struct Keyer(Arc<Mutex<Shared>>);

struct Shared {
    /// The last order that the keyer has carried out, and what came of it.
    answer: (u8, RigState),
    orders: Option<ChildStdin>,
    last_order: (u8, Instant),
    last_press: u8,
}

/// What the keyer says with each answer, in a line of JSON at each change.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct RigState {
    pub is_keyed: bool,
    /// None if only the sound can tell.
    pub is_open: Option<bool>,
    pub trouble: Option<String>,
}

impl RigState {
    /// A squelch that cannot be read counts as closed, since the sound behind it may be only noise.
    fn unknown(line: &Line, trouble: Option<String>) -> Self {
        let is_open = (line.squelch != SquelchSource::Sound).then_some(false);
        Self { is_keyed: false, is_open, trouble }
    }
}

impl Keyer {
    /// Starts this program again as the keyer, and another whenever that ends.
    pub fn start(line: Line) -> io::Result<Self> {
        let mut command = muster_node::this_program()?;
        command.args([KEYER_VERB, &serde_json::to_string(&line)?]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        // Or Ctrl-Z would stop it too.
        #[cfg(unix)]
        std::os::unix::process::CommandExt::process_group(&mut command, 0);
        // Windows ends every process of a console whose window is closed.
        #[cfg(windows)]
        std::os::windows::process::CommandExt::creation_flags(
            &mut command,
            windows_sys::Win32::System::Threading::DETACHED_PROCESS,
        );
        let (answer, last_order) = ((UP, RigState::unknown(&line, None)), (UP, Instant::now()));
        let shared =
            Arc::new(Mutex::new(Shared { answer, orders: None, last_order, last_press: UP }));
        let theirs = shared.clone();
        thread::Builder::new().name("muster-keyer".into()).spawn(move || {
            loop {
                let cause = follow(&mut command, &theirs).err().map(|it| it.to_string());
                let trouble =
                    format!("its keyer has ended ({})", cause.unwrap_or("stopped".into()));
                lock(&theirs).answer = (UP, RigState::unknown(&line, Some(trouble)));
                thread::sleep(RETRY);
            }
        })?;
        Ok(Self(shared))
    }

    /// A key that is wanted counts as down only by an answer to this press, and while that has not lapsed.
    pub fn state(&self) -> RigState {
        let Shared { answer: (answered, state), last_order: (order, at), .. } = &*lock(&self.0);
        let is_current = *order == UP || order == answered && at.elapsed() < TRUSTED;
        RigState { is_keyed: state.is_keyed && is_current, ..state.clone() }
    }

    /// Call it for each block.
    pub fn hold(&self, is_down: bool) {
        let Shared { orders: Some(orders), last_order, last_press, .. } = &mut *lock(&self.0)
        else {
            return;
        };
        let (was_down, now) = (last_order.0 != UP, Instant::now());
        if is_down && (!was_down || now - last_order.1 >= TRUSTED) {
            *last_press = *last_press % u8::MAX + 1;
        }
        if was_down != is_down || is_down && now - last_order.1 >= REPEAT {
            *last_order = (if is_down { *last_press } else { UP }, now);
            // A keyer that has gone is noticed by its reader.
            let _ = orders.write_all(&[last_order.0]);
        }
    }
}

fn follow(command: &mut Command, shared: &Mutex<Shared>) -> io::Result<()> {
    let mut keyer = command.spawn()?;
    lock(shared).orders = keyer.stdin.take();
    let lines = BufReader::new(keyer.stdout.take().expect("it is piped")).lines();
    for answer in lines.map_while(|line| serde_json::from_str(&line.ok()?).ok()) {
        lock(shared).answer = answer;
    }
    lock(shared).orders = None;
    keyer.wait().map(drop)
}

/// The keyer's process. It ends with its standard input, or once `stop` returns, and lets go first.
pub fn serve_as_keyer(line: &str, stop: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let line: Line = serde_json::from_str(line)?;
    let (sender, orders) = mpsc::channel();
    let stopper = sender.clone();
    thread::spawn(move || {
        stop();
        stopper.send(None)
    });
    thread::spawn(move || {
        let bytes = io::stdin().lock().bytes().map_while(Result::ok);
        bytes.map(|it| Some((it, Instant::now()))).chain([None]).try_for_each(|it| sender.send(it))
    });
    let (mut rig, mut order, mut told) = (Rig::new(&line), (UP, Instant::now()), None);
    loop {
        let is_wanted = order.0 != UP && order.1.elapsed() < BELIEVED;
        let state = rig.work(is_wanted).unwrap_or_else(|error| {
            RigState::unknown(&line, Some(format!("{}: {error}", line.port)))
        });
        let answer = (order.0, state);
        if told.as_ref() != Some(&answer) {
            let _ = writeln!(io::stdout(), "{}", serde_json::to_string(&answer)?);
        }
        let wait = if told.insert(answer).1.trouble.is_some() { RETRY } else { POLL };
        let first = match orders.recv_timeout(wait) {
            Err(RecvTimeoutError::Timeout) => continue,
            first => first.unwrap_or(None),
        };
        // Only the last counts, after a rig that was slow to answer.
        match Option::<Vec<_>>::from_iter([first].into_iter().chain(orders.try_iter())) {
            Some(orders) => order = *orders.last().expect("it has the first"),
            None => break,
        }
    }
    let since = Instant::now();
    while rig.may_be_down() {
        let patience = match rig.work(false).map_err(|error| error.kind()) {
            Err(ErrorKind::ConnectionRefused | ErrorKind::NotFound) => GONE,
            _ => OUT_OF_REACH,
        };
        if !rig.may_be_down() || since.elapsed() >= patience {
            break;
        }
        thread::sleep(RETRY);
    }
    Ok(())
}
