//! What `muster doctor` finds.

use serde::{Deserialize, Serialize};

use crate::failure::Reason;

/// The result of one test.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Check {
    pub check: String,
    grade: Grade,
    message: String,
    /// What to try.
    advice: Option<String>,
    /// The exit status that it calls for.
    #[serde(skip)]
    pub reason: Option<Reason>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Grade {
    Ok,
    /// It may be as it should be.
    Note,
    Failed,
}

impl Check {
    pub fn ok(check: &str, message: impl Into<String>) -> Self {
        let (check, message) = (check.into(), message.into());
        Self { check, grade: Grade::Ok, message, advice: None, reason: None }
    }

    pub fn note(self, advice: &str) -> Self {
        Self { grade: Grade::Note, advice: Some(advice.into()), ..self }
    }

    pub fn fail(self, reason: Reason, advice: &str) -> Self {
        Self { grade: Grade::Failed, reason: Some(reason), ..self.note(advice) }
    }

    pub fn describe(&self) -> String {
        let grade = match self.grade {
            Grade::Ok => "ok",
            Grade::Note => "note",
            Grade::Failed => "FAILED",
        };
        let text = Vec::from_iter([&self.message].into_iter().chain(&self.advice).cloned());
        let (head, indent) = (format!("{grade:8}{:12}", self.check), " ".repeat(20));
        let layout = textwrap::Options::new(80).initial_indent(&head).subsequent_indent(&indent);
        textwrap::fill(&text.join("\n"), layout)
    }
}
