//! The page's server: a few fixed files for anybody, and two WebSockets for whoever has the key.

mod carrier;
mod gate;
mod launch;
mod sockets;

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::{Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

use self::gate::{PageGuard, PageVerdict};
use self::launch::Launch;
pub use self::launch::{browser, start_browser};
use super::Screens;
use crate::control::connections;

/// Connections that have not shown the key. One more closes the oldest, so idle ones block nobody.
const MAX_STRANGERS: usize = 32;
/// How long a read or a write may stall.
const PATIENCE: Duration = Duration::from_secs(5);

macro_rules! web_file {
    ($path:literal, $name:literal, $kind:literal) => {
        ($path, $kind, include_str!(concat!("../../../../../web/", $name)))
    };
}

/// Path, media type and text. None holds anything about this peer.
const FILES: [(&str, &str, &str); 17] = [
    web_file!("/", "index.html", "text/html"),
    web_file!("/icon.svg", "icon.svg", "image/svg+xml"),
    web_file!("/page.css", "page.css", "text/css"),
    web_file!("/button.js", "button.js", "text/javascript"),
    web_file!("/desk.js", "desk.js", "text/javascript"),
    web_file!("/dialogs.js", "dialogs.js", "text/javascript"),
    web_file!("/draw.js", "draw.js", "text/javascript"),
    web_file!("/hint.js", "hint.js", "text/javascript"),
    web_file!("/line.js", "line.js", "text/javascript"),
    web_file!("/notes.js", "notes.js", "text/javascript"),
    web_file!("/page.js", "page.js", "text/javascript"),
    web_file!("/people.js", "people.js", "text/javascript"),
    web_file!("/sound.js", "sound.js", "text/javascript"),
    web_file!("/steady.js", "steady.js", "text/javascript"),
    web_file!("/urgent.js", "urgent.js", "text/javascript"),
    web_file!("/worker.js", "worker.js", "text/javascript"),
    web_file!("/worklet.js", "worklet.js", "text/javascript"),
];

/// The page of one peer, served until the process ends.
pub struct Page {
    gate: PageGuard,
    launch: Mutex<Option<Launch>>,
    /// The pages that are being sent scenes.
    watchers: AtomicUsize,
    /// Whether there has ever been one.
    watched: AtomicBool,
}

impl Page {
    pub fn serve(screens: Arc<Screens>) -> io::Result<Arc<Self>> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let page = Arc::new(Self {
            gate: PageGuard::new(listener.local_addr()?)?,
            launch: Mutex::default(),
            watchers: AtomicUsize::new(0),
            watched: AtomicBool::new(false),
        });
        let server = page.clone();
        thread::Builder::new().spawn(move || server.accept(&listener, &screens))?;
        Ok(page)
    }

    pub fn address(&self) -> String {
        self.gate.address()
    }

    fn accept(self: &Arc<Self>, listener: &TcpListener, screens: &Arc<Screens>) {
        let mut strangers = VecDeque::<Weak<TcpStream>>::new();
        for stream in connections(listener.incoming()).map(Arc::new) {
            strangers.retain(|stranger| stranger.strong_count() > 0);
            if strangers.len() == MAX_STRANGERS
                && let Some(oldest) = strangers.pop_front().and_then(|oldest| oldest.upgrade())
            {
                let _ = oldest.shutdown(Shutdown::Both);
            }
            strangers.push_back(Arc::downgrade(&stream));
            let (page, screens) = (self.clone(), screens.clone());
            // Whatever goes wrong closes the connection, and the page says so.
            let _ = thread::Builder::new().spawn(move || page.answer(stream, &screens));
        }
    }

    fn answer(&self, stream: Arc<TcpStream>, screens: &Screens) -> Option<()> {
        stream.set_nodelay(true).ok()?;
        stream.set_read_timeout(Some(PATIENCE)).ok()?;
        stream.set_write_timeout(Some(PATIENCE)).ok()?;
        let response = match self.gate.judge(&*stream).ok()? {
            PageVerdict::Socket { path, response } => {
                (&*stream).write_all(response.as_bytes()).ok()?;
                let socket = sockets::open(Arc::into_inner(stream)?, self.gate.proof()).ok()?;
                return match &*path {
                    "/scene" => self.watch(socket, screens).ok(),
                    "/sound" => sockets::carry_sound(socket, screens.sound.as_ref()?).ok(),
                    _ => None,
                };
            }
            PageVerdict::File(path) => match FILES.iter().find(|file| file.0 == path) {
                Some((_, kind, text)) => self.gate.response("200 OK", kind, text),
                None => self.gate.response("404 Not Found", "text/plain", "No such file.\n"),
            },
            PageVerdict::Refused => self.gate.response("403 Forbidden", "text/plain", "Refused.\n"),
        };
        (&*stream).write_all(response.as_bytes()).ok()
    }
}
