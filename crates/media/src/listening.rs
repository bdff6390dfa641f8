//! The receiving half: play each frame once, and keep those that came before their view.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use muster_link::{Incarnation, Time, ms};
use muster_membership::ViewNumber;

use crate::frame::Header;
use crate::keychain::{Keychain, Opening};
use crate::media::{Context, MediaEvent};
use crate::packet::Item;
use crate::window::Window;

/// The most frames that wait for their view: a third of a second with 60 talking.
const MAX_EARLY: usize = 1_024;
/// How long a frame waits for its view.
const KEEP_EARLY: Duration = ms(2_000);
/// How often a speaker is told, and our owner too, that we are behind.
const REPEAT_BEHIND: Duration = ms(50);

/// What we hear.
#[derive(Default)]
pub struct Listening {
    speakers: BTreeMap<Incarnation, Speaker>,
    /// Frames that came before their key or certificate, oldest first.
    early: VecDeque<Early>,
    /// When [`MediaEvent::Behind`] was last given out.
    behind_at: Option<Time>,
    /// The newest view whose staged key was used, and when it first was.
    uncertified: Option<(ViewNumber, Time)>,
}

#[derive(Default)]
struct Speaker {
    played: Window,
    /// The view that it used and whose key we lack, and when we last told it so.
    lacking: Option<(ViewNumber, Time)>,
}

struct Early {
    at: Time,
    from: Incarnation,
    header: Header,
    sframe: Vec<u8>,
}

impl Listening {
    pub fn handle_frame(&mut self, cx: &mut Context, from: Incarnation, sframe: &[u8]) {
        let Some(header) = Header::read(sframe) else { return };
        match self.play(cx, from, header, sframe) {
            Wait::Nothing => self.check_lag(cx, from, header.view),
            wait => {
                if self.early.len() == MAX_EARLY {
                    self.early.pop_front();
                }
                self.early.push_back(Early { at: cx.now, from, header, sframe: sframe.to_vec() });
                self.report_behind(cx, from, header.view);
                if wait == Wait::Key {
                    self.ask_for_older_key(cx, from, header.view);
                }
            }
        }
    }

    /// Tries the waiting frames again, after news of views or keys.
    pub fn handle_keys(&mut self, cx: &mut Context) {
        for early in std::mem::take(&mut self.early) {
            if self.play(cx, early.from, early.header, &early.sframe) != Wait::Nothing {
                self.early.push_back(early);
            }
        }
    }

    fn play(&mut self, cx: &mut Context, from: Incarnation, header: Header, sframe: &[u8]) -> Wait {
        let (seat, frame) = match cx.keys.open(&from, header, sframe) {
            Opening::Opened(seat, frame) => (seat, frame),
            Opening::NoKey => return Wait::Key,
            Opening::NoCertificate => return Wait::Certificate,
            Opening::Refused => return Wait::Nothing,
        };
        let speaker = self.speakers.entry(seat.incarnation).or_default();
        if speaker.lacking.take_if(|(lacked, _)| *lacked <= header.view).is_some() {
            cx.send(seat.incarnation, Item::CaughtUp);
        }
        if speaker.played.insert(frame.sequence) {
            cx.events.push_back(MediaEvent::Play(seat.device, frame));
        }
        Wait::Nothing
    }

    /// A frame that plays can still show that we are behind: it is under a key that is only staged,
    /// or under the older key that we asked for.
    fn check_lag(&mut self, cx: &mut Context, from: Incarnation, view: ViewNumber) {
        if view > cx.keys.certified_number() {
            self.uncertified.take_if(|(staged, _)| *staged <= cx.keys.certified_number());
            // The certificate is usually just behind the first frame.
            if cx.now - self.uncertified.get_or_insert((view, cx.now)).1 >= REPEAT_BEHIND {
                self.report_behind(cx, from, view);
            }
        }
        let Some(speaker) = self.speakers.get_mut(&from) else { return };
        speaker.lacking.take_if(|(lacked, _)| Some(*lacked) <= cx.keys.newest_key());
        if let Some((lacked, _)) = speaker.lacking {
            self.report_behind(cx, from, lacked);
            self.ask_for_older_key(cx, from, lacked);
        }
    }

    fn report_behind(&mut self, cx: &mut Context, peer: Incarnation, view: ViewNumber) {
        if self.behind_at.is_none_or(|at| cx.now - at >= REPEAT_BEHIND) {
            self.behind_at = Some(cx.now);
            cx.events.push_back(MediaEvent::Behind(peer, view));
        }
    }

    fn ask_for_older_key(&mut self, cx: &mut Context, peer: Incarnation, lacked: ViewNumber) {
        let Some(holds) = cx.keys.newest_key().filter(|_| cx.keys.knows(&peer)) else { return };
        let lacking = &mut self.speakers.entry(peer).or_default().lacking;
        if lacking.is_none_or(|(_, told_at)| cx.now - told_at >= REPEAT_BEHIND) {
            *lacking = Some((lacked, cx.now));
            cx.send(peer, Item::Holds(holds));
        }
    }

    /// Forgets stale frames, and speakers none of whose frames could be opened again.
    pub fn expire(&mut self, now: Time, keys: &Keychain) {
        self.early.retain(|early| now - early.at < KEEP_EARLY);
        self.speakers.retain(|peer, _| keys.knows(peer));
    }
}

/// What a frame still needs.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Wait {
    Nothing,
    Key,
    Certificate,
}
