//! The secrets that open a page's sockets, and the port that they go with.
//!
//! A socket needs a key. The peer then sends a proof, so a page that outlives its peer gives no sound
//! to whoever takes over the port. That one has been shown the key, so a key ends with its peer.
//!
//! A page that stays open finds the next: it holds a lasting secret, which it never shows, and derives
//! each run's key and proof from that and the run's public number. A handset knows its peer by TLS, so
//! it keeps one key, which it gets in exchange for a pairing code.

use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use aws_lc_rs::hmac;
use data_encoding::HEXLOWER;
use muster_host::lock;
use muster_node::{fresh_random, read_setting, save_setting};
use socket2::{Domain, Socket, Type};
use subtle::ConstantTimeEq;

/// The setting that holds the port, and the lasting secret or a handset's key.
const SETTING: &str = "page";
/// Below the ports that systems give out unasked, so that it is still free after a restart.
const PORTS: std::ops::Range<u16> = 20_000..30_000;
/// How long a pairing code can be used.
const PAIRING: Duration = Duration::from_secs(600);

pub struct Keys {
    home: PathBuf,
    port: u16,
    /// The key and the proof, with a dot between them. A handset has none until it is paired.
    secret: Mutex<Option<String>>,
    way_in: WayIn,
}

enum WayIn {
    Derived {
        lasting: String,
        run: String,
    },
    /// The code that is on offer, and since when.
    Paired(Mutex<Option<(String, Instant)>>),
}

/// What a socket is sent first.
pub enum Greeting {
    /// The proof, after which it stays open.
    Proof(String),
    /// A run's number, a handset's new secret, or whether its old one holds, and nothing more.
    Only(String),
}

impl Keys {
    /// Whether a page of this home may be open, and waiting for its peer.
    pub fn are_awaited(home: &Path) -> bool {
        matches!(read_setting(home, SETTING), Ok(Some(_)))
    }

    /// Opens the port that the page had last. On any other, the old secret is of no more use: whoever
    /// has the old port could pass on what the page says there.
    pub fn open(home: &Path, ip: IpAddr, is_handset: bool) -> io::Result<(Self, TcpListener)> {
        let saved = read_setting(home, SETTING).ok().flatten().unwrap_or_default();
        let again = saved.split_once(' ').and_then(|(port, kept)| {
            Some((listen((ip, port.parse().ok()?).into()).ok()?, kept.to_owned()))
        });
        let (listener, kept) = match again {
            Some(again) => again,
            None => {
                let port = || PORTS.start + fresh_random().below(PORTS.len()) as u16;
                let any = || listen((ip, port()).into());
                let listener = (0..16).find_map(|_| any().ok()).map_or_else(any, Ok)?;
                (listener, if is_handset { String::new() } else { draw() })
            }
        };
        let (secret, way_in) = match is_handset {
            true => {
                (Some(kept.clone()).filter(|it| !it.is_empty()), WayIn::Paired(Mutex::default()))
            }
            false => {
                let (lasting, run) = (kept.clone(), draw());
                (Some(derive(&lasting, &run)), WayIn::Derived { lasting, run })
            }
        };
        let (home, port) = (home.to_owned(), listener.local_addr()?.port());
        let keys = Self { home, port, secret: Mutex::new(secret), way_in };
        if saved != keys.setting(&kept) {
            // A full disk must not keep anybody from talking, and nor must one that has hung.
            let (home, text) = (keys.home.clone(), keys.setting(&kept));
            match is_handset {
                true => save_setting(home, SETTING, &text)?,
                false => drop(
                    std::thread::Builder::new()
                        .spawn(move || save_setting(home, SETTING, &text))?,
                ),
            }
        }
        Ok((keys, listener))
    }

    /// Puts out the browser that a handset is paired with, at once and whatever becomes of the write.
    pub fn unpair(&self) -> io::Result<()> {
        let WayIn::Paired(offer) = &self.way_in else { return Ok(()) };
        let mut offer = lock(offer);
        (*offer, *lock(&self.secret)) = (None, None);
        save_setting(&self.home, SETTING, &self.setting(""))
    }

    /// What follows the `#` in the page's address. For a handset it is a new pairing code.
    pub fn fragment(&self) -> String {
        match &self.way_in {
            WayIn::Derived { .. } => lock(&self.secret).clone().unwrap_or_default(),
            WayIn::Paired(offer) => lock(offer).insert((draw(), Instant::now())).0.clone(),
        }
    }

    /// For a page that has shown the key.
    pub fn lasting(&self) -> Option<&str> {
        match &self.way_in {
            WayIn::Derived { lasting, .. } => Some(lasting),
            WayIn::Paired(_) => None,
        }
    }

