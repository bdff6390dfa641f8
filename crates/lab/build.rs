//! Builds the small library with which the lab sets a process's wall clock off.

use std::env;
use std::path::PathBuf;

const SOURCE: &str = "src/run/wall_clock.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets it")).join("wall_clock.so");
    // Only the compiler's name: the flags of a static program do not make a shared library.
    let mut compiler = std::process::Command::new(cc::Build::new().get_compiler().path());
    compiler.args(["-O2", "-shared", "-fPIC", "-s", SOURCE, "-ldl", "-o"]).arg(out);
    assert!(compiler.status().expect("a C compiler").success(), "cannot build {SOURCE}");
}
