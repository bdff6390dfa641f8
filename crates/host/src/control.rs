//! The socket through which commands reach the running peer.
//!
//! A client sends one request as a line of JSON. The peer answers with an empty line, so that the
//! client knows it is awake, then one report a line, and another empty line when it has finished.

use std::fs;
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::path::Path;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use muster_node::{Folder, Handle, Home, Stopped, System, files};
use muster_session::failure::{Failure, Reason};
use muster_session::report::Report;
use muster_session::session::{ControlRequest, Session, Subscriber};
use socket2::Socket;

use crate::{Door, Host, is_readable, is_timeout};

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

/// Ends the failure of a peer that runs, and hangs.
pub const SILENT: &str = "does not answer";

/// Gives the address of the page, which the screens serve.
pub type PageAddress = Arc<dyn Fn() -> Result<String, Failure> + Send + Sync>;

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
            _ if is_timeout(&error) => format!("the peer on {home} {SILENT}"),
            _ => format!("cannot reach the peer on {home}: {error}"),
        })
    };
    let mut lines = send(home, request).map_err(trouble)?.lines();
    loop {
        let line = match lines.next() {
            Some(Err(error)) if is_timeout(&error) => return Err(stalled()),
            line => line.and_then(Result::ok).ok_or(Stopped)?,
        };
        if line.is_empty() {
            return Ok(());
        }
        match serde_json::from_str(&line).map_err(|_| other_version())? {
            Report::Error(failure) => return Err(failure),
            report => match take(report) {
                // A reader's going changes neither a deed nor its status.
                Err(error) if error.kind() == ErrorKind::BrokenPipe => {
                    if request.lasts_until_stopped() {
                        return Ok(());
                    }
                }
                result => result?,
            },
        }
    }
}

fn send(home: &Path, request: &ControlRequest) -> io::Result<BufReader<Socket>> {
    let mut stream = System.enter(&home.join(FOLDER).join(SOCKET), PATIENCE)?;
    stream.write_all((serde_json::to_string(request)? + "\n").as_bytes())?;
    let mut replies = BufReader::new(stream);
    replies.skip_until(b'\n')?;
    replies.get_ref().set_read_timeout(request.waits_for_disk().then_some(DISK_PATIENCE))?;
    Ok(replies)
}

/// Opens the socket. Holding the home shows that any socket already there is a dead peer's.
pub fn listen(host: &dyn Host, home: &Home) -> io::Result<Arc<dyn Door>> {
    Folder::open(home.location().join(FOLDER))?;
    for name in [SOCKET, ROOM] {
        let _ = fs::remove_file(home.path().join(FOLDER).join(name));
    }
    Ok(host.open_door(&home.path().join(FOLDER).join(SOCKET))?.into())
}

/// Removes the socket, if there is one.
pub fn close(home: &Home) {
    let _ = fs::remove_file(home.path().join(FOLDER).join(SOCKET));
    // Without it, only a start on a disk with no free inode fails.
    let _ = files::create_new(&home.path().join(FOLDER).join(ROOM));
}

/// Serves each client on a thread of its own, which holds `busy` until it has finished.
pub fn accept<T: Send + Sync + 'static>(
    door: Arc<dyn Door>,
    session: Handle<Session>,
    page: PageAddress,
    busy: Weak<T>,
) {
    for stream in connections(std::iter::repeat_with(|| door.accept())) {
        let (session, page, busy) = (session.clone(), page.clone(), busy.upgrade());
        let door = door.clone();
        let serve = move || (answer(&*door, stream, &session, &page), busy).0;
        // Without a thread the stream closes, and the client says so.
        let _ = thread::Builder::new().spawn(serve);
    }
}

/// Whether a client has gone, however it went. It sends nothing after its request.
fn has_gone(client: &Socket) -> bool {
    is_readable(client, Duration::ZERO)
}

/// The connections that could be accepted.
pub fn connections<S>(incoming: impl Iterator<Item = io::Result<S>>) -> impl Iterator<Item = S> {
    // Out of descriptors, most likely: trying again at once would only spin.
    let pause = |_: &io::Error| thread::sleep(Duration::from_millis(100));
    incoming.filter_map(move |stream| stream.inspect_err(pause).ok())
}

fn answer(
    door: &dyn Door,
    client: Socket,
    session: &Handle<Session>,
    page: &PageAddress,
) -> io::Result<()> {
    let client = Arc::new(client);
    let mut stream = &*client;
    stream.set_read_timeout(Some(PATIENCE))?;
    door.admit(stream)?;
    let mut line = String::new();
    BufReader::new(stream.take(MAX_REQUEST)).read_line(&mut line)?;
    // The command of a client that has given up must not be carried out.
    if has_gone(stream) {
        return Ok(());
    }
    stream.write_all(b"\n")?;
    let (sink, reports) = Subscriber::new();
    let caller = Arc::downgrade(&client);
    let mut sink = sink.for_client(move || caller.upgrade().is_none_or(|it| has_gone(&it)));
    let request = serde_json::from_str(&line).map_err(|_| other_version());
    let undoing = request.as_ref().ok().and_then(ControlRequest::undoing);
    let outcome = request.and_then(move |request| match request {
        ControlRequest::Page => page().map(|address| _ = sink.send(Report::Page { address })),
        ControlRequest::History => Ok(_ = sink.send(crate::history::report())),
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
fn relay(reports: &Receiver<Arc<Report>>, stream: &Socket) -> io::Result<()> {
    loop {
        match reports.recv_timeout(WATCH) {
            Ok(report) => write(stream, &report)?,
            Err(RecvTimeoutError::Timeout) if has_gone(stream) => {
                return Err(ErrorKind::BrokenPipe.into());
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
    }
}

fn write(mut stream: &Socket, report: &Report) -> io::Result<()> {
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
