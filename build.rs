//! Lays the program out so that Linux can map its code in huge pages. See `muster_node::gather_code`.

fn main() {
    let target = |key| std::env::var(format!("CARGO_CFG_TARGET_{key}")).unwrap_or_default();
    // A narrower address would have too few bits left to randomise.
    if target("OS") == "linux" && target("POINTER_WIDTH") == "64" {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=2097152");
    }
    println!("cargo::rerun-if-changed=build.rs");
}