    /// None if what the socket has `shown` does not open `path`.
    pub fn admit(&self, path: &str, shown: &[u8]) -> Option<Greeting> {
        match (&self.way_in, path) {
            (WayIn::Derived { run, .. }, "/run") => Some(Greeting::Only(run.clone())),
            (WayIn::Paired(_), "/paired") => {
                Some(Greeting::Only(self.admit("/scene", shown).is_some().to_string()))
            }
            (WayIn::Paired(offer), "/pair") => {
                let mut offer = lock(offer);
                offer.take_if(|(code, since)| since.elapsed() < PAIRING && is(shown, code))?;
                let secret = format!("{}.{}", draw(), draw());
                save_setting(&self.home, SETTING, &self.setting(&secret)).ok()?;
                Some(Greeting::Only(lock(&self.secret).insert(secret).clone()))
            }
            _ => {
                let secret = lock(&self.secret);
                let (key, proof) = secret.as_ref()?.split_once('.')?;
                is(shown, key).then(|| Greeting::Proof(proof.to_owned()))
            }
        }
    }

    /// False once another browser has been paired in the place of the one that was sent `proof`.
    pub fn still_hold(&self, proof: &str) -> bool {
        lock(&self.secret).as_ref().is_some_and(|secret| secret.ends_with(proof))
    }

    fn setting(&self, kept: &str) -> String {
        format!("{} {kept}", self.port)
    }
}

/// Whether a browser is paired with the handset that has this home.
pub fn is_paired(home: &Path) -> bool {
    let saved = read_setting(home, SETTING).ok().flatten().unwrap_or_default();
    saved.split_whitespace().count() > 1
}

/// `web/secret.js` does the same.
fn derive(lasting: &str, run: &str) -> String {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, lasting.as_bytes()), run.as_bytes());
    let (key, proof) = tag.as_ref().split_at(16);
    format!("{}.{}", HEXLOWER.encode(key), HEXLOWER.encode(proof))
}

fn draw() -> String {
    HEXLOWER.encode(&fresh_random().bytes::<16>())
}

fn is(shown: &[u8], secret: &str) -> bool {
    shown.ct_eq(secret.as_bytes()).into()
}

/// The unspecified IPv6 address takes IPv4 too.
fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    // Or the last peer's connections would keep the port. On Windows they do not, and this would share it.
    socket.set_reuse_address(cfg!(unix))?;
    socket.bind(&address.into())?;
    socket.listen(128)?;
    Ok(socket.into())
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn open(home: &Path, is_handset: bool) -> (Keys, TcpListener) {
        Keys::open(home, Ipv4Addr::LOCALHOST.into(), is_handset).unwrap()
    }

    fn opens(keys: &Keys, secret: &str) -> bool {
        keys.admit("/scene", secret.split('.').next().unwrap().as_bytes()).is_some()
    }

    #[test]
    fn a_key_ends_with_its_run_and_the_lasting_secret_with_its_port() {
        let home = tempfile::tempdir().unwrap();
        let (first, _) = open(home.path(), false);
        while !Keys::are_awaited(home.path()) {
            std::thread::yield_now();
        }
        let found_again = |keys: &Keys| match keys.admit("/run", b"") {
            Some(Greeting::Only(run)) => opens(keys, &derive(first.lasting().unwrap(), &run)),
            _ => panic!("the run's number is no secret"),
        };
        let (second, _holds_the_port) = open(home.path(), false);
        assert!(!opens(&second, &first.fragment()) && found_again(&second));
        assert!(!found_again(&open(home.path(), false).0));
    }

    #[test]
    fn a_browser_that_is_put_out_stays_out_though_no_other_is_paired() {
        let home = tempfile::tempdir().unwrap();
        let (keys, _) = open(home.path(), true);
        let Some(Greeting::Only(secret)) = keys.admit("/pair", keys.fragment().as_bytes()) else {
            panic!("the code pairs")
        };
        keys.unpair().unwrap();
        assert!(!opens(&keys, &secret) && !keys.still_hold(&secret[33..]));
        let (restarted, _) = open(home.path(), true);
        assert!(restarted.port == keys.port && !opens(&restarted, &secret));
    }

    #[test]
    fn a_code_pairs_once_and_puts_the_earlier_browser_out() {
        let home = tempfile::tempdir().unwrap();
        let (keys, _) = open(home.path(), true);
        let pair = |code: &str| match keys.admit("/pair", code.as_bytes())? {
            Greeting::Only(secret) => Some(secret),
            Greeting::Proof(_) => None,
        };
        assert!(!opens(&keys, "") && pair("").is_none());
        let code = keys.fragment();
        assert!(!opens(&keys, &code));
        let first = pair(&code).unwrap();
        assert!(opens(&keys, &first) && pair(&code).is_none());
        let second = pair(&keys.fragment()).unwrap();
        assert!(!opens(&keys, &first) && !keys.still_hold(&first[33..]));
        assert!(opens(&open(home.path(), true).0, &second));
    }
}
