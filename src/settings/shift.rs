//! A device becoming somebody else's. That happens between two peers, so the process starts afresh.

use std::path::Path;
use std::{env, io};

use muster_node::{Card, Home, Store};
use muster_session::failure::Failure;

use crate::org::{check_card, end_shift, take_card};

/// Set for the process that follows such a change, whose page is open already.
const RESTARTED: &str = "MUSTER_RESTARTED";

pub enum ShiftChange {
    Begin(Box<Card>),
    End,
}

impl ShiftChange {
    /// Refuses a card that could not be taken, while the peer is still there to say so.
    pub fn begin(home: &Path, text: &str) -> Result<Self, Failure> {
        Ok(Self::Begin(check_card(home, text)?.into()))
    }

    /// The peer must have let go of `home`. An alert that was raised as it hung up calls the change off.
    pub fn make(self, home: &Path) -> Result<(), Failure> {
        match self {
            _ if has_own_alert(home)? => Ok(()),
            Self::Begin(card) => take_card(home, &card, true),
            Self::End => end_shift(home),
        }
    }
}

fn has_own_alert(home: &Path) -> Result<bool, Failure> {
    let home = Home::open(home)?;
    let me = home.identity().device();
    let board = Store::new(home.calls()?).peek_notes(me);
    let mut own = board.all().filter(|it| it.is_standing_alert() && it.note.author == me);
    Ok(own.any(|it| board.title(it.note.call_id).is_some()))
}

pub fn is_restarted() -> bool {
    env::var_os(RESTARTED).is_some()
}

/// Runs the same command again in the place of this process.
pub fn restart() -> io::Result<()> {
    let mut again = muster_node::this_program()?;
    again.args(env::args_os().skip(1)).env(RESTARTED, "1");
    #[cfg(unix)]
    return Err(std::os::unix::process::CommandExt::exec(&mut again));
    // This one has gone, and its page's port with it, by the time that the next has opened its home.
    #[cfg(windows)]
    again.spawn().map(|_| std::process::exit(0))
}
