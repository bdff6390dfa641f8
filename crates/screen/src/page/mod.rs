//! The page's server: a few fixed files for anybody, and WebSockets for whoever has the key.

mod carrier;
mod doings;
mod gate;
mod handset;
mod keys;
mod launch;
mod settings;
pub(crate) mod sockets;

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::Duration;

use muster_handset::{Root, Tls};
use muster_host::control::connections;

use self::doings::Doings;
use self::gate::{PageGuard, PageVerdict};
pub use self::keys::is_paired;
use self::keys::{Greeting, Keys};
use self::launch::Launch;
pub use self::launch::{browser, start_browser};
pub use self::settings::Settings;
use self::sockets::Wire;
use super::{REFRESH, Screens};

/// Where a handset fetches the root.
pub const CERTIFICATE: &str = "/muster.crt";
/// Connections that have not shown the key. One more closes the oldest, so idle ones block nobody.
const MAX_STRANGERS: usize = 32;
/// How long a read or a write may stall.
const PATIENCE: Duration = Duration::from_secs(5);

macro_rules! web_file {
    ($path:literal, $name:literal, $kind:literal) => {
        ($path, $kind, include_str!(concat!("../../../../web/", $name)))
    };
}

/// Path, media type and text. None holds anything about this peer.
const FILES: &[(&str, &str, &str)] = &[
    web_file!("/", "index.html", "text/html"),
    web_file!("/icon.svg", "icon.svg", "image/svg+xml"),
    web_file!("/page.css", "page.css", "text/css"),
    web_file!("/alert.js", "alert.js", "text/javascript"),
    web_file!("/board.js", "board.js", "text/javascript"),
    web_file!("/button.js", "button.js", "text/javascript"),
    web_file!("/desk.js", "desk.js", "text/javascript"),
    web_file!("/dialogs.js", "dialogs.js", "text/javascript"),
    web_file!("/drafts.js", "drafts.js", "text/javascript"),
    web_file!("/draw.js", "draw.js", "text/javascript"),
    web_file!("/frozen.js", "frozen.js", "text/javascript"),
    web_file!("/handset.js", "handset.js", "text/javascript"),
    web_file!("/hint.js", "hint.js", "text/javascript"),
    web_file!("/line.js", "line.js", "text/javascript"),
    web_file!("/mixer.js", "mixer.js", "text/javascript"),
    web_file!("/notes.js", "notes.js", "text/javascript"),
    web_file!("/orders.js", "orders.js", "text/javascript"),
    web_file!("/page.js", "page.js", "text/javascript"),
    web_file!("/people.js", "people.js", "text/javascript"),
    web_file!("/room.js", "room.js", "text/javascript"),
    web_file!("/scan.js", "scan.js", "text/javascript"),
    web_file!("/secret.js", "secret.js", "text/javascript"),
    web_file!("/plan.js", "plan.js", "text/javascript"),
    web_file!("/walk-in.js", "walk-in.js", "text/javascript"),
    web_file!("/settings.js", "settings.js", "text/javascript"),
    web_file!("/sound.js", "sound.js", "text/javascript"),
    web_file!("/steady.js", "steady.js", "text/javascript"),
    web_file!("/texts.js", "texts.js", "text/javascript"),
    web_file!("/typing.js", "typing.js", "text/javascript"),
    web_file!("/urgent.js", "urgent.js", "text/javascript"),
    web_file!("/worker.js", "worker.js", "text/javascript"),
    web_file!("/worklet.js", "worklet.js", "text/javascript"),
];

/// The page of one peer, served until the process ends.
pub struct Page {
    gate: PageGuard,
    /// Only for a handset.
    tls: Option<(Tls, Root)>,
    /// A handset's. Each window on the peer's own device has its own.
    doings: Mutex<Doings>,
    launch: Mutex<Option<Launch>>,
    /// The pages that are being sent scenes.
    watchers: AtomicUsize,
    /// Whether there has ever been one.
    watched: AtomicBool,
    /// When it began to be served, if an earlier peer had a page.
    awaited_since: Option<std::time::Instant>,
}

/// How a handset's page is reached: by TLS, under the name of the laptop's root.
pub struct HandsetDoor {
    pub root: Root,
    /// The address to listen on.
    pub ip: IpAddr,
}

impl Page {
    /// Whether a page of this home may be open, and waiting for its peer.
    pub fn is_awaited(home: &Path) -> bool {
        Keys::are_awaited(home)
    }

