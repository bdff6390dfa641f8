//! Who may use the page.
//!
//! Any local user can connect to a loopback port, and any web page can make its browser do so. So
//! a socket needs the key, which is in the address's fragment and is never a cookie: cookies go to
//! every port. `Host` and `Origin` must be the page's own too, which stops a rebound DNS name.

use std::io::{self, ErrorKind, Read};

use httparse::{EMPTY_HEADER, Request, Status};
use tungstenite::handshake::derive_accept_key;

use super::keys::{Greeting, Keys};

/// Browsers send the cookies of every other program on 127.0.0.1 along.
const MAX_REQUEST: usize = 32 * 1024;

pub struct PageGuard {
    host: String,
    /// What `http` and `ws` end in.
    secure: &'static str,
    pub keys: Keys,
}

pub enum PageVerdict {
    File(String),
    /// A WebSocket, and the response that opens it.
    Socket {
        path: String,
        response: String,
        greeting: Greeting,
    },
    Refused,
}

impl PageGuard {
    pub fn new(host: String, is_secure: bool, keys: Keys) -> Self {
        Self { host, secure: if is_secure { "s" } else { "" }, keys }
    }

    pub fn address(&self) -> String {
        format!("{}/#{}", self.origin(), self.keys.fragment())
    }

    fn origin(&self) -> String {
        format!("http{}://{}", self.secure, self.host)
    }

    /// Reads one request. Only a way that `is_open` leads to a socket.
    pub fn judge(&self, mut stream: impl Read, is_open: bool) -> io::Result<PageVerdict> {
        let (mut bytes, mut length) = (vec![0; MAX_REQUEST], 0);
        loop {
            match stream.read(&mut bytes[length..])? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                count => length += count,
            }
            let mut headers = [EMPTY_HEADER; 64];
            let mut request = Request::new(&mut headers);
            match request.parse(&bytes[..length]) {
                Ok(Status::Complete(_)) => return Ok(self.admit(&request, is_open)),
                Ok(Status::Partial) => {}
                Err(_) => return Ok(PageVerdict::Refused),
            }
        }
    }

    fn admit(&self, request: &Request, is_open: bool) -> PageVerdict {
        let header = |name: &str| {
            let header = request.headers.iter().find(|one| one.name.eq_ignore_ascii_case(name));
            header.map(|header| header.value)
        };
        let path = request.path.unwrap_or_default().to_owned();
        if request.method != Some("GET") || header("Host") != Some(self.host.as_bytes()) {
            return PageVerdict::Refused;
        }
        let Some(challenge) = header("Sec-WebSocket-Key") else { return PageVerdict::File(path) };
        // The only header that a page can set on a WebSocket.
        let key = header("Sec-WebSocket-Protocol").unwrap_or_default();
        let is_own = is_open && header("Origin") == Some(self.origin().as_bytes());
        let Some(greeting) = is_own.then(|| self.keys.admit(&path, key)).flatten() else {
            return PageVerdict::Refused;
        };
        let response = format!(
            "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
             Sec-WebSocket-Accept: {}\r\nSec-WebSocket-Protocol: {}\r\n\r\n",
            derive_accept_key(challenge),
            String::from_utf8_lossy(key),
        );
        PageVerdict::Socket { path, response, greeting }
    }

    /// A whole response. It lets the page load only its own files, and no other page embed it.
    pub fn response(&self, status: &str, kind: &str, body: &[u8]) -> Vec<u8> {
        let charset = if kind.starts_with("application/") { "" } else { "; charset=utf-8" };
        let head = format!(
            "HTTP/1.1 {status}\r\n\
             Content-Type: {kind}{charset}\r\n\
             Content-Length: {}\r\n\
             Content-Security-Policy: default-src 'none'; script-src 'self'; style-src 'self'; \
             img-src 'self'; connect-src ws{1}://{2} http{1}://{2}/icon.svg; base-uri 'none'; \
             form-action 'none'; frame-ancestors 'none'\r\n\
             Cross-Origin-Opener-Policy: same-origin\r\n\
             Cross-Origin-Resource-Policy: same-origin\r\n\
             X-Content-Type-Options: nosniff\r\n\
             Referrer-Policy: no-referrer\r\n\
             Cache-Control: no-store\r\n\
             Connection: close\r\n\r\n",
            body.len(),
            self.secure,
            self.host,
        );
        [head.as_bytes(), body].concat()
    }
}
