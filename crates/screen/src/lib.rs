//! The screens: the page and the terminal. Both draw one [`Scene`] and send the same [`Gesture`]s, from
//! threads of their own, so neither decides anything and neither can hold up the peer.

#![allow(missing_docs, reason = "most of it is what a screen shows, which `web/scene.d.ts` lists")]

#[cfg(test)]
mod agreement;
mod backlog;
mod board;
pub mod button;
pub mod call_scene;
pub mod desk;
mod gesture;
pub mod notes;
pub mod orders;
mod page;
pub mod qr;
mod repeat;
pub mod scene;
#[cfg(test)]
mod typescript;

use std::ffi::OsStr;
use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use muster_host::control;
use muster_host::lock;
use muster_node::{Handle, Opening, Time};
use muster_session::failure::{Failure, Reason};
use muster_session::hearing::Voice;
use muster_session::names;
use muster_session::ports::SoundPort;
use muster_session::report::Report;
use muster_session::session::{
    CallRequest, ControlRequest, Dial, NewOrder, NoteRequest, OrderRequest, Session, Subscriber,
};
use muster_sound::Sound;
use muster_voice::{Microphone, Talk};
use serde::Serialize;

pub use self::backlog::Backlog;
use self::button::Button;
pub use self::gesture::Gesture;
use self::page::Page;
pub use self::page::{CERTIFICATE, HandsetDoor, Settings, is_paired};
use self::repeat::Repeats;
use self::scene::{LastWords, Scene};

/// How often a screen looks at the peer, besides after each act.
pub const REFRESH: Duration = Duration::from_millis(100);

/// What the screens of one peer share. It starts no thread and opens nothing until one is wanted.
pub struct Screens {
    session: Handle<Session>,
    sound: Option<Arc<Sound>>,
    home: PathBuf,
    page: Mutex<Option<Arc<Page>>>,
    settings: OnceLock<Arc<dyn Settings>>,
    repeats: Repeats,
    /// What the screens are left showing once the session is over.
    ending: OnceLock<Scene>,
}

/// A ticket, as text and as a QR code.
#[derive(Serialize)]
#[cfg_attr(test, derive(ts_rs::TS))]
pub struct Invitation {
    pub call: String,
    pub ticket: String,
    /// Rows of modules, true where dark, with the light margin that scanners need.
    pub modules: Vec<Vec<bool>>,
}

impl Screens {
    pub fn new(session: Handle<Session>, sound: Option<Arc<Sound>>, home: &Path) -> Arc<Self> {
        Arc::new(Self {
            session,
            sound,
            home: home.to_owned(),
            page: Mutex::default(),
            settings: OnceLock::new(),
            repeats: Repeats::default(),
            ending: OnceLock::new(),
        })
    }

    /// Serves the page at once if it is a handset's, or if one may still be open from an earlier peer.
    pub fn begin(
        self: &Arc<Self>,
        settings: Arc<dyn Settings>,
        handset: Option<HandsetDoor>,
    ) -> io::Result<()> {
        self.settings.get_or_init(|| settings);
        match handset {
            Some(_) => *lock(&self.page) = Some(Page::serve(self.clone(), handset)?),
            // Whoever asks for it is told of a failure.
            None => _ = Page::is_awaited(&self.home).then(|| self.page()),
        }
        Ok(())
    }

    /// The page's secret address, which for a handset is a new pairing code. The first call starts to serve it.
    pub fn address(self: &Arc<Self>) -> Result<String, Failure> {
        Ok(self.page()?.new_address()?)
    }

    /// Has the desktop open the page.
    pub fn open_page(self: &Arc<Self>) -> Result<(), Failure> {
        let page = self.page()?;
        with_browser(|browser| page.launch(browser, &self.home))
    }

    /// Shows why the session is over, and returns once the pages have been told.
    pub fn end(&self, failure: Option<&Failure>, words: &LastWords) {
        let notices = [&words.alerts[..], &words.unsent].concat();
        self.ending.get_or_init(|| Scene { notices, ..Scene::ending(failure) });
        let page = lock(&self.page).clone();
        page.iter().for_each(|page| page.linger(failure.is_some()));
    }

    fn page(self: &Arc<Self>) -> Result<Arc<Page>, Failure> {
        let mut page = lock(&self.page);
        let page = match &mut *page {
            Some(page) => page,
            none => none.insert(Page::serve(self.clone(), None)?),
        };
        Ok(page.clone())
    }

