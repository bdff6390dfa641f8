//! A page's acts, each carried out once and in order, and what must be undone when it goes.
//!
//! A handset's network loses packets, and TCP then holds acts back for seconds. So its page repeats
//! them beside its sound, and a socket that it has given up has no more say.

use std::sync::Mutex;

use muster_host::lock;
use muster_session::session::{CallRequest, Dial, Session};

use super::sockets::{ToPage, words_for};
use crate::{Backlog, Gesture, Screens};

const REPLACED: &str = "This handset is open in a newer window. Use that, or load this one again.";

/// What has been done through one socket. A handset has one of these, for its newest.
#[derive(Default)]
pub struct Doings {
    socket: u64,
    /// How many of its acts have been carried out.
    done: u64,
    /// What the page has yet to be told of them.
    replies: Vec<ToPage<'static>>,
    pressed: bool,
    opened: bool,
    /// A ring opens the microphone by itself, and only later.
    dialled: bool,
    backlog: Option<Backlog>,
}

/// One socket's turn to act. Its end closes the microphone, since nothing is left to show it.
pub struct Turn<'a> {
    doings: &'a Mutex<Doings>,
    screens: &'a Screens,
    socket: u64,
    /// How many acts have come by the socket itself.
    read: u64,
}

impl<'a> Turn<'a> {
    /// Ends that of any earlier socket.
    pub fn begin(doings: &'a Mutex<Doings>, screens: &'a Screens) -> Self {
        Self { socket: lock(doings).start_over(screens), doings, screens, read: 0 }
    }

    /// Every scene that follows it shows what has come of those acts.
    pub fn receipt(&self) -> ToPage<'static> {
        ToPage::Receipt { socket: self.socket, done: self.read }
    }

    /// Takes the socket's next act, if one has come, and gives what the page is to be told.
    pub fn take(&mut self, act: Option<Gesture>) -> Vec<ToPage<'static>> {
        let mut doings = lock(self.doings);
        if doings.socket != self.socket {
            return Vec::from_iter(act.map(|_| ToPage::Problem(REPLACED.into())));
        }
        doings.note_look(act.is_some());
        if let Some(act) = act {
            self.read += 1;
            doings.take(self.screens, self.socket, [(self.read, act)]);
            doings.replies.push(self.receipt());
        }
        std::mem::take(&mut doings.replies)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut doings = lock(self.doings);
        if doings.socket == self.socket {
            doings.start_over(self.screens);
        }
    }
}

impl Doings {
    /// Carries out those of a `socket`'s numbered `acts` that are next. Gives how many are done.
    pub fn take(
        &mut self,
        screens: &Screens,
        socket: u64,
        acts: impl IntoIterator<Item = (u64, Gesture)>,
    ) -> Option<u64> {
        (socket == self.socket).then_some(())?;
        for (number, act) in acts {
            if number == self.done + 1 {
                self.done = number;
                self.note(&act);
                let outcome = self.note_look(true).admit(&act).and_then(|()| match act {
                    Gesture::Board => screens.board().map(|it| Some(ToPage::Board(it))),
                    act => screens.act(act).map(|it| it.map(ToPage::Invitation)),
                });
                self.replies.extend(match outcome {
                    Ok(reply) => reply,
                    Err(failure) => Some(ToPage::Problem(words_for(&failure))),
                });
            }
        }
        Some(self.done)
    }

    fn note_look(&mut self, has_found: bool) -> &Backlog {
        let now = muster_node::now();
        let backlog = self.backlog.get_or_insert(Backlog::new(now));
        backlog.note_look(now, has_found);
        backlog
    }

    fn note(&mut self, act: &Gesture) {
        match act {
            Gesture::On(_, act) => self.note(act),
            Gesture::Press => self.pressed = true,
            Gesture::Release => self.pressed = false,
            Gesture::Open
            | Gesture::Order(_, CallRequest::Urgent | CallRequest::Talk | CallRequest::TalkOn) => {
                self.opened = true
            }
            Gesture::Mute => self.opened = false,
            Gesture::Ring(_) | Gesture::Dial(Dial::Ring(_) | Dial::Answer(_)) => {
                self.dialled = true
            }
            _ => {}
        }
    }

    /// Gives the number of the next socket.
    fn start_over(&mut self, screens: &Screens) -> u64 {
        if self.dialled {
            let _ = screens.session.call(Session::desert_ring);
        }
        if self.pressed || self.opened || self.dialled {
            let _ = (screens.act(Gesture::Mute), screens.act(Gesture::Release));
        }
        *self = Self { socket: self.socket + 1, ..Self::default() };
        self.note_look(false);
        self.socket
    }
}
