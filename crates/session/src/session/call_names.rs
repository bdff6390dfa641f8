//! Gives each call a name that no other on the same screen can be taken for.
//!
//! Anybody can name a call, and every agency has its COMMAND. A channel of the card keeps its plain
//! name. Whatever else looks like it, or like another call, is tagged as `--call` takes it.

use super::Glance;
use crate::names::{label_of, resemble, tag};

impl Glance {
    pub(super) fn with_calls_named_apart(mut self) -> Self {
        let channels = self.channels.as_deref().unwrap_or_default();
        let is_own = |id: &String| channels.iter().any(|it| it.call.as_ref() == Some(id));
        let own = || channels.iter().map(|it| it.channel.as_str());
        let others = self.calls.iter().map(|(_, call)| &call.view).filter(|it| !is_own(&it.call));
        let others = Vec::from_iter(others.map(|it| it.call_name.clone()));
        let present = || own().chain(others.iter().map(String::as_str));

        for (_, call) in &mut self.calls {
            let (id, name) = (&call.view.call, &mut call.view.call_name);
            if !is_own(id) && !name.is_empty() {
                let is_lent = !call.rung && own().any(|channel| resemble(channel, name));
                *name = label_of(present(), name.as_str(), id);
                name.push_str(if is_lent { " (by ticket)" } else { "" });
            }
        }
        // A call that is over costs no present one its plain name.
        for ended in self.other_notes.iter_mut().filter(|it| !is_own(&it.call)) {
            if present().any(|name| !name.is_empty() && resemble(name, &ended.call_name)) {
                ended.call_name = tag(&ended.call_name, &ended.call);
            }
        }
        self
    }
}
