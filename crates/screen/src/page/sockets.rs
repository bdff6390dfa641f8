//! What passes on a page's main sockets: scenes and acts on one, and sound on the other.

use std::io;
use std::io::ErrorKind::Interrupted;
use std::io::{Read, Write};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use muster_host::is_timeout;
use muster_session::failure::{Failure, Reason};
use muster_session::wording::{sentence, without_commands};
use muster_sound::Sound;
use serde::Serialize;
use tungstenite::protocol::{Role, WebSocketConfig};
use tungstenite::{Error, Message, Result, WebSocket};

use super::Page;
use super::carrier::Carrier;
use super::doings::Turn;
use crate::scene::Scene;
use crate::{Invitation, Screens};

/// Room for 10 ms of sound at the highest rate.
pub const MAX_MESSAGE: usize = 16_384;
/// Room for an order with its voice.
pub const MAX_ACT: usize = 700_000;
/// How often an unchanged scene is repeated, so that a page can tell a quiet call from a dead peer.
const PULSE: Duration = Duration::from_secs(1);

pub type PageSocket = WebSocket<Box<dyn Wire>>;

/// A connection, with or without TLS.
pub trait Wire: Read + Write {}

impl<T: Read + Write> Wire for T {}

/// What the peer tells a page.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
#[serde(rename_all = "snake_case")]
pub enum ToPage<'a> {
    /// This socket's number, and how many of its acts have been carried out.
    Receipt {
        socket: u64,
        done: u64,
    },
    Scene(&'a Scene),
    Invitation(Invitation),
    Board(crate::board::TeamBoard),
    /// Why the last act was not carried out.
    Problem(String),
}

pub fn open(wire: Box<dyn Wire>, longest: usize, greeting: &str) -> Result<PageSocket> {
    let config = WebSocketConfig::default()
        .read_buffer_size(MAX_MESSAGE)
        .max_frame_size(Some(longest))
        .max_message_size(Some(longest));
    let mut socket = WebSocket::from_raw_socket(wire, Role::Server, Some(config));
    socket.send(Message::text(greeting))?;
    Ok(socket)
}

impl Page {
    /// Sends each new scene and carries out each act, until the page or the session ends.
    pub(super) fn watch(
        &self,
        mut socket: PageSocket,
        screens: &Screens,
        is_paired: &dyn Fn() -> bool,
    ) -> Result<()> {
        self.watchers.fetch_add(1, Ordering::SeqCst);
        self.watched.store(true, Ordering::SeqCst);
        let (own, is_handset) = (Mutex::default(), self.tls.is_some());
        let turn = Turn::begin(if is_handset { &self.doings } else { &own }, screens);
        // A handset needs the socket's number for the acts that go beside its sound.
        let told = if is_handset { tell(&mut socket, &turn.receipt()) } else { Ok(()) };
        let result = told.and_then(|()| converse(&mut socket, screens, is_paired, turn));
        self.watchers.fetch_sub(1, Ordering::SeqCst);
        result
    }
}

fn converse(
    socket: &mut PageSocket,
    screens: &Screens,
    is_paired: &dyn Fn() -> bool,
    mut turn: Turn,
) -> Result<()> {
    let (mut shown, mut shown_at) = (None, Instant::now());
    loop {
        shown.take_if(|_| shown_at.elapsed() >= PULSE);
        if let Some(scene) = screens.scene().filter(|scene| Some(scene) != shown.as_ref()) {
            tell(socket, &ToPage::Scene(&scene))?;
            shown_at = Instant::now();
            if shown.insert(scene).ending.is_some() {
                return socket.close(None);
            }
        }
        let act = match read(socket)? {
            _ if !is_paired() => {
                let why = Reason::NotPossible.because("this browser is no longer paired");
                tell(socket, &ToPage::Scene(&Scene::ending(Some(&why))))?;
                return socket.close(None);
            }
            Some(Message::Text(text)) => {
                Some(serde_json::from_str(&text).map_err(io::Error::from)?)
            }
            _ => None,
        };
        turn.take(act).iter().try_for_each(|reply| tell(socket, reply))?;
    }
}

/// Answers each stretch of the page's microphone with one for its loudspeaker.
pub fn carry_sound(mut socket: PageSocket, sound: &Arc<Sound>) -> Result<()> {
    let mut carrier = Carrier::new(sound.headset());
    loop {
        let Some(Message::Binary(message)) = read(&mut socket)? else { continue };
        let Some(answer) = carrier.answer(&message) else { return socket.close(None) };
        socket.send(Message::binary(answer))?;
    }
}

pub fn words_for(failure: &Failure) -> String {
    without_commands(&sentence(&failure.message))
}

fn tell(socket: &mut PageSocket, word: &ToPage) -> Result<()> {
    socket.send(Message::text(serde_json::to_string(word).map_err(io::Error::from)?))
}

/// None if nothing came in time.
pub fn read(socket: &mut PageSocket) -> Result<Option<Message>> {
    match socket.read() {
        Err(Error::Io(error)) if is_timeout(&error) || error.kind() == Interrupted => Ok(None),
        other => other.map(Some),
    }
}