    /// None between the peer's last moment and [`Self::end`].
    pub fn scene(&self) -> Option<Scene> {
        if let Some(ending) = self.ending.get() {
            return Some(ending.clone());
        }
        let glance = self.session.call(Session::glance).ok()?;
        let Some(sound) = &self.sound else {
            return Some(Scene::new(&glance, Button::without_sound(), &[], None, Vec::new()));
        };
        let (microphone, chosen, group) = {
            let talk = sound.talk();
            let group = Vec::from_iter(talk.selected().iter().chain(talk.also()).copied());
            (talk.microphone(), talk.selected(), group)
        };
        let state = |id: &_| glance.calls.iter().find(|it| it.0 == *id).map(|it| &it.1);
        let calls = Vec::from_iter(group.iter().map(state));
        let call = calls.first().copied().flatten();
        let urgent = call.is_some_and(|call| call.urgent.contains(&glance.device));
        let button = match call {
            None if chosen.is_some() && glance.ring.is_none() && !glance.is_ending => {
                let id = chosen.map(|id| id.to_string());
                let channel = glance.channels.iter().flatten().find(|it| it.call == id);
                Button::on_a_silent_channel(channel.map(|it| it.channel.as_str()))
            }
            None => Button::without_call(),
            Some(call) if call.hearing.voice == Voice::NoMicrophone => {
                Button::without_microphone(microphone, urgent)
            }
            Some(_) => Button::new(microphone, &calls, urgent, glance.calls.len() > 1),
        };
        let button = Button { call: chosen.map(|id| id.call_id().to_string()), ..button };
        let speaking =
            sound.speaking().map(|all| Vec::from_iter(all.iter().map(ToString::to_string)));
        // While nothing is needed, the page and the devices are let go, and neither is at fault.
        let faults = sound.faults().into_iter().filter(|_| sound.is_needed());
        // A page tells of its own microphone and loudspeaker, also while it is still taking them up.
        let has_page = lock(&self.page).as_ref().is_some_and(|page| page.is_watched());
        let faults = faults.filter(|fault| !(has_page && sound.may_lend(fault.part)));
        let faults = faults.map(|fault| fault.message).chain(self.repeats.notice()).collect();
        let scene = Scene::new(&glance, button, &group, speaking.as_deref(), faults);
        Some(Scene { sound: sound.is_needed(), ..scene })
    }

    pub fn act(&self, act: Gesture) -> Result<Option<Invitation>, Failure> {
        let now = muster_node::now();
        match act {
            // Letting go would end the urgent press, which needs no button.
            Gesture::Press | Gesture::Pedal(true) if self.is_urgent() => {}
            Gesture::Press => self.go_live(now, Talk::press),
            Gesture::Release => self.talk(Talk::release),
            Gesture::Pedal(true) => self.go_live(now, Talk::press_pedal),
            Gesture::Pedal(false) => self.talk(Talk::release_pedal),
            Gesture::Open => self.go_live(now, Talk::open),
            Gesture::Mute => self.talk(Talk::mute),
            Gesture::On(call, act) => {
                let chosen = self.sound.as_ref().and_then(|sound| sound.talk().selected());
                if chosen.is_none_or(|id| id.call_id().to_string() != call) {
                    return Err(Reason::NotPossible
                        .because("the button is on another call now. Look, and try again"));
                }
                return self.act(*act);
            }
            Gesture::Choose(call) => {
                if let Some(id) = self.shown_call(&call)? {
                    self.session.call(move |session, cx| session.choose(cx, id))?;
                }
            }
            Gesture::Also(call, is_on) => {
                if let Some(id) = self.shown_call(&call)? {
                    self.session.call(move |session, cx| session.choose_also(cx, id, is_on))?;
                }
            }
            Gesture::Listen(channel, change) => {
                return self.ask(ControlRequest::Listen(parse(&channel)?, change));
            }
            Gesture::Order(call, order) => {
                return self.ask(ControlRequest::Order { call: Some(call), order });
            }
            // A handset could otherwise have its laptop connect to any address.
            Gesture::Note(_, NoteRequest::Share(to)) if to.gpsd.is_some() || to.cot.is_some() => {
                return Err(Reason::NotPossible.because("only a command can set an address"));
            }
            Gesture::Note(call, request) => {
                let is_message = matches!(request, NoteRequest::SayAgain(_));
                let (request, (sink, reports)) =
                    (ControlRequest::Note { call, request }, Subscriber::new());
                self.session.call(|session, cx| session.serve(cx, request, sink))??;
                is_message.then(|| self.repeats.follow(reports));
            }
            Gesture::Orders(OrderRequest::Send(order), Some(voice)) => {
                let order = NewOrder { voice: Some(voice.into_voice()?), ..order };
                return self.ask(ControlRequest::Orders(OrderRequest::Send(order)));
            }
            Gesture::Orders(request, _) => return self.ask(ControlRequest::Orders(request)),
            // Only a page can show one, and asks for it by itself.
            Gesture::Board => {}
            Gesture::ClearBoard(channel, ids) => {
                return self.ask(ControlRequest::ClearBoard(parse(&channel)?, Some(ids)));
            }
            Gesture::StopWatching => return self.ask(ControlRequest::StopWatching),
            Gesture::Vote { number, yes } => {
                let order =
                    CallRequest::Vote { yes, about: None, to: None, question: Some(number) };
                return self.ask(ControlRequest::Order { call: None, order });
            }
            // Only a page with no call offers it, so this one was sent before the page knew better.
            Gesture::Start if !self.session.call(Session::glance)?.calls.is_empty() => {}
            Gesture::Start => {
                return self.ask(ControlRequest::Call { title: None, ask: false, new: true });
            }
            Gesture::Ticket(text) => return self.ask(ControlRequest::Join(Some(parse(&text)?))),
            Gesture::Join(channel) => {
                let channel = parse(&channel)?;
                self.session.call(move |session, cx| session.join_to_talk(cx, &channel))??;
            }
            Gesture::OpenChannel(channel) => {
                return self.ask(ControlRequest::Channel {
                    channel: parse(&channel)?,
                    opening: Opening::Alone,
                });
            }
            Gesture::Ring(name) => {
                return self.ask(ControlRequest::Dial(Dial::Ring(names::to_ring(&name)?)));
            }
            Gesture::Dial(dial) => return self.ask(ControlRequest::Dial(dial)),
        }
        Ok(None)
    }

