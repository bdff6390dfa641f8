//! Orders as messages of the Common Alerting Protocol, version 1.2.

use html_escape::encode_text;
use muster_node::Channel;
use muster_session::report::{OrderReport, OrderState};
use muster_session::session::{NewOrder, OrderRequest};
use roxmltree::{Document, Node};

const NAMESPACE: &str = "urn:oasis:names:tc:emergency:cap:1.2";
/// The restriction of an order that names no channels.
const EVERYBODY: &str = "The people of the sender's organisation";
/// The longest headline that CAP advises.
const HEADLINE: usize = 160;

/// What a message asks for. Of its `info` blocks, which may be in several languages, the first counts.
/// Any channels that were typed, `to`, take the place of its own.
pub fn read(text: &str, to: Vec<Channel>) -> Result<OrderRequest, String> {
    let document = Document::parse(text).map_err(|error| format!("it is not XML: {error}"))?;
    let alert = document.root_element();
    if !alert.has_tag_name((NAMESPACE, "alert")) {
        return Err("it is not a message of CAP 1.2".into());
    }
    let needed = |name| field(alert, name).ok_or(format!("it has no <{name}>"));
    let source = Some([needed("sender")?, needed("identifier")?, needed("sent")?].join(","));
    let prefix = match &*needed("status")? {
        "Actual" => "",
        "Exercise" => "EXERCISE: ",
        other => {
            return Err(format!(
                "its status is {other:.20?}, and only Actual and Exercise are for people"
            ));
        }
    };
    // One of ours has its id as its identifier.
    let names = |all: String| {
        let ours = |it: &str| it.split(',').nth(1).filter(|id| id.len() == 16).map(String::from);
        Vec::from_iter(all.split_whitespace().flat_map(|it| [Some(it.into()), ours(it)]).flatten())
    };
    let replaces = match &*needed("msgType")? {
        "Alert" => None,
        "Update" => Some(names(needed("references")?)),
        "Cancel" => {
            return Ok(OrderRequest::Cancel { names: names(needed("references")?), source });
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
    let info = alert.children().find(|it| it.has_tag_name((NAMESPACE, "info")));
    let parts = ["headline", "description", "instruction"].map(|name| field(info?, name));
    let mut parts = Vec::from_iter(parts.into_iter().flatten());
    // A headline may be only the start of what follows.
    parts.dedup_by(|next, last| next.starts_with(&**last) && (std::mem::swap(next, last), true).1);
    parts.extend(info.filter(|_| parts.is_empty()).and_then(|it| field(it, "event")));
    let area = info.into_iter().flat_map(|it| it.children()).filter_map(|it| field(it, "areaDesc"));
    let area = Vec::from_iter(area).join("; ");
    if parts.is_empty() {
        return Err("it has no words".into());
    }
    parts.extend((!area.is_empty()).then(|| format!("Area: {area}")));
    let text = format!("{prefix}{}", parts.join("\n"));
    Ok(OrderRequest::Send(NewOrder { text, to: Some(to), voice: None, replaces, source }))
}

/// The message of an order, or of its cancel. `all` may have the order that it replaces.
pub fn write(held: &OrderState, all: &[OrderState]) -> String {
    let order = &held.order;
    let replaced = all.iter().map(|it| &it.order).find(|it| Some(&it.id) == order.ends.as_ref());
    let (paper, kind, earlier) = match held.ended_by.as_ref().filter(|it| it.text.is_none()) {
        Some(cancel) => (cancel, "Cancel", Some(order)),
        None => (order, if replaced.is_some() { "Update" } else { "Alert" }, replaced),
    };
    let quoted = Vec::from_iter(order.to.iter().map(|it| format!("\"{it}\""))).join(" ");
    let (scope, audience) = match order.to.len() {
        0 => ("Restricted", ("restriction", EVERYBODY.to_owned())),
        _ => ("Private", ("addresses", quoted)),
    };
    let text = order.text.clone().unwrap_or_default();
    let head = [
        ("identifier", paper.id.clone()),
        ("sender", paper.device.clone()),
        ("sent", sent(paper)),
        ("status", "Actual".into()),
        ("msgType", kind.into()),
        ("scope", scope.into()),
        audience,
    ];
    let references =
        earlier.map(|it| ("references", format!("{},{},{}", it.device, it.id, sent(it))));
    let info = [
        ("category", "Safety".into()),
        ("event", "Order".into()),
        ("responseType", "Execute".into()),
        ("urgency", "Immediate".into()),
        ("severity", "Unknown".into()),
        ("certainty", "Unknown".into()),
        ("senderName", muster_session::wording::orders::sender(paper)),
        ("headline", text.lines().next().unwrap_or_default().chars().take(HEADLINE).collect()),
        ("instruction", text),
    ];
    let info = match kind {
        "Cancel" => String::new(),
        _ => format!("  <info>\n{}  </info>\n", elements("    ", info)),
    };
    let head = elements("  ", head.into_iter().chain(references));
    format!(
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<alert xmlns=\"{NAMESPACE}\">\n{head}{info}</alert>\n"
    )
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

/// CAP forbids `Z`, and writes UTC with a minus.
fn sent(order: &OrderReport) -> String {
    order.time.strftime("%Y-%m-%dT%H:%M:%S-00:00").to_string()
}

fn elements(indent: &str, fields: impl IntoIterator<Item = (&'static str, String)>) -> String {
    let element = |(name, text): (_, String)| {
        // XML has no way to write these.
        let is_barred = |c| matches!(c, '\0'..'\t' | '\x0b'..' ' | '\u{fffe}' | '\u{ffff}');
        format!("{indent}<{name}>{}</{name}>\n", encode_text(&text.replace(is_barred, " ")))
    };
    fields.into_iter().map(element).collect()
}
