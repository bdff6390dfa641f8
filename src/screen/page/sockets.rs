//! What passes on a page's two sockets: scenes and acts on one, and sound on the other.

use std::io;
use std::io::ErrorKind::{Interrupted, WouldBlock};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use muster_node::Time;
use muster_voice::{BLOCK, from_pcm, to_pcm};
use serde::Serialize;
use tungstenite::protocol::{Role, WebSocketConfig};
use tungstenite::{Error, Message, Result, WebSocket};

use super::Page;
use crate::screen::scene::Scene;
use crate::screen::{Act, Invitation, REFRESH, Screens};
use crate::sound::Sound;
use crate::wording::sentence;

/// Acts and blocks of sound are both far smaller.
const MAX_MESSAGE: usize = 4_096;
/// How often an unchanged scene is repeated, so that a page can tell a quiet call from a dead peer.
const PULSE: Duration = Duration::from_secs(1);

type Socket = WebSocket<TcpStream>;

/// What the peer tells a page.
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Word<'a> {
    Scene(&'a Scene),
    Invitation(Invitation),
    /// Why the last act was not carried out.
    Problem(String),
}

pub fn open(stream: TcpStream, proof: &str) -> Result<Socket> {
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
    pub(super) fn watch(&self, mut socket: Socket, screens: &Screens) -> Result<()> {
        self.watchers.fetch_add(1, Ordering::SeqCst);
        self.watched.store(true, Ordering::SeqCst);
        let mut talking = false;
        let result = converse(&mut socket, screens, &mut talking);
        if talking {
            // Nothing is left to show the person that the microphone is live.
            let _ = (screens.act(Act::Mute), screens.act(Act::Release));
        }
        self.watchers.fetch_sub(1, Ordering::SeqCst);
        result
    }
}

fn converse(socket: &mut Socket, screens: &Screens, talking: &mut bool) -> Result<()> {
    socket.get_ref().set_read_timeout(Some(REFRESH))?;
    let (mut shown, mut shown_at) = (None, Instant::now());
    loop {
        shown.take_if(|_| shown_at.elapsed() >= PULSE);
        if let Some(scene) = screens.scene().filter(|scene| Some(scene) != shown.as_ref()) {
            tell(socket, &Word::Scene(&scene))?;
            shown_at = Instant::now();
            if shown.insert(scene).ending.is_some() {
                return socket.close(None);
            }
        }
        let Some(Message::Text(text)) = read(socket)? else { continue };
        let act = serde_json::from_str(&text).map_err(io::Error::from)?;
        match act {
            Act::Press | Act::Open => *talking = true,
            Act::Release | Act::Mute => *talking = false,
            _ => {}
        }
        match screens.act(act) {
            Ok(None) => {}
            Ok(Some(invitation)) => tell(socket, &Word::Invitation(invitation))?,
            Err(failure) => tell(socket, &Word::Problem(sentence(&failure.message)))?,
        }
    }
}

/// Answers each block from the page's microphone with one for its loudspeaker, so the browser's
/// clock paces both. A block is 16-bit little-endian PCM after a stamp. An answer's stamp is the
/// peer's time, and the page gives back one that it had before it captured the block. An empty
/// block says that the page has no microphone, and an empty answer that the sound is elsewhere.
pub fn carry_sound(mut socket: Socket, sound: &Arc<Sound>) -> Result<()> {
    socket.get_ref().set_read_timeout(None)?;
    let headset = sound.headset();
    loop {
        let Some(Message::Binary(bytes)) = read(&mut socket)? else { continue };
        let microphone = bytes.split_first_chunk().and_then(|(stamp, pcm)| {
            let pcm = <&[[u8; 2]; BLOCK]>::try_from(pcm.as_chunks().0).ok()?;
            let block = pcm.map(|pcm| from_pcm(i16::from_le_bytes(pcm)));
            Some((Time::from_micros(u64::from_le_bytes(*stamp)), block))
        });
        let answer = headset.exchange(microphone.as_ref()).map(|block| {
            let pcm = block.into_iter().flat_map(|sample| to_pcm(sample).to_le_bytes());
            muster_node::now().as_micros().to_le_bytes().into_iter().chain(pcm).collect::<Vec<_>>()
        });
        socket.send(Message::binary(answer.unwrap_or_default()))?;
    }
}

fn tell(socket: &mut Socket, word: &Word) -> Result<()> {
    socket.send(Message::text(serde_json::to_string(word).map_err(io::Error::from)?))
}

/// None if nothing came in time.
fn read(socket: &mut Socket) -> Result<Option<Message>> {
    match socket.read() {
        Err(Error::Io(error)) if matches!(error.kind(), WouldBlock | Interrupted) => Ok(None),
        other => other.map(Some),
    }
}
