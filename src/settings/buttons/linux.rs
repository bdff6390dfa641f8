//! Keys from Linux's event devices.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use nix::libc::{O_NONBLOCK, input_event};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::{Input, Key};

pub const EXISTS: bool = true;
pub const NONE_FOUND: &str = "No keyboard or pedal can be read. Plug one in, and see that this user is in the group \"input\".";
const EVENT: usize = size_of::<input_event>();
const SYNC: u16 = 0;
const KEY: u16 = 1;
/// The kernel has dropped events, and a key may have come up among them.
const DROPPED: u16 = 3;

#[derive(Default)]
pub struct Inputs {
    open: BTreeMap<PathBuf, (String, File)>,
}

impl Inputs {
    /// Opens the devices that are wanted and closes the rest. Returns the names of those that are open.
    pub fn follow(&mut self, is_wanted: &dyn Fn(&str) -> bool) -> Vec<String> {
        self.open.retain(|_, (name, _)| is_wanted(name));
        for found in fs::read_dir("/dev/input").into_iter().flatten().flatten() {
            let (path, node) = (found.path(), found.file_name().to_string_lossy().into_owned());
            if node.starts_with("event")
                && !self.open.contains_key(&path)
                && let name = name_of(&node)
                && is_wanted(&name)
                && let Ok(file) = File::options().read(true).custom_flags(O_NONBLOCK).open(&path)
            {
                self.open.insert(path, (name, file));
            }
        }
        self.open.values().map(|(name, _)| name.clone()).collect()
    }

    /// Waits up to `limit` for an event. None if there was none, or it was no key's.
    pub fn next(&mut self, limit: Duration) -> Option<Input> {
        let mut all =
            Vec::from_iter(self.open.values().map(|it| PollFd::new(&it.1, PollFlags::IN)));
        poll(&mut all, Timespec::try_from(limit).ok().as_ref()).ok()?;
        let ready = all.iter().position(|it| !it.revents().is_empty())?;
        let (path, (device, file)) = self.open.iter_mut().nth(ready)?;
        let (mut event, device) = ([0; EVENT], device.clone());
        match file.read(&mut event) {
            Ok(EVENT) => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => return None,
            _ => {
                let path = path.clone();
                self.open.remove(&path);
                return Some(Input::Lost(device));
            }
        }
        let time = |at: usize| usize::from_ne_bytes(event.as_chunks().0[at]) as u64;
        let at = Duration::from_secs(time(0)).saturating_add(Duration::from_micros(time(1)));
        // After the time come the kind, the code and the value.
        let [.., a, b, c, d, e, f, g, h] = event;
        let (kind, code) = (u16::from_ne_bytes([a, b]), u16::from_ne_bytes([c, d]));
        match (kind, code, i32::from_ne_bytes([e, f, g, h])) {
            (SYNC, DROPPED, _) => Some(Input::Lost(device)),
            // A click or a touch is how the person uses the page.
            (KEY, 0x110 | 0x140..=0x14f, _) => None,
            (KEY, _, 0) => Some(Input::Up(Key { device, code }, at)),
            (KEY, _, 1) => Some(Input::Down(Key { device, code }, at)),
            (KEY, _, 2) => Some(Input::Repeat(Key { device, code }, at)),
            _ => None,
        }
    }
}

pub fn shown(device: &str) -> &str {
    device
}

/// The name that its maker gave it. The number in `node` changes from one plugging in to the next.
fn name_of(node: &str) -> String {
    let name = fs::read_to_string(Path::new("/sys/class/input").join(node).join("device/name"));
    name.as_deref().unwrap_or(node).trim().to_owned()
}
