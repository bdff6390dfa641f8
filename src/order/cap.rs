//! Orders as messages of the Common Alerting Protocol, version 1.2.

mod read;
#[cfg(test)]
mod tests;
mod write;

pub use self::read::read;
pub use self::write::write;

const NAMESPACE: &str = "urn:oasis:names:tc:emergency:cap:1.2";
/// The restriction of an order that names no channels.
const EVERYBODY: &str = "The people of the sender's organisation";
