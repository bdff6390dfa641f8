//! No type that travels may change while [`WIRE_VERSION`] stays.
//!
//! Postcard's bytes follow from a type's declaration. Most are private, so they are read from the source.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use muster_link::WIRE_VERSION;
use quote::ToTokens;
use syn::visit_mut::VisitMut;
use syn::{Attribute, Item, Visibility};

const CRATES: [&str; 12] = [
    "base",
    "book",
    "consensus",
    "keys",
    "link",
    "media",
    "membership",
    "net",
    "node",
    "notes",
    "orders",
    "org",
];
/// Files and folders whose types never leave the device.
const LOCAL: [&str; 15] = [
    "tests",
    "tests.rs",
    "membership/src/record",
    "membership/src/record.rs",
    "node/src/host",
    "node/src/peer/hostile",
    "node/src/peer/hostile.rs",
    "node/src/peer/remembering.rs",
    "node/src/store",
    "notes/src/board",
    "notes/src/board.rs",
    "orders/src/shelf",
    "orders/src/shelf.rs",
    "org/src/authority.rs",
    "org/src/register.rs",
];

/// Takes out what has no bearing on the bytes.
struct Bare;

impl VisitMut for Bare {
    fn visit_attributes_mut(&mut self, attributes: &mut Vec<Attribute>) {
        attributes.retain(|it| it.path().is_ident("serde") || it.path().is_ident("cfg"));
    }

    fn visit_visibility_mut(&mut self, visibility: &mut Visibility) {
        *visibility = Visibility::Inherited;
    }
}

fn items(path: &Path) -> Vec<Item> {
    match fs::read_dir(path) {
        _ if LOCAL.iter().any(|it| path.ends_with(it)) => Vec::new(),
        Ok(folder) => folder.flat_map(|it| items(&it.unwrap().path())).collect(),
        Err(_) if path.extension().is_none_or(|it| it != "rs") => Vec::new(),
        Err(_) => syn::parse_file(&fs::read_to_string(path).unwrap()).unwrap().items,
    }
}

fn text(tokens: &impl ToTokens) -> String {
    tokens.to_token_stream().to_string()
}

fn is_encoded(item: &Item) -> bool {
    let is_serde = |text: String| text.contains("Serialize") || text.contains("Deserialize");
    let derives = |attributes: &[Attribute]| {
        attributes.iter().any(|it| it.path().is_ident("derive") && is_serde(text(it)))
    };
    match item {
        Item::Struct(it) => derives(&it.attrs),
        Item::Enum(it) if it.ident == "Sabotage" || it.ident == "CommandError" => false,
        // Its variants are the bits of a status.
        Item::Enum(it) if it.ident == "Flag" => true,
        Item::Enum(it) => {
            derives(&it.attrs) || it.variants.iter().any(|it| it.discriminant.is_some())
        }
        Item::Impl(it) => it.trait_.as_ref().is_some_and(|(_, name, _)| is_serde(text(name))),
        Item::Macro(it) => is_serde(text(it)),
        _ => false,
    }
}

/// One line for each encoded type, and for each alias that those name.
fn declarations() -> BTreeSet<String> {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap();
    let all = Vec::from_iter(CRATES.iter().flat_map(|it| items(&crates.join(it).join("src"))));
    let line = |item: &Item| {
        let mut item = item.clone();
        Bare.visit_item_mut(&mut item);
        text(&item).replace(" , }", " }")
    };
    let encoded = Vec::from_iter(all.iter().filter(|it| is_encoded(it)).map(line));
    let words =
        BTreeSet::from_iter(encoded.iter().flat_map(|it| it.split([' ', '(', ')', '[', ']'])));
    let is_named = |it: &&Item| matches!(it, Item::Type(it) if words.contains(&*text(&it.ident)));
    all.iter().filter(is_named).map(line).chain(encoded.iter().cloned()).collect()
}

fn pin() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/wire/{WIRE_VERSION}.txt"))
}

#[test]
fn the_encodings_are_those_of_this_version() {
    let pinned = fs::read_to_string(pin()).expect("`-- --ignored` pins a new version");
    let (pinned, now) = (BTreeSet::from_iter(pinned.lines().map(String::from)), declarations());
    let [old, new] = [pinned.difference(&now), now.difference(&pinned)].map(Vec::from_iter);
    assert!(
        pinned == now,
        "raise WIRE_VERSION, as CONTRIBUTING.md says: {old:#?} has become {new:#?}"
    );
}

#[test]
#[ignore = "it writes the pin of a new version"]
fn pin_the_encodings() {
    let mut file = File::create_new(pin()).unwrap();
    declarations().iter().for_each(|line| writeln!(file, "{line}").unwrap());
}
