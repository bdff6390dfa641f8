//! An order as a message.

use html_escape::encode_text;
use muster_session::report::{OrderReport, OrderState};
use muster_session::session::EXERCISE;

use super::{EVERYBODY, NAMESPACE};

/// The longest headline that CAP advises.
const HEADLINE: usize = 160;

/// The message of an order, or of its cancel. `all` may have the orders that it replaces.
pub fn write(held: &OrderState, all: &[OrderState]) -> Result<String, String> {
    let order = &held.order;
    let replaced = |next: &&OrderReport| {
        let is_its = |it: &&OrderState| {
            Some(&it.order.id) == next.ends.as_ref()
                || it.ended_by.iter().any(|by| by.id == next.id)
        };
        all.iter().filter(is_its).map(|it| &it.order).collect::<Vec<_>>()
    };
    // A receiver may have missed any of them.
    let mut earlier = replaced(&order);
    for at in 0..all.len() {
        earlier.extend(earlier.get(at).map(replaced).unwrap_or_default());
    }
    earlier.reverse();
    let (paper, kind) = match held.ended_by.as_ref().filter(|it| it.text.is_none()) {
        Some(cancel) => {
            earlier.push(order);
            (cancel, "Cancel")
        }
        None if held.disowned => return Err("its sender has been revoked".into()),
        None => (order, if earlier.is_empty() { "Alert" } else { "Update" }),
    };
    if let Some(channel) = order.to.iter().find(|it| it.contains('"')) {
        return Err(format!("CAP has no way to write the channel {channel} as an address"));
    }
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
        ("status", if text.starts_with(EXERCISE) { "Exercise" } else { "Actual" }.into()),
        ("msgType", kind.into()),
        ("scope", scope.into()),
        audience,
    ];
    let references = earlier.iter().map(|it| format!("{},{},{}", it.device, it.id, sent(it)));
    let references =
        references.reduce(|one, next| format!("{one} {next}")).map(|it| ("references", it));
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
    Ok(format!(
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<alert xmlns=\"{NAMESPACE}\">\n{head}{info}</alert>\n"
    ))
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