    pub fn serve(screens: Arc<Screens>, handset: Option<HandsetDoor>) -> io::Result<Arc<Self>> {
        let ip = handset.as_ref().map_or(Ipv4Addr::LOCALHOST.into(), |door| door.ip);
        let awaited_since =
            (handset.is_none() && Self::is_awaited(&screens.home)).then(std::time::Instant::now);
        let (keys, listener) = Keys::open(&screens.home, ip, handset.is_some())?;
        let name = handset.as_ref().map_or(ip.to_string(), |door| door.root.name().to_owned());
        let host = format!("{name}:{}", listener.local_addr()?.port());
        let secure = |HandsetDoor { root, .. }| root.tls().map(|tls| (tls, root));
        let page = Arc::new(Self {
            gate: PageGuard::new(host, handset.is_some(), keys),
            tls: handset.map(secure).transpose()?,
            doings: Mutex::default(),
            launch: Mutex::default(),
            watchers: AtomicUsize::new(0),
            watched: AtomicBool::new(false),
            awaited_since,
        });
        let server = page.clone();
        thread::Builder::new().spawn(move || server.accept(&listener, &screens))?;
        Ok(page)
    }

    /// For a handset it has a new pairing code, and whoever was paired is out.
    pub fn new_address(&self) -> io::Result<String> {
        self.gate.keys.unpair().map(|()| self.address())
    }

    pub fn is_watched(&self) -> bool {
        self.watchers.load(Ordering::SeqCst) > 0
    }

    fn address(&self) -> String {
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
        let tls = self.tls.as_ref().filter(|_| is_tls(&stream));
        let mut wire: Box<dyn Wire> = match tls {
            Some((tls, _)) => Box::new(tls.accept(stream.try_clone().ok()?).ok()?),
            None => Box::new(stream.try_clone().ok()?),
        };
        // A handset fetches the certificate in the clear, and nothing else.
        let is_open = tls.is_some() || self.tls.is_none();
        let text = |status, text: &str| self.gate.response(status, "text/plain", text.as_bytes());
        let response = match (self.gate.judge(&mut wire, is_open).ok()?, &self.tls) {
            (PageVerdict::Socket { path, response, greeting }, _) => {
                wire.write_all(response.as_bytes()).ok()?;
                return self.converse(&path, wire, Arc::into_inner(stream)?, greeting, screens);
            }
            (PageVerdict::File(path), Some((_, root))) if path == CERTIFICATE => {
                self.gate.response("200 OK", "application/x-x509-ca-cert", root.certificate())
            }
            (PageVerdict::File(path), _) => {
                match FILES.iter().find(|file| file.0 == path && is_open) {
                    Some((_, kind, text)) => self.gate.response("200 OK", kind, text.as_bytes()),
                    None => text("404 Not Found", "No such file.\n"),
                }
            }
            (PageVerdict::Refused, _) => text("403 Forbidden", "Refused.\n"),
        };
        wire.write_all(&response).and_then(|()| wire.flush()).ok()
    }

    /// `wire` reads and writes `stream`.
    fn converse(
        &self,
        path: &str,
        wire: Box<dyn Wire>,
        stream: TcpStream,
        greeting: Greeting,
        screens: &Screens,
    ) -> Option<()> {
        let proof = match greeting {
            Greeting::Proof(proof) => proof,
            Greeting::Only(word) => return sockets::open(wire, 0, &word).ok().map(drop),
        };
        let open = |patience, longest| {
            stream.set_read_timeout(patience).ok()?;
            sockets::open(wire, longest, &proof).ok()
        };
        let (keys, usual) = (&self.gate.keys, sockets::MAX_MESSAGE);
        let is_paired = &|| keys.still_hold(&proof);
        let result = match (path, &self.tls) {
            ("/scene", _) => self.watch(open(Some(REFRESH), sockets::MAX_ACT)?, screens, is_paired),
            ("/settings", _) => {
                let socket = open(Some(settings::LOOK_EVERY), settings::MAX_MESSAGE)?;
                settings::converse(socket, &**screens.settings.get()?, keys.lasting(), is_paired)
            }
            ("/sound", None) => sockets::carry_sound(open(None, usual)?, screens.sound.as_ref()?),
            ("/handset", Some(_)) => {
                let (socket, own) = (open(Some(PATIENCE), usual)?, stream.local_addr().ok()?.ip());
                let headset = screens.sound.as_ref()?.headset();
                handset::carry_sound(socket, own, headset, (&self.doings, screens), is_paired)
            }
            _ => return None,
        };
        result.ok()
    }
}

/// Whether the first byte begins a handshake.
fn is_tls(stream: &TcpStream) -> bool {
    let mut first = [0];
    stream.peek(&mut first).is_ok() && first == [22]
}
