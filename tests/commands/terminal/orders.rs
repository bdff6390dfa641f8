//! A long order can be read to its end.

use super::Window;
use crate::organisation::Office;

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn all_of_a_long_order_is_shown_in_no_call_and_so_is_a_warning() {
    let office = Office::new("name,callsign,channels,rights\nAnn,A1,,orders\nBob,B1,,\n");
    let devices = ["A1", "B1"].map(|it| office.member(it));
    let (anns, address) = devices[0].up(&[]);
    let mut window = Window::run("", devices, anns, &["up", "--via", &address]);
    window.devices[0].ask(&["order", &format!("{}UNSAFE", "Take water. ".repeat(80))]);
    window.shows("all)");
    window.types("b");
    window.shows("UNSAFE");
    window.types("\x1b");
    window.shows("all)");
    window.devices[1].ask(&["notice", &office.revoke("A1")]);
    window.shows("revoked since");
}
