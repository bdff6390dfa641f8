//! The loop that gives a [`Peer`] a socket, a disk and a clock.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};

use super::app::{App, Context, Handle, Task};
use super::pace::Pace;
use crate::{Action, CallId, Disk, Peer, Store, Time, Transmit, Write};

/// Runs a peer and its application on one thread. A second thread writes to disk, so audio never
/// waits for a sync. [`crate::Node`] sets one up in the usual way.
pub struct Driver<S, A> {
    peer: Peer,
    socket: S,
    app: A,
    handle: Handle<A>,
    tasks: Receiver<Task<A>>,
    /// A write, or none to forget the call.
    writes: Sender<(CallId, Option<Write>)>,
    writer: JoinHandle<()>,
    outgoing: Vec<Transmit>,
    pace: Pace,
}

/// Carries datagrams. The driver sleeps on its descriptor, which may change between wakes.
pub trait Socket: AsFd {
    /// Passes on what has arrived, without waiting. Called when the descriptor may be `readable`, or
    /// the time of [`Self::poll_timeout`] has come.
    fn receive(&mut self, now: Time, readable: bool, each: &mut dyn FnMut(SocketAddr, &mut [u8]));
    /// Empties `batch` onto the network, without waiting. Called at the end of every wake.
    fn send(&mut self, now: Time, batch: &mut Vec<Transmit>);
    /// When a socket that holds datagrams back needs a wake.
    fn poll_timeout(&self) -> Option<Time> {
        None
    }
    /// Where others can reach the socket, if that has changed. Called in every wake.
    fn poll_addresses(&mut self, _now: Time) -> Option<Vec<SocketAddr>> {
        None
    }
}

impl<S: Socket, A: App> Driver<S, A> {
    /// Takes a peer that [`Store::restore`] has returned to its calls.
    pub fn new<D: Disk + Send + 'static>(
        peer: Peer,
        socket: S,
        store: Store<D>,
        app: A,
    ) -> io::Result<Self> {
        let (handle, tasks) = Handle::new()?;
        let (writes, queue) = mpsc::channel();
        let driver = handle.clone();
        let writer = thread::Builder::new().name("muster-disk".into());
        let writer = writer.spawn(move || write_all(store, queue, driver))?;
        let (outgoing, pace) = Default::default();
        Ok(Self { peer, socket, app, handle, tasks, writes, writer, outgoing, pace })
    }

    /// The way in for other threads.
    pub fn handle(&self) -> Handle<A> {
        self.handle.clone()
    }

    /// Runs until [`Context::stop`], then waits for the writes under way.
    pub fn run(mut self) -> io::Result<A> {
        // Whatever the peer was told before now may have left it something to do.
        self.handle.bell().ring();
        while self.wake()? {}
        drop((self.writes, self.tasks));
        self.writer.join().map_err(|_| io::Error::other("the disk thread panicked"))?;
        Ok(self.app)
    }

    /// Sleeps once, and does all that is then due. Returns whether to go on.
    fn wake(&mut self) -> io::Result<bool> {
        let next_read = self.pace.next_read();
        let socket_timer = next_read.or(self.socket.poll_timeout());
        let timers = [self.peer.poll_timeout(), self.app.poll_timeout(), socket_timer];
        let limit = timers.into_iter().flatten().min().map(|due| due - self.app.now());
        let socket = next_read.is_none().then(|| self.socket.as_fd());
        let ready = self.handle.bell().sleep(socket, self.app.input(), limit)?;

        let now = self.app.now();
        let is_due = |timer: Option<Time>| timer.is_some_and(|due| due <= now);
        let mut cx = Context::new(now, &mut self.peer);
        if let Some(addresses) = self.socket.poll_addresses(now) {
            cx.peer.set_addresses(addresses);
        }
        let readable = ready.socket || next_read.is_some();
        if readable || is_due(self.socket.poll_timeout()) {
            let mut datagrams = 0;
            self.socket.receive(now, readable, &mut |from, datagram| {
                datagrams += 1;
                cx.peer.handle_datagram(now, from, datagram);
            });
            self.pace.handle_read(now, datagrams);
        }
        if ready.bell {
            self.tasks.try_iter().for_each(|task| task(&mut self.app, &mut cx));
        }
        if ready.input {
            self.app.handle_input(&mut cx);
        }
        if is_due(self.app.poll_timeout()) {
            self.app.handle_timeout(&mut cx);
        }
        if is_due(cx.peer.poll_timeout()) {
            cx.peer.handle_timeout(now);
        }
        while let Some(action) = cx.peer.poll_action(now) {
            if !self.app.permits(&mut cx, &action) {
                continue;
            }
            self.pace.handle_action(now, &action);
            let write = match action {
                Action::Save(call, write) => (call, Some(write)),
                Action::Forget(call) => (call, None),
                Action::Send(transmit) => {
                    self.outgoing.push(transmit);
                    continue;
                }
                action => {
                    self.app.handle_action(&mut cx, action);
                    continue;
                }
            };
            self.writes.send(write).map_err(|_| io::Error::other("the disk thread has ended"))?;
        }
        self.socket.send(now, &mut self.outgoing);
        Ok(!cx.stopping())
    }
}

fn write_all<A: App>(
    mut store: Store<impl Disk>,
    writes: Receiver<(CallId, Option<Write>)>,
    driver: Handle<A>,
) {
    for (call, write) in writes {
        let Some(write) = write else {
            // A record that outlives its call is like an old disk, which the protocol allows for.
            let _ = store.forget(call);
            continue;
        };
        let result = store.save(call, &write);
        driver.post(move |app, cx| {
            app.handle_saved(cx, call, &result);
            cx.peer.handle_saved(cx.now, call, result.is_ok());
        });
    }
}
