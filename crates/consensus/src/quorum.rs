//! The quorum rule: who is enough, when some voters may have forgotten what they said.
//!
//! A restarted peer cannot tell an intact disk from an old one, so plain majorities could overlap
//! in nothing but a forgetful voter. Here any two quorums overlap in a voter who
//! has never restarted. `journal/quorum-after-restarts.md` has the argument.

/// How far a voter's memory can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Standing {
    /// The seated incarnation: it remembers all that it said.
    Sure,
    /// A later incarnation, whose record may be old or lost.
    Restarted,
}

/// One member's voice in a phase of a ballot.
#[derive(Clone, Copy, Debug)]
pub struct Say {
    /// How far its memory can be trusted.
    pub standing: Standing,
    /// It is being expelled: it counts toward no majority.
    pub doubted: bool,
}

/// Whether these voices, each from a different seat, are a quorum of a view of `members`.
pub fn is_quorum(members: usize, voices: impl IntoIterator<Item = Say>) -> bool {
    let (mut trusted, mut sure) = (0, 0);
    for voice in voices.into_iter().filter(|voice| !voice.doubted) {
        trusted += 1;
        sure += usize::from(voice.standing == Standing::Sure);
    }
    2 * trusted > members && 2 * sure >= members
}
