//! What passes on a page's two sockets: scenes and acts on one, and sound on the other.

use std::io;
use std::io::ErrorKind::Interrupted;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use serde::Serialize;
use tungstenite::protocol::{Role, WebSocketConfig};
use tungstenite::{Error, Message, Result, WebSocket};

use super::Page;
use super::carrier::Carrier;
use crate::host::is_timeout;
use crate::screen::scene::Scene;
use crate::screen::{Gesture, Invitation, REFRESH, Screens};
use crate::session::{CallRequest, Dial, Session};
use crate::sound::Sound;
use crate::wording::{sentence, without_commands};

/// Room for 10 ms of sound at the highest rate, or a ticket in the message that it came in.
const MAX_MESSAGE: usize = 16_384;
/// How often an unchanged scene is repeated, so that a page can tell a quiet call from a dead peer.
const PULSE: Duration = Duration::from_secs(1);

type PageSocket = WebSocket<TcpStream>;

/// What the peer tells a page.
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum ToPage<'a> {
    Scene(&'a Scene),
    Invitation(Invitation),
    /// Why the last act was not carried out.
    Problem(String),
}

/// The ways in which a page may have made the microphone live.
#[derive(Default)]
struct Doings {
    pressed: bool,
    opened: bool,
    /// A ring opens it by itself, and only later.
    dialled: bool,
}

pub fn open(stream: TcpStream, proof: &str) -> Result<PageSocket> {
    let config = WebSocketConfig::default()
        .read_buffer_size(MAX_MESSAGE)
        .max_frame_size(Some(MAX_MESSAGE))
        .max_message_size(Some(MAX_MESSAGE));
    let mut socket = WebSocket::from_raw_socket(stream, Role::Server, Some(config));
    socket.send(Message::text(proof))?;
    Ok(socket)
}

impl Page {
    /// Sends each new scene and carries out each act, until the page or the session ends.
    pub(super) fn watch(&self, mut socket: PageSocket, screens: &Screens) -> Result<()> {
        self.watchers.fetch_add(1, Ordering::SeqCst);
        self.watched.store(true, Ordering::SeqCst);
        let mut doings = Doings::default();
        let result = converse(&mut socket, screens, &mut doings);
        // Nothing is left to show the person that the microphone is live.
        if doings.dialled {
            let _ = screens.session.call(Session::desert_ring);
        }
        if doings.pressed || doings.opened || doings.dialled {
            let _ = (screens.act(Gesture::Mute), screens.act(Gesture::Release));
        }
        self.watchers.fetch_sub(1, Ordering::SeqCst);
        result
    }
}

fn converse(socket: &mut PageSocket, screens: &Screens, doings: &mut Doings) -> Result<()> {
    socket.get_ref().set_read_timeout(Some(REFRESH))?;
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
        let Some(Message::Text(text)) = read(socket)? else { continue };
        let act = serde_json::from_str(&text).map_err(io::Error::from)?;
        match act {
            Gesture::Press => doings.pressed = true,
            Gesture::Release => doings.pressed = false,
            Gesture::Open
            | Gesture::Order(_, CallRequest::Urgent | CallRequest::Talk | CallRequest::TalkOn) => {
                doings.opened = true
            }
            Gesture::Mute => doings.opened = false,
            Gesture::Ring(_) | Gesture::Dial(Dial::Ring(_) | Dial::Answer(_)) => {
                doings.dialled = true
            }
            _ => {}
        }
        match screens.act(act) {
            Ok(None) => {}
            Ok(Some(invitation)) => tell(socket, &ToPage::Invitation(invitation))?,
            Err(failure) => {
                tell(socket, &ToPage::Problem(without_commands(&sentence(&failure.message))))?
            }
        }
    }
}

/// Answers each stretch of the page's microphone with one for its loudspeaker.
pub fn carry_sound(mut socket: PageSocket, sound: &Arc<Sound>) -> Result<()> {
    socket.get_ref().set_read_timeout(None)?;
    let mut carrier = Carrier::new(sound.headset());
    loop {
        let Some(Message::Binary(message)) = read(&mut socket)? else { continue };
        let Some(answer) = carrier.answer(&message) else { return socket.close(None) };
        socket.send(Message::binary(answer))?;
    }
}

fn tell(socket: &mut PageSocket, word: &ToPage) -> Result<()> {
    socket.send(Message::text(serde_json::to_string(word).map_err(io::Error::from)?))
}

/// None if nothing came in time.
fn read(socket: &mut PageSocket) -> Result<Option<Message>> {
    match socket.read() {
        Err(Error::Io(error)) if is_timeout(&error) || error.kind() == Interrupted => Ok(None),
        other => other.map(Some),
    }
}
