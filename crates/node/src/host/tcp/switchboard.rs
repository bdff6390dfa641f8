//! The thread that has all the connections. With none it sleeps for good.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError};
use std::task::Waker;
use std::time::Duration;

use mio::{Events, Interest, Poll, Token};
use muster_base::{Bucket, ms};

use super::listeners::Listeners;
use super::stream::Stream;
use super::{MAX_WAITING, News, Order, StreamId};
use crate::{StreamAddress, Time, fresh_random, now};

const ALARM: Token = Token(0);
const LISTENERS: Token = Token(1);
/// How often a connection is seen to that waits for no event, and how often the rest are.
const TICK: Duration = ms(20);
const SWEEP: Duration = ms(1_000);
/// Each costs a handshake, for which the others' voice waits.
type Admissions = Bucket<32, 1_000>;

pub struct Switchboard {
    poll: Poll,
    /// A ring would be lost with it.
    _alarm: Arc<mio::Waker>,
    orders: Receiver<Order>,
    news: SyncSender<News>,
    bell: Waker,
    listeners: Listeners,
    /// Whether a listener may have a connection waiting.
    is_called: bool,
    admissions: Admissions,
    room: usize,
    streams: BTreeMap<Token, Stream>,
    tokens: BTreeMap<StreamId, Token>,
    last_token: Token,
    /// It starts anywhere, so that two carriers hardly ever know two devices by one address.
    serial: u16,
    /// Those to pump in this wake, and those to pump at the next tick.
    ready: BTreeSet<Token>,
    busy: BTreeSet<Token>,
    ticked_at: Time,
    swept_at: Time,
}

impl Switchboard {
    /// With what makes it read its orders.
    pub fn new(
        orders: Receiver<Order>,
        news: SyncSender<News>,
        bell: Waker,
    ) -> io::Result<(Self, Arc<mio::Waker>)> {
        let poll = Poll::new()?;
        let alarm = Arc::new(mio::Waker::new(poll.registry(), ALARM)?);
        let (listeners, is_called, admissions, room, streams, tokens) = Default::default();
        let (ready, busy, ticked_at, swept_at) = Default::default();
        let switchboard = Self {
            poll,
            _alarm: alarm.clone(),
            orders,
            news,
            bell,
            listeners,
            is_called,
            admissions,
            room,
            streams,
            tokens,
            last_token: LISTENERS,
            serial: u16::from_le_bytes(fresh_random().bytes()),
            ready,
            busy,
            ticked_at,
            swept_at,
        };
        Ok((switchboard, alarm))
    }

    /// Until nobody can give it orders.
    pub fn run(mut self) {
        let mut events = Events::with_capacity(256);
        loop {
            let limit = match self.is_called || !self.busy.is_empty() {
                true => Some(self.ticked_at + TICK - now()),
                false => (!self.streams.is_empty()).then_some(SWEEP),
            };
            // It fails only for a signal.
            let _ = self.poll.poll(&mut events, limit);
            let now = now();
            for token in events.iter().map(|event| event.token()) {
                self.is_called |= token == LISTENERS;
                self.streams.get_mut(&token).into_iter().for_each(Stream::handle_event);
                self.ready.insert(token);
            }
            for _ in 0..MAX_WAITING {
                match self.orders.try_recv() {
                    Ok(order) => self.obey(now, order),
                    Err(TryRecvError::Empty) => break,
                    Err(TryRecvError::Disconnected) => return,
                }
            }
            self.pump(now);
            self.accept(now);
        }
    }

    fn obey(&mut self, now: Time, order: Order) {
        match order {
            Order::Listen(listeners, room) => {
                (self.listeners, self.room) = (listeners, room);
                self.listeners.register(self.poll.registry(), LISTENERS);
            }
            Order::SetSources(all) => {
                self.listeners.set_sources(self.poll.registry(), LISTENERS, &all);
            }
            // One that cannot be begun is one more that does not answer.
            Order::Dial(id, from, to) => {
                _ = Stream::dial(now, StreamId::Dialled(id), from, to).map(|it| self.add(it));
            }
            Order::Close(id) => self.remove(StreamId::Dialled(id)),
            Order::Send(id, made_at, datagram) => {
                let Some(token) = self.tokens.get(&id) else { return };
                self.streams.get_mut(token).expect("it has a token").send(made_at, datagram);
                self.ready.insert(*token);
            }
        }
    }

    fn pump(&mut self, now: Time) {
        if now - self.ticked_at >= TICK {
            self.ticked_at = now;
            self.ready.append(&mut self.busy);
        }
        let (mut ended, mut has_news) = (Vec::new(), false);
        let mut tell = |news| has_news |= self.news.try_send(news).is_ok();
        for token in std::mem::take(&mut self.ready) {
            let Some(stream) = self.streams.get_mut(&token) else { continue };
            match stream.pump(now, &mut tell) {
                Ok(is_busy) => self.busy.extend(is_busy.then_some(token)),
                Err(_) => ended.push(stream.id),
            }
        }
        if now - self.swept_at >= SWEEP {
            self.swept_at = now;
            ended.extend(self.streams.values().filter(|it| it.has_ended(now)).map(|it| it.id));
        }
        for id in &ended {
            let StreamId::Dialled(id) = id else { continue };
            tell(News::Closed(*id));
        }
        ended.into_iter().for_each(|id| self.remove(id));
        if has_news {
            self.bell.wake_by_ref();
        }
    }

    /// A failure may leave a connection waiting, which is tried again within the same bound.
    fn accept(&mut self, now: Time) {
        while self.is_called && self.admissions.level(now) > 0 {
            let callers = Vec::from_iter(self.listeners.accept());
            self.is_called = !callers.is_empty();
            for caller in callers {
                self.admissions.take(now, 1);
                let Ok((socket, from)) = caller else { continue };
                if self.make_room() {
                    let id = self.name(from.ip());
                    _ = Stream::accept(now, id, socket).map(|stream| self.add(stream));
                }
            }
        }
    }

    /// No client gives way. The oldest stranger of the host that has the most does, so that a few hosts
    /// cannot keep the rest out.
    fn make_room(&mut self) -> bool {
        if self.streams.len() >= self.room {
            let strangers = self.streams.values().filter_map(|it| {
                let StreamId::Accepted(at) = it.id else { return None };
                Some((at.address().ip(), it.stranger_until()?, it.id))
            });
            let mut strangers = Vec::from_iter(strangers);
            strangers.sort_unstable();
            let hosts = strangers.chunk_by(|one, other| one.0 == other.0);
            let worst = hosts.max_by_key(|all| (all.len(), std::cmp::Reverse(all[0].1)));
            worst.into_iter().for_each(|all| self.remove(all[0].2));
        }
        self.streams.len() < self.room
    }

    fn name(&mut self, from: IpAddr) -> StreamId {
        loop {
            // Port 0 is nobody's.
            self.serial = self.serial.wrapping_add(1).max(1);
            let id = StreamId::Accepted(StreamAddress::new(from, self.serial));
            if !self.tokens.contains_key(&id) {
                return id;
            }
        }
    }

    fn add(&mut self, mut stream: Stream) {
        self.last_token.0 += 1;
        let (token, both) = (self.last_token, Interest::READABLE | Interest::WRITABLE);
        if self.poll.registry().register(&mut stream.socket, token, both).is_ok() {
            self.tokens.insert(stream.id, token);
            self.streams.insert(token, stream);
        }
    }

    fn remove(&mut self, id: StreamId) {
        self.tokens.remove(&id).and_then(|token| self.streams.remove(&token));
    }
}
