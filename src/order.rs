//! `muster order`.

mod cap;

use std::io::Write;
use std::path::{Path, PathBuf};

use clap::{ArgGroup, Args};
use muster_host::control;
use muster_node::{Channel, OrderError};
use muster_session::failure::{Failure, Reason};
use muster_session::report::Report;
use muster_session::session::{ControlRequest, NewOrder, OrderRequest};

use crate::args::HomeArgs;

#[derive(Args)]
#[command(group(ArgGroup::new("what").multiple(true)))]
pub struct OrderCommand {
    /// Up to 1,000 characters. With none, it shows the orders, and who has acknowledged your own
    #[arg(group = "what")]
    words: Vec<String>,
    /// Only to the people of this channel; give it again for more [default: everybody, or those of the order that it replaces]
    #[arg(long, value_name = "CHANNEL", requires = "what", conflicts_with_all = ["cancel", "cap"])]
    to: Vec<Channel>,
    /// A WAV file of 15 s at most, to play with it
    #[arg(long, value_name = "FILE", requires = "words", conflicts_with = "from_cap")]
    voice: Option<PathBuf>,
    /// Send it in the place of the order that stands, or with --replace=ID of that one
    #[arg(
        long,
        value_name = "ID",
        requires = "words",
        require_equals = true,
        conflicts_with = "from_cap"
    )]
    replace: Option<Option<String>>,
    /// End the order that stands, or the one with this id
    #[arg(long, value_name = "ID", group = "what", conflicts_with_all = ["words", "from_cap", "cap"])]
    cancel: Option<Option<String>>,
    /// Send, replace or cancel an order as this CAP 1.2 message says. Any words take the place of its own
    #[arg(long, value_name = "FILE", group = "what")]
    from_cap: Option<PathBuf>,
    /// Print the latest order, or the one with this id, as CAP 1.2. For one that is cancelled, that is its Cancel
    #[arg(long, value_name = "ID", group = "what", conflicts_with_all = ["words", "from_cap", "json"])]
    cap: Option<Option<String>>,
    #[command(flatten)]
    pub common: HomeArgs,
}

impl OrderCommand {
    pub fn request(self) -> Result<ControlRequest, Failure> {
        Ok(ControlRequest::Orders(match self {
            Self { cancel: Some(id), .. } => {
                OrderRequest::Cancel { names: Vec::from_iter(id), source: None }
            }
            Self { from_cap: Some(file), to, words, .. } => {
                let refuse =
                    |why| Reason::NotPossible.because(format!("{file:?} is not sent: {why}"));
                let bytes = crate::org::files::read_bytes(&file, Reason::NotPossible)?;
                let typed = (!words.is_empty()).then(|| words.join(" "));
                cap::read(&bytes, to, typed, jiff::Timestamp::now()).map_err(refuse)?
            }
            Self { words, .. } if words.is_empty() => OrderRequest::List,
            Self { words, to, voice, replace, .. } => {
                let voice = voice.map(|file| muster_sound::read_message(&file, None)?.into_voice());
                let (text, replaces) = (words.join(" "), replace.map(Vec::from_iter));
                OrderRequest::Send(NewOrder {
                    text,
                    to: (!to.is_empty()).then_some(to),
                    voice: voice.transpose()?,
                    replaces,
                    source: None,
                })
            }
        }))
    }

    /// Carries out `--cap`, if that was given.
    pub fn print_cap(&self, home: &Path) -> Option<Result<(), Failure>> {
        let id = self.cap.as_ref()?.as_deref().unwrap_or_default();
        Some(print_cap(home, &id.trim_start_matches('#').to_lowercase()))
    }
}

fn print_cap(home: &Path, id: &str) -> Result<(), Failure> {
    let mut all = Vec::new();
    control::converse(home, &ControlRequest::Orders(OrderRequest::List), |report| {
        if let Report::Orders { orders } = report {
            all = orders;
        }
        Ok(())
    })?;
    let held = all.iter().rfind(|it| it.order.id.starts_with(id)).ok_or(OrderError::NoSuchOrder)?;
    let message = cap::write(held, &all).map_err(|why| {
        Reason::NotPossible.because(format!("order #{:.6} is not given out: {why}", held.order.id))
    })?;
    Ok(std::io::stdout().write_all(message.as_bytes())?)
}
