//! The socket through which commands reach the running peer.
//!
//! A client sends one request as a line of JSON. The peer answers with an empty line, so that the
//! client knows it is awake, then one report a line, and another empty line when it has finished.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use muster_node::{Folder, Handle, Home, Stopped, short_path};

use crate::failure::{Failure, Reason};
use crate::report::Report;
use crate::screen::Screens;
use crate::session::{ControlRequest, Session, Subscriber};

/// Only the owner can enter this folder, whatever the mode of the home around it.
pub const FOLDER: &str = "run";
const SOCKET: &str = "control";
/// An empty file, which keeps an inode for the socket while no peer runs.
const ROOM: &str = "room";
/// Enough for the longest message of `say`.
const MAX_REQUEST: u64 = 16 << 20;
/// How long either end waits for the other's first line.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long a client or an exit waits for the peer's disk, which may have stalled for good.
pub const DISK_PATIENCE: Duration = Duration::from_secs(15);
/// How soon the peer notices that a waiting client has gone.
const WATCH: Duration = Duration::from_millis(100);

/// Has the peer that runs on `home` carry out `request`, and gives each report to `take`.
pub fn converse(
    home: &Path,
    request: &ControlRequest,
    mut take: impl FnMut(Report) -> io::Result<()>,
) -> Result<(), Failure> {
    let trouble = |error: io::Error| {
        let home = home.display();
        Reason::NoPeer.because(match error.kind() {
            ErrorKind::NotFound | ErrorKind::ConnectionRefused => {
                format!("no peer is running on {home}: `muster up`, `call` or `join` starts one")
            }
            ErrorKind::WouldBlock => format!("the peer on {home} does not answer"),
            _ => format!("cannot reach the peer on {home}: {error}"),
        })
    };
    let mut lines = send(home, request).map_err(trouble)?.lines();
    loop {
        let line = match lines.next() {
            Some(Err(error)) if error.kind() == ErrorKind::WouldBlock => return Err(stalled()),
            line => line.and_then(Result::ok).ok_or(Stopped)?,
        };
        if line.is_empty() {
            return Ok(());
        }
        match serde_json::from_str(&line).map_err(|_| other_version())? {
            Report::Error(failure) => return Err(failure),
            report => match take(report) {
                Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
                result => result?,
            },
        }
    }
}

fn send(home: &Path, request: &ControlRequest) -> io::Result<BufReader<UnixStream>> {
    let mut stream = at_socket(home, UnixStream::connect)?;
    stream.write_all((serde_json::to_string(request)? + "\n").as_bytes())?;
    stream.set_read_timeout(Some(PATIENCE))?;
    let mut replies = BufReader::new(stream);
    replies.skip_until(b'\n')?;
    replies.get_ref().set_read_timeout(request.waits_for_disk().then_some(DISK_PATIENCE))?;
    Ok(replies)
}

/// Opens the socket. Holding the home shows that any socket already there is a dead peer's.
pub fn listen(home: &Home) -> io::Result<UnixListener> {
    Folder::open(home.path().join(FOLDER))?;
    for name in [SOCKET, ROOM] {
        let _ = fs::remove_file(home.path().join(FOLDER).join(name));
    }
    at_socket(home.path(), UnixListener::bind)
}

/// Removes the socket, if there is one.
pub fn close(home: &Home) {
    let _ = fs::remove_file(home.path().join(FOLDER).join(SOCKET));
    // Without it, only a start on a disk with no free inode fails.
    let mut room = File::options();
    let _ = room.write(true).create_new(true).mode(0o600).open(home.path().join(FOLDER).join(ROOM));
}

/// Serves each client on a thread of its own, which holds `busy` until it has finished.
pub fn accept<T: Send + Sync + 'static>(
    listener: UnixListener,
    session: Handle<Session>,
    screens: Arc<Screens>,
    busy: Weak<T>,
) {
    for stream in connections(listener.incoming()) {
        let (session, screens, busy) = (session.clone(), screens.clone(), busy.upgrade());
        // Without a thread the stream closes, and the client says so.
        let _ = thread::Builder::new().spawn(move || (answer(stream, &session, &screens), busy).0);
    }
}

/// The connections that could be accepted.
pub fn connections<S>(incoming: impl Iterator<Item = io::Result<S>>) -> impl Iterator<Item = S> {
    // Out of descriptors, most likely: trying again at once would only spin.
    let pause = |_: &io::Error| thread::sleep(Duration::from_millis(100));
    incoming.filter_map(move |stream| stream.inspect_err(pause).ok())
}

fn answer(client: UnixStream, session: &Handle<Session>, screens: &Arc<Screens>) -> io::Result<()> {
    let client = Arc::new(client);
    let mut stream = &*client;
    stream.set_read_timeout(Some(PATIENCE))?;
    let mut line = String::new();
    BufReader::new(stream.take(MAX_REQUEST)).read_line(&mut line)?;
    // This fails if the client has given up, and its command must then not be carried out.
    stream.write_all(b"\n")?;
    let (sink, reports) = Subscriber::new();
    let mut sink = sink.for_client(&client);
    let request = serde_json::from_str(&line).map_err(|_| other_version());
    let undoing = request.as_ref().ok().and_then(ControlRequest::undoing);
    let outcome = request.and_then(move |request| match request {
        ControlRequest::Page => {
            screens.address().map(|address| _ = sink.send(Report::Page { address }))
        }
        request => session.call(|session, cx| session.serve(cx, request, sink))?,
    });
    let relayed = match outcome {
        Ok(()) => relay(&reports, stream),
        Err(failure) => Ok(write(stream, &Report::Error(failure))?),
    };
    if let Some(undoing) = undoing.filter(|_| relayed.is_err()) {
        session.post(|session, cx| drop(session.serve(cx, undoing, Subscriber::new().0)));
    }
    stream.write_all(b"\n")
}

/// Passes on every report. Fails as soon as the client has gone, however it went.
fn relay(reports: &Receiver<Arc<Report>>, mut stream: &UnixStream) -> io::Result<()> {
    loop {
        match reports.recv_timeout(WATCH) {
            Ok(report) => write(stream, &report)?,
            // Writing nothing fails too, once the other end is closed.
            Err(RecvTimeoutError::Timeout) => _ = stream.write(&[])?,
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
    }
}

fn write(mut stream: &UnixStream, report: &Report) -> io::Result<()> {
    stream.write_all((serde_json::to_string(report)? + "\n").as_bytes())
}

fn stalled() -> Failure {
    Reason::BadHome.because(format!(
        "the running peer has taken that, but its disk has not answered in {DISK_PATIENCE:?}: until \
         it does, a restart would undo it"
    ))
}

fn other_version() -> Failure {
    Reason::Other.because("the running peer is another version of Muster")
}

/// A socket's path holds 107 bytes at most, so a deep folder is named through its descriptor.
fn at_socket<T>(home: &Path, open: impl Fn(PathBuf) -> io::Result<T>) -> io::Result<T> {
    let folder = home.join(FOLDER);
    if SocketAddr::from_pathname(folder.join(SOCKET)).is_ok() {
        return open(folder.join(SOCKET));
    }
    let folder = File::open(folder)?;
    open(short_path(&folder).join(SOCKET))
}
