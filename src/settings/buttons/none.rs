//! A system whose keys cannot be read without a window.

use std::time::Duration;

use super::Input;

pub const EXISTS: bool = false;
pub const NONE_FOUND: &str = "";

#[derive(Default)]
pub struct Inputs;

impl Inputs {
    pub fn follow(&mut self, _is_wanted: &dyn Fn(&str) -> bool) -> Vec<String> {
        Vec::new()
    }

    pub fn next(&mut self, limit: Duration) -> Option<Input> {
        std::thread::sleep(limit);
        None
    }
}

pub fn shown(device: &str) -> &str {
    device
}