    fn board(&self) -> Result<board::TeamBoard, Failure> {
        Ok(board::TeamBoard::new(&self.session.call(Session::board)??))
    }

    fn shown_call(&self, id: &str) -> Result<Option<muster_node::BranchId>, Failure> {
        let calls = self.session.call(Session::glance)?.calls;
        Ok(calls.iter().find(|(_, state)| state.view.call == id).map(|(id, _)| *id))
    }

    /// A repeat of the key, or a microphone that needs no button, changes nothing and is no press.
    fn go_live(&self, now: Time, how: fn(&mut Talk, Time)) {
        self.talk(|talk| {
            let before = talk.microphone();
            how(talk, now);
            if let Some(branch_id) = talk.target().filter(|_| talk.microphone() != before) {
                self.session.post(move |session, cx| session.press(cx, branch_id, now));
            }
        });
    }

    /// An ordinary press finds the microphone closed, and so does not wait for the peer.
    fn is_urgent(&self) -> bool {
        self.sound.as_ref().is_some_and(|sound| sound.talk().microphone() == Microphone::Open)
            && self.session.call(|session, _| session.is_urgent()) == Ok(true)
    }

    fn talk(&self, change: impl FnOnce(&mut Talk)) {
        if let Some(sound) = &self.sound {
            change(&mut sound.talk());
        }
    }

    /// Does not wait for the members: what they make of it shows in later scenes.
    fn ask(&self, request: ControlRequest) -> Result<Option<Invitation>, Failure> {
        let (sink, reports) = Subscriber::new();
        self.session.call(|session, cx| session.serve(cx, request, sink))??;
        match reports.try_recv().as_deref() {
            Ok(Report::Ticket { ticket, call }) => Invitation::new(call, ticket).map(Some),
            _ => Ok(None),
        }
    }
}

/// Has this desktop open the page of the peer that runs on `home`.
pub fn open_page_of(home: &Path) -> Result<(), Failure> {
    let mut address = String::new();
    control::converse(home, &ControlRequest::Page, |report| {
        if let Report::Page { address: given } = report {
            address = given.clone();
        }
        Ok(())
    })?;
    with_browser(|browser| page::start_browser(browser, home, &address).map(drop))
}

fn with_browser(open: impl FnOnce(&OsStr) -> io::Result<()>) -> Result<(), Failure> {
    let trouble = |cause: &dyn Display| {
        let advice = "`muster page` prints its address";
        Reason::Other.because(format!("cannot open the page ({cause}). {advice}"))
    };
    let browser = page::browser().ok_or_else(|| trouble(&"there is no desktop"))?;
    open(&browser).map_err(|error| trouble(&format_args!("{}: {error}", browser.display())))
}

fn parse<T: FromStr<Err: ToString>>(text: &str) -> Result<T, Failure> {
    Vec::from_iter(text.split_whitespace())
        .join(" ")
        .parse()
        .map_err(|error| Reason::NotPossible.because(error))
}

impl Invitation {
    fn new(call: &str, ticket: &str) -> Result<Self, Failure> {
        // Tickets are read in any letter case.
        let modules = crate::qr::modules(&ticket.to_uppercase(), crate::qr::Medium::Screen)?;
        Ok(Self { call: call.to_owned(), ticket: ticket.to_owned(), modules })
    }
}
