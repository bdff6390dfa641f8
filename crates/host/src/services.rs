//! The system, as a running session has it.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;

use jiff::Timestamp;
use muster_node::{
    Context, DamagedSetting, Handle, Home, read_setting, reserve_setting, save_setting,
};
use muster_session::network::Via;
use muster_session::ports::{GpsPort, HostPort, MapAddress, MapPort, Saved, Setting};
use muster_session::session::Session;

use crate::gpsd::Receiver;
use crate::map::Map;
use crate::network;

/// The clock, the home's settings, the resolver, gpsd and the map.
pub struct Services {
    home: PathBuf,
    session: Arc<OnceLock<Handle<Session>>>,
}

impl Services {
    /// For the session that is to run on `home`.
    pub fn new(home: &Home) -> Arc<Self> {
        Arc::new(Self { home: home.path().to_owned(), session: Arc::default() })
    }

    /// Takes the way back for the answers to look-ups.
    pub fn start(&self, session: Handle<Session>) {
        self.session.get_or_init(|| session);
    }
}

impl HostPort for Services {
    fn date(&self) -> Timestamp {
        Timestamp::now()
    }

    fn save(&self, cx: &mut Context, setting: Setting, text: String) {
        let home = self.home.clone();
        cx.keep(file(setting), move || save(&home, setting, &text));
    }

    fn erase_secrets(&self, cx: &mut Context) {
        let home = self.home.clone();
        cx.keep("card", move || Home::erase_secrets(&home));
    }

    /// Each name has a thread of its own, so a slow resolver holds up neither the peer nor another name.
    fn watch_name(&self, name: Via) -> Box<dyn Send> {
        let (session, (watch, stopped)) = (self.session.clone(), mpsc::channel());
        thread::spawn(move || network::watch(&name, session.wait(), &stopped));
        Box::new(watch)
    }

    fn open_gps(&self, address: String) -> Option<Box<dyn GpsPort>> {
        Some(Box::new(Receiver::start(address)))
    }

    fn open_map(&self, address: MapAddress) -> Option<Box<dyn MapPort>> {
        Some(Box::new(Map::start(address)))
    }
}

/// The session's settings in `home`. Those that cannot be read are added to the `damaged`.
pub fn read_settings(home: &Home, damaged: &mut Vec<DamagedSetting>) -> BTreeMap<Setting, Saved> {
    let read = |setting| match read_setting(home.path(), file(setting)) {
        Ok(text) => (setting, text.map_or(Saved::Never, Saved::Text)),
        Err(damage) => {
            damaged.push(damage);
            (setting, Saved::Damaged)
        }
    };
    let settings =
        BTreeMap::from([Setting::Left, Setting::Desk, Setting::Position, Setting::Board].map(read));
    // Even an empty list takes room, which it gives to the draft after next. If the disk is full
    // already, that must not keep anybody from talking.
    let _ = home.card().map(|_| match settings[&Setting::Left] {
        Saved::Never => save(home.path(), Setting::Left, ""),
        _ => reserve_setting(home.path(), file(Setting::Left)),
    });
    settings
}

/// Saves it, and sets room aside for the next of those that change by themselves, if there is any.
fn save(home: &Path, setting: Setting, text: &str) -> io::Result<()> {
    save_setting(home, file(setting), text)?;
    if setting != Setting::Position {
        let _ = reserve_setting(home, file(setting));
    }
    Ok(())
}

fn file(setting: Setting) -> &'static str {
    match setting {
        Setting::Left => "left-channels",
        Setting::Desk => "desk",
        Setting::Board => "board",
        Setting::Position => "position",
    }
}
