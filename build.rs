//! Has the linker put the functions of `hot.ld` side by side, so that a wake touches few pages.

use std::env::var;

fn main() {
    println!("cargo::rerun-if-changed=hot.ld");
    // Not every linker reads scripts, so one that the builder has chosen is left alone.
    let chosen = var("RUSTC_LINKER").is_ok()
        || var("CARGO_ENCODED_RUSTFLAGS").is_ok_and(|flags| flags.contains("link"));
    if var("PROFILE").is_ok_and(|profile| profile == "release") && !chosen {
        println!("cargo::rustc-link-arg-bins=-T{}/hot.ld", env!("CARGO_MANIFEST_DIR"));
    }
}
