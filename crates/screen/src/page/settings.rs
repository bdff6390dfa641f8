//! The socket on which a page changes the device itself: its card, its handsets and its buttons.

use std::io;
use std::time::Duration;

use muster_session::failure::Failure;
use serde_json::{Value, json};
use tungstenite::{Message, Result};

use super::sockets::{PageSocket, read, words_for};

/// How often the settings are looked at, besides after each act.
pub const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Room for a picture of a QR code: see [`Settings::scan`].
pub const MAX_MESSAGE: usize = 2 + 1_600 * 1_600;

/// What only the program around the peer can do. `web/types.d.ts` has the forms of these values.
pub trait Settings: Send + Sync {
    fn state(&self) -> Value;
    /// Returns what to tell the page.
    fn act(&self, act: Value) -> std::result::Result<Value, Failure>;
    /// The texts of the QR codes in a picture, which is its width in two bytes and then a grey byte for
    /// each point.
    fn scan(&self, picture: &[u8]) -> Vec<String>;
}

pub fn converse(
    mut socket: PageSocket,
    settings: &dyn Settings,
    lasting: Option<&str>,
    is_paired: &dyn Fn() -> bool,
) -> Result<()> {
    let mut shown = Value::Null;
    loop {
        let state = settings.state();
        if state != shown {
            socket.send(Message::text(json!({"state": state, "lasting": lasting}).to_string()))?;
            shown = state;
        }
        let answer = match read(&mut socket)? {
            _ if !is_paired() => return socket.close(None),
            Some(Message::Binary(picture)) => match &settings.scan(&picture)[..] {
                [text] => json!({"scanned": {"text": text, "several": false}}),
                all => json!({"scanned": {"text": null, "several": !all.is_empty()}}),
            },
            Some(Message::Text(act)) => settings
                .act(serde_json::from_str(&act).map_err(io::Error::from)?)
                .unwrap_or_else(|failure| json!({"problem": words_for(&failure)})),
            _ => continue,
        };
        socket.send(Message::text(answer.to_string()))?;
    }
}
