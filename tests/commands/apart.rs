//! For a test that makes interfaces or cuts links: a network of its own.

use std::process::Command;
use std::{env, thread};

const INSIDE: &str = "TEST_IS_APART";

/// Runs the calling test again in a new network namespace, where it does `test`.
pub fn apart(test: impl FnOnce()) {
    if env::var_os(INSIDE).is_some() {
        system("ip link set lo up");
        return test();
    }
    let mut again = Command::new("unshare");
    again.args(["--map-root-user", "--net"]).arg(env::current_exe().unwrap());
    again.args(["--exact", thread::current().name().unwrap()]).env(INSIDE, "");
    let output = again.output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && said.contains(" 1 passed"), "{said}");
}

/// Runs `ip` or `nft` there.
pub fn system(line: &str) {
    assert!(env::var_os(INSIDE).is_some(), "this is the machine's own network");
    let status = Command::new("sh").arg("-c").arg(format!("PATH=$PATH:/usr/sbin; {line}")).status();
    assert!(status.unwrap().success(), "{line}");
}

/// Makes the interface `lanN` with the address 10.9.N.1. Its cable ends at `portN`.
pub fn plug(n: u8) {
    system(&format!(
        "ip link add lan{n} up type veth peer name port{n} && ip link set port{n} up \
         && ip address add 10.9.{n}.1/24 dev lan{n}"
    ));
}

/// Loses all datagrams for 0.8 s from now. The kernel times it, so that no load stretches it.
pub fn blip() {
    system(
        "nft 'table ip cut { set out { type inet_proto; flags timeout; elements = { udp timeout 800ms }; }; \
         chain c { type filter hook input priority 0; ip protocol @out drop; }; }'",
    );
}
