//! What a deputy does on the page. Each act is the command of that name, and is answered in its words.

use std::path::Path;

use muster_host::control::converse;
use muster_node::PlanEdit;
use muster_session::failure::Failure;
use muster_session::report::Report;
use muster_session::session::ControlRequest;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::org::deputy::{of_sheet, overview};

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeputyAct {
    Show,
    Sign(PlanEdit),
    /// Its text, and whether its people are to be on no other channel.
    Sheet(String, bool),
}

impl DeputyAct {
    pub fn carry_out(self, home: &Path) -> Result<Value, Failure> {
        let (edit, left_out) = match self {
            Self::Show => (None, None),
            Self::Sign(edit) => (Some(edit), None),
            Self::Sheet(text, only) => {
                of_sheet(home, &text, &[], only).map(|it| (Some(it.0), it.1))?
            }
        };
        let mut done = Vec::from_iter(left_out.map(|it| it.to_string()));
        if let Some(edit) = edit {
            converse(home, &ControlRequest::Plan(edit), |report| {
                if let Report::Plan(it) = report {
                    done.push(it.to_string());
                }
                Ok(())
            })?;
        }
        Ok(json!({"plan": {"done": done.join("\n"), "overview": overview(home)?.to_string()}}))
    }
}
