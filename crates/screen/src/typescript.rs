//! Writes `web/scene.d.ts` from the types that the page and the peer exchange.

use std::collections::BTreeMap;

use ts_rs::{Config, TS, TypeVisitor};

use crate::gesture::Gesture;
use crate::page::sockets::ToPage;

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../web/scene.d.ts");
const WRITE: &str = "cargo test -p muster-screen write_the_page_s_types -- --ignored";

struct Declarations {
    config: Config,
    by_name: BTreeMap<String, String>,
}

impl TypeVisitor for Declarations {
    fn visit<T: TS + 'static + ?Sized>(&mut self) {
        // Only derived types have a path.
        if T::output_path().is_some()
            && self.by_name.insert(T::ident(&self.config), T::decl(&self.config)).is_none()
        {
            T::visit_dependencies(self);
        }
    }
}

fn generated() -> String {
    let config = Config::new().with_large_int("number");
    let mut all = Declarations { config, by_name: BTreeMap::new() };
    all.visit::<ToPage<'static>>();
    all.visit::<Gesture>();
    let types = all.by_name.values().map(|it| format!("export {}\n", without_comments(it)));
    format!("// Written by `{WRITE}`.\n\n{}", String::from_iter(types))
}

/// On one line, so that a better comment in Rust does not make the file stale.
fn without_comments(declaration: &str) -> String {
    let code = declaration.split("/**").map(|it| it.rsplit("*/").next().unwrap());
    Vec::from_iter(code.flat_map(str::split_whitespace)).join(" ")
}

#[test]
fn the_page_s_types_are_the_peer_s() {
    let saved = std::fs::read_to_string(FILE).unwrap().replace("\r\n", "\n");
    assert!(saved == generated(), "web/scene.d.ts is stale: run `{WRITE}`");
}

#[test]
#[ignore = "writes web/scene.d.ts"]
fn write_the_page_s_types() {
    std::fs::write(FILE, generated()).unwrap();
}
