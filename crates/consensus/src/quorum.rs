//! The quorum rule: who is enough, when some voters may have forgotten what they said.
//!
//! A restarted peer cannot tell an intact disk from an old one, so plain majorities could overlap
//! in nothing but a forgetful voter. Here any two quorums of the first kind overlap in a voter who
//! has never restarted. `journal/quorum-after-restarts.md` has the argument.

use serde::{Deserialize, Serialize};

/// How far a voter's memory can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Standing {
    /// The seated incarnation: it remembers all that it said.
    Sure,
    /// A later incarnation, with a record that may be old.
    Restarted,
    /// A later incarnation that lost its record.
    Blank,
}

/// One member's voice in a phase of a ballot.
#[derive(Clone, Copy, Debug)]
pub struct Voice {
    /// How far its memory can be trusted.
    pub standing: Standing,
    /// It is being expelled: it counts as one of "every member", but toward no majority.
    pub doubted: bool,
}

/// Whether these voices, each from a different seat, are a quorum of a view of `members`.
pub fn is_quorum(members: usize, voices: impl IntoIterator<Item = Voice>) -> bool {
    let (mut all, mut trusted, mut sure, mut blank) = (0, 0, 0, 0);
    for Voice { standing, doubted } in voices {
        all += 1;
        trusted += usize::from(!doubted);
        sure += usize::from(!doubted && standing == Standing::Sure);
        blank += usize::from(standing == Standing::Blank);
    }
    let majority = members / 2 + 1;
    // A lone member has nobody to check its disk against.
    let everybody = members > 1 && all == members && blank < majority;
    trusted >= majority && (2 * sure >= members || everybody)
}
