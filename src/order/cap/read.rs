//! What a message asks for.

use encoding_rs::{Encoding, UTF_8};
use jiff::Timestamp;
use muster_node::{Channel, MAX_WORDS};
use muster_session::session::{EXERCISE, NewOrder, OrderRequest};
use roxmltree::{Document, Node};

use super::{EVERYBODY, NAMESPACE};

/// Any channels and words that were typed, `to` and `typed`, take the place of its own.
pub fn read(
    bytes: &[u8],
    to: Vec<Channel>,
    typed: Option<String>,
    now: Timestamp,
) -> Result<OrderRequest, String> {
    let text = decode(bytes)?;
    let document = Document::parse(&text).map_err(|error| format!("it is not XML: {error}"))?;
    let alert = document.root_element();
    if !alert.has_tag_name((NAMESPACE, "alert")) {
        return Err("it is not a message of CAP 1.2".into());
    }
    let needed = |name| field(alert, name).ok_or(format!("it has no <{name}>"));
    let source = [needed("sender")?, needed("identifier")?, needed("sent")?].join(",");
    let prefix = match &*needed("status")? {
        "Actual" => "",
        "Exercise" => EXERCISE,
        other => {
            return Err(format!(
                "its status is {other:.20?}, and only Actual and Exercise are for people"
            ));
        }
    };
    let source = Some(format!("{prefix}{source}"));
    let replaces = match &*needed("msgType")? {
        "Alert" => None,
        "Update" => Some(references(&field(alert, "references").unwrap_or_default())?),
        "Cancel" => {
            return Ok(OrderRequest::Cancel { names: references(&needed("references")?)?, source });
        }
        other => return Err(format!("its type is {other:.20?}, and not Alert, Update or Cancel")),
    };
    let to = match &*needed("scope")? {
        _ if !to.is_empty() => to,
        "Private" => channels(&needed("addresses")?)?,
        "Public" => Vec::new(),
        _ if needed("restriction")? == EVERYBODY => Vec::new(),
        _ => return Err("it is not for everybody, so name its channels with --to".into()),
    };
    let blocks = in_force(alert, now)?;
    let words = typed.or_else(|| words(&blocks)).ok_or("it has no words")?;
    let text = format!("{prefix}{}", words.strip_prefix(prefix).unwrap_or(&words));
    match text.chars().count() {
        ..=MAX_WORDS => {
            Ok(OrderRequest::Send(NewOrder { text, to: Some(to), voice: None, replaces, source }))
        }
        count => Err(format!(
            "it has {count} characters, and an order {MAX_WORDS} at most: type shorter words after the file's name"
        )),
    }
}

/// By its byte-order mark, or else its declaration. The XML library takes only text.
fn decode(bytes: &[u8]) -> Result<String, String> {
    let start = String::from_utf8_lossy(bytes.split(|it| *it == b'>').next().unwrap_or_default());
    let declared = start.strip_prefix("<?xml").and_then(|it| it.split_once("encoding"));
    let encoding = match declared.and_then(|(_, rest)| rest.split(['"', '\'']).nth(1)) {
        // What could be read so far is not UTF-16, whatever it says.
        Some(label) => Encoding::for_label(label.as_bytes())
            .ok_or(format!("its encoding, {label:.40?}, is not known"))?
            .output_encoding(),
        None => UTF_8,
    };
    match encoding.decode(bytes) {
        (_, used, true) => Err(format!("it is not {}, and letters would be lost", used.name())),
        (text, ..) => Ok(text.into_owned()),
    }
}

/// Each is a sender, an identifier and a time. Some put spaces into the first two, or after the commas.
fn references(all: &str) -> Result<Vec<String>, String> {
    let (mut names, mut rest) = (Vec::new(), all.trim());
    while !rest.is_empty() {
        let [sender, identifier, more] = Vec::from_iter(rest.splitn(3, ',').map(str::trim))[..]
        else {
            return Err(format!(
                "its reference {rest:.60?} is not a sender, an identifier and a time"
            ));
        };
        let (time, more) = more.split_once([' ', '\n', '\t', ',']).unwrap_or((more, ""));
        names.push([sender, identifier, time].join(","));
        rest = more.trim();
    }
    Ok(names)
}

/// The `info` blocks in the language of the first, but for the expired. Each may be about other areas.
fn in_force<'a, 'b>(alert: Node<'a, 'b>, now: Timestamp) -> Result<Vec<Node<'a, 'b>>, String> {
    let language =
        |info: &Node| field(*info, "language").map_or("en-us".into(), |it| it.to_lowercase());
    let all = alert.children().filter(|it| it.has_tag_name((NAMESPACE, "info")));
    let first = all.clone().next().map(|it| language(&it));
    let (mut blocks, mut expired) = (Vec::new(), None);
    for info in all.filter(|it| Some(language(it)) == first) {
        let expires = field(info, "expires").map(|it| {
            it.parse::<Timestamp>()
                .map_err(|_| format!("its <expires>, {it:.40?}, is no time with a zone"))
        });
        match expires.transpose()? {
            Some(at) if at <= now => expired = expired.max(Some(at)),
            _ => blocks.push(info),
        }
    }
    match expired.filter(|_| blocks.is_empty()) {
        Some(at) => {
            Err(format!("it expired at {at}, and by this device's clock it is now {now:.0}"))
        }
        None => Ok(blocks),
    }
}

/// What each block says, and then where. Blocks that say the same share their words.
fn words(blocks: &[Node]) -> Option<String> {
    let mut sections = Vec::<(String, Vec<String>)>::new();
    for info in blocks {
        let parts = ["headline", "description", "instruction"].map(|name| field(*info, name));
        let mut parts = Vec::from_iter(parts.into_iter().flatten());
        // A headline may be only the start of what follows.
        parts.dedup_by(|next, last| {
            next.starts_with(&**last) && (std::mem::swap(next, last), true).1
        });
        parts.extend(field(*info, "event").filter(|_| parts.is_empty()));
        let (said, areas) =
            (parts.join("\n"), info.children().filter_map(|it| field(it, "areaDesc")));
        match sections.iter_mut().find(|it| it.0 == said) {
            Some((_, all)) => all.extend(areas),
            None if said.is_empty() => {}
            None => sections.push((said, areas.collect())),
        }
    }
    let section = |(said, areas): (String, Vec<String>)| match areas.len() {
        0 => said,
        _ => format!("{said}\nArea: {}", areas.join("; ")),
    };
    sections.into_iter().map(section).reduce(|one, next| format!("{one}\n\n{next}"))
}

/// The text of a child, unless it has none.
fn field(parent: Node, name: &str) -> Option<String> {
    let child = parent.children().find(|it| it.has_tag_name((NAMESPACE, name)))?;
    let text = String::from_iter(child.children().filter(Node::is_text).filter_map(|it| it.text()));
    let lines = Vec::from_iter(text.trim().lines().map(str::trim));
    (!lines.is_empty()).then(|| lines.join("\n"))
}

/// Addresses are parted by spaces, and quoted if they have any.
fn channels(addresses: &str) -> Result<Vec<Channel>, String> {
    let names = addresses.split('"').enumerate().flat_map(|(at, part)| match at % 2 {
        0 => Vec::from_iter(part.split_whitespace()),
        _ => vec![part],
    });
    names.map(|name| name.parse().map_err(|why| format!("address {name:.40?}: {why}"))).collect()
}
