//! Keys from Windows's raw input, which a window that is never shown can ask for. Pedals and shoulder
//! microphones that act as keyboards come this way.

#![expect(unsafe_code, reason = "calls into Windows")]

use std::collections::BTreeMap;
use std::mem::zeroed;
use std::ptr::{null, null_mut};
use std::time::Duration;

use windows_sys::Win32::Foundation::HANDLE;
use windows_sys::Win32::UI::Input::{
    GetRawInputData, GetRawInputDeviceInfoW, RAWINPUT, RAWINPUTDEVICE, RAWINPUTHEADER, RID_INPUT,
    RIDEV_DEVNOTIFY, RIDEV_INPUTSINK, RIDI_DEVICENAME, RegisterRawInputDevices,
};
use windows_sys::Win32::UI::WindowsAndMessaging::{
    CreateWindowExW, DispatchMessageW, GIDC_ARRIVAL, HWND_MESSAGE, MSG, MWMO_INPUTAVAILABLE,
    MsgWaitForMultipleObjectsEx, PM_REMOVE, PeekMessageW, QS_ALLINPUT, RI_KEY_BREAK, RI_KEY_E0,
    WM_INPUT, WM_INPUT_DEVICE_CHANGE,
};

use super::sides::sided;
use super::{Input, Key};

pub const EXISTS: bool = true;
pub const NONE_FOUND: &str = "No keyboard or pedal can be read. Plug one in.";

/// It stays on the thread that made it.
pub struct Inputs {
    /// By their handles. A device that has gone can no longer be asked for its name.
    names: BTreeMap<usize, String>,
}

impl Default for Inputs {
    fn default() -> Self {
        let (class, parent) = (windows_sys::w!("Message"), HWND_MESSAGE);
        // SAFETY: the class's name ends in a zero, and the list has the one entry that it is said to.
        unsafe {
            let window = CreateWindowExW(
                0,
                class,
                null(),
                0,
                0,
                0,
                0,
                0,
                parent,
                null_mut(),
                null_mut(),
                null(),
            );
            let flags = RIDEV_INPUTSINK | RIDEV_DEVNOTIFY;
            let keyboards =
                RAWINPUTDEVICE { usUsagePage: 1, usUsage: 6, dwFlags: flags, hwndTarget: window };
            RegisterRawInputDevices(&keyboards, 1, size_of::<RAWINPUTDEVICE>() as u32);
        }
        let mut inputs = Self { names: BTreeMap::new() };
        // Those that are there already are announced at once.
        (0..32).for_each(|_| drop(inputs.next(Duration::from_millis(1))));
        inputs
    }
}

impl Inputs {
    /// The names of those that are there and wanted. Windows tells of the keys of all.
    pub fn follow(&mut self, is_wanted: &dyn Fn(&str) -> bool) -> Vec<String> {
        self.names.values().filter(|name| is_wanted(name)).cloned().collect()
    }

    /// Waits up to `limit` for a message. None if there was none, or it was no key's.
    pub fn next(&mut self, limit: Duration) -> Option<Input> {
        // SAFETY: both structures hold only numbers, and have the room that Windows is told of.
        unsafe {
            let (mut message, mut raw): (MSG, RAWINPUT) = (zeroed(), zeroed());
            let limit = limit.as_millis() as u32 + 1;
            MsgWaitForMultipleObjectsEx(0, null(), limit, QS_ALLINPUT, MWMO_INPUTAVAILABLE);
            (PeekMessageW(&mut message, null_mut(), 0, 0, PM_REMOVE) != 0).then_some(())?;
            let (handle, mut room) = (message.lParam as HANDLE, size_of::<RAWINPUT>() as u32);
            let header = size_of::<RAWINPUTHEADER>() as u32;
            let is_key = message.message == WM_INPUT
                && GetRawInputData(handle, RID_INPUT, (&raw mut raw).cast(), &mut room, header)
                    != u32::MAX;
            DispatchMessageW(&message);
            match message.message {
                WM_INPUT if is_key => {
                    let (keyboard, device) = (raw.data.keyboard, self.name_of(raw.header.hDevice));
                    let is_extended = u32::from(keyboard.Flags) & RI_KEY_E0 != 0;
                    let code = sided(keyboard.VKey, keyboard.MakeCode, is_extended);
                    let key = Key { device, code };
                    let is_up = u32::from(keyboard.Flags) & RI_KEY_BREAK != 0;
                    let at = Duration::from_millis(message.time.into());
                    Some(if is_up { Input::Up(key, at) } else { Input::Down(key, at) })
                }
                WM_INPUT_DEVICE_CHANGE if message.wParam == GIDC_ARRIVAL as usize => {
                    self.name_of(handle);
                    None
                }
                WM_INPUT_DEVICE_CHANGE => self.names.remove(&(handle as usize)).map(Input::Lost),
                _ => None,
            }
        }
    }

    fn name_of(&mut self, device: HANDLE) -> String {
        let ask = || {
            let (mut name, mut room) = ([0_u16; 512], 511);
            // SAFETY: it writes no more letters than there is room for.
            unsafe {
                GetRawInputDeviceInfoW(device, RIDI_DEVICENAME, name.as_mut_ptr().cast(), &mut room)
            };
            String::from_utf16_lossy(name.split(|it| *it == 0).next().unwrap_or_default())
        };
        self.names.entry(device as usize).or_insert_with(ask).clone()
    }
}

/// The maker's and the model's numbers, out of a long path.
pub fn shown(device: &str) -> &str {
    device.split('#').nth(1).unwrap_or("the keyboard")
}
