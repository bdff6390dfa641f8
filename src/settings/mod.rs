//! What a person can change of the device itself from its page, so that nobody needs a terminal.

mod buttons;
mod deputy;
mod handsets;
mod loss;
mod scan;
mod shift;
mod walk_in;

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use muster_host::lock;
use muster_node::{Handle, Home, Name};
use muster_screen::{Screens, Settings};
use muster_session::failure::{Failure, Reason};
use muster_session::session::{ControlRequest, NoteRequest, Session, Subscriber};
use serde::Deserialize;
use serde_json::{Value, json};

use self::buttons::{Buttons, Role};
pub use self::handsets::{Carrying, Handsets, follow_laptop, removal, root_of};
pub use self::loss::Loss;
pub use self::scan::read_code;
pub use self::shift::{ShiftChange, is_restarted, restart};

/// For a device that is about to be no more, since nobody else could. It fails if there is none.
const END_ROLL_CALL: ControlRequest =
    ControlRequest::Note { call: None, request: NoteRequest::EndRollCall };

pub struct DeviceSettings {
    home: PathBuf,
    session: Handle<Session>,
    /// Whether the peer stays up with no call. Only such a one starts again as somebody else.
    stays_up: bool,
    has_card: bool,
    is_deputy: bool,
    is_walk_in: bool,
    /// What to do once the peer has stopped.
    change: Mutex<Option<ShiftChange>>,
    handsets: Option<Handsets>,
    buttons: Option<Arc<Buttons>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Act {
    /// Become the device of the card in this text.
    Card(String),
    /// Refuse now what would be refused once the person has confirmed it.
    MayEndShift,
    EndShift,
    /// Carry a handset for the person of this name.
    AddHandset(String),
    /// Offer the handset with this id to a browser.
    Pair(String),
    RemoveHandset(String),
    /// Take the next key that goes down.
    PickButton(Role),
    StopPicking,
    ForgetButton(Role),
    Deputy(deputy::DeputyAct),
    /// Wait for a deputy, under a new code.
    ShowCode,
    HideCode,
    /// Become the device with this id, for which a deputy offers a card.
    TakeOffer(String),
    /// Do that, if it loses just what the person has been told in these words.
    Anyway(Box<Act>, String),
}

impl DeviceSettings {
    /// A handset has no `handsets` of its own, and no `screens` for buttons to act on.
    pub fn new(
        home: &Home,
        session: Handle<Session>,
        stays_up: bool,
        handsets: Option<Handsets>,
        screens: Option<Arc<Screens>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            home: home.path().to_owned(),
            session,
            stays_up,
            has_card: home.card().is_some(),
            is_deputy: home.card().is_some_and(muster_node::Card::is_deputy),
            is_walk_in: home.card().is_some_and(|it| it.credential().vouched_by().is_some()),
            change: Mutex::default(),
            handsets,
            buttons: screens.and_then(|screens| Buttons::start(home.path(), screens)),
        })
    }

    /// Has the handsets hang up, and returns what the person asked to follow the peer's end.
    pub fn finish(&self) -> Option<ShiftChange> {
        self.handsets.iter().for_each(Handsets::stop);
        lock(&self.change).take()
    }

    fn change_shift(&self, change: ShiftChange, told: &str) -> Result<Value, Failure> {
        if let Some(words) = self.allow(&change)?.words().filter(|it| it != told) {
            return Ok(json!({"loss": words}));
        }
        lock(&self.change).get_or_insert(change);
        self.session.post(|it, cx| drop(it.serve(cx, END_ROLL_CALL, Subscriber::new().0)));
        self.session.post(Session::hang_up_all);
        Ok(json!({"restarting": true}))
    }

    /// What `change` would lose, if it can be made at all.
    fn allow(&self, change: &ShiftChange) -> Result<Loss, Failure> {
        let loss = Loss::of_running(&self.home)?;
        let problem = match change {
            // Nobody could cancel it afterwards.
            _ if loss.has_alert => "your alert still stands: cancel it first",
            _ if !self.stays_up => {
                "this device was started for one call: start it with `muster up`"
            }
            ShiftChange::Begin(_) if !self.may_walk_in() => {
                "this device has a card: end the shift first"
            }
            ShiftChange::End if !self.has_card => "this device has no card",
            _ if self.handsets.as_ref().is_some_and(|it| !it.is_empty()) => {
                "the handsets' members know this laptop by its present name: remove them first"
            }
            _ => return Ok(loss),
        };
        Err(Reason::NotPossible.because(problem))
    }
}

impl Settings for DeviceSettings {
    fn state(&self) -> Value {
        json!({
            "shift": self.stays_up.then_some(if self.has_card { "end" } else { "begin" }),
            "deputy": self.is_deputy,
            "walk_in": self.walk_in_state(),
            "handsets": self.handsets.as_ref().map(Handsets::state),
            "buttons": self.buttons.as_ref().map(|it| it.state()),
        })
    }

    fn act(&self, act: Value) -> Result<Value, Failure> {
        let refused = || Reason::NotPossible.because("this device cannot do that");
        let handsets = || self.handsets.as_ref().ok_or_else(refused);
        let buttons = || self.buttons.as_ref().ok_or_else(refused);
        let (act, told) = match serde_json::from_value(act).map_err(|_| refused())? {
            Act::Anyway(act, told) => (*act, told),
            act => (act, String::new()),
        };
        match act {
            Act::Anyway(..) => return Err(refused()),
            Act::Card(text) => {
                return self.change_shift(ShiftChange::begin(&self.home, &text)?, &told);
            }
            Act::MayEndShift => {
                return self.allow(&ShiftChange::End).map(|_| json!({"may_end_shift": true}));
            }
            Act::EndShift => return self.change_shift(ShiftChange::End, &told),
            Act::AddHandset(name) => {
                let name: Name =
                    name.trim().parse().map_err(|it| Reason::NotPossible.because(it))?;
                return handsets()?.pair(&handsets()?.add(&name)?);
            }
            Act::Pair(id) => match handsets()?.loss_by_pairing(&id).filter(|it| *it != told) {
                Some(words) => return Ok(json!({"loss": words})),
                None => return handsets()?.pair(&id),
            },
            Act::RemoveHandset(id) => match handsets()?.loss(&id).filter(|it| *it != told) {
                Some(words) => return Ok(json!({"loss": words})),
                None => handsets()?.remove(&id)?,
            },
            Act::Deputy(act) => return act.carry_out(&self.home),
            Act::ShowCode => {
                let (text, modules) = self.new_code()?;
                return Ok(json!({"code": {"text": text, "modules": modules}}));
            }
            Act::HideCode => self.session.call(|_, cx| cx.peer.await_no_deputy())?,
            Act::TakeOffer(id) => return self.take_offer(&id, &told),
            Act::PickButton(role) => buttons()?.pick(role),
            Act::StopPicking => buttons()?.stop_picking(),
            Act::ForgetButton(role) => buttons()?.forget(role)?,
        }
        Ok(json!({"restarting": lock(&self.change).is_some()}))
    }

    fn scan(&self, picture: &[u8]) -> Vec<String> {
        scan::scan(picture).unwrap_or_default()
    }
}

fn unsaved(home: &Path, error: std::io::Error) -> Failure {
    muster_node::HomeError::Io(home.to_owned(), error).into()
}
