//! A carrier that is in reach, and is not used.

use muster_known::issue;
use nix::sys::signal::Signal;

use super::{SOON, within};
use crate::apart::apart;
use crate::support::enrolled;

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs namespaces")]
fn an_address_that_has_not_answered_yet_outlasts_a_restart() {
    apart(|| {
        let [ann, base] = enrolled([("Ann", "A1", "MED"), ("Base", "B1", "MED")]);
        let (mut anns, _) = ann.up(&["--no-discovery"]);
        ann.ask(&["via", "127.0.0.2:7460"]);
        anns.signal(Signal::SIGINT);
        anns.exit();
        let _base = base.up(&["--no-discovery", "--carry", "--listen", "127.0.0.2:7460"]);
        let _anns = ann.up(&["--no-discovery"]);
        let have_met = within(SOON, || !ann.ask(&["status"])["calls"][0]["members"][1].is_null());
        issue("A carrier can be missed", "forgotten", || assert!(have_met, "it is forgotten"));
    });
}
