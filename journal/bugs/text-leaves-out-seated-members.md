# A text left out members who had seats

Area: messages. Status: fixed.

**Found by** the fault search, and by a tester (a model).

**How it showed.** A saved text reached nobody, and read "0 of 0": seeds 1000002000114 and 30000001000753. Or it left out a member and still showed a whole count: 100000001000311,
100000001000405 and 100000001000880. In 1000002008482 it was a text that was sent again.

**Cause.** A note named only those who might hear its author at that instant. Beside somebody whom it bars, a device keeps its sound from each member until it knows that this is no guest of theirs.
After a restart or a move it knows that of nobody.

**Fix.** A note also names, apart, those who have seats and are not known to be shut out. They are owed it, in order, and counted. Only its author gives it to them, once they may hear it.
None of the six seeds now loses a text.

**Rejected, untried.** As plain readers, they would be passed it by members who hold no bar, and so would the guest of the expelled. A mark beside the note is lost with a damaged file, so the set is signed.
It follows an empty set among the readers, which no earlier note has, so saved notes keep their ids.

**Tests.** Both in `crates/lab/tests/traps/notes/withheld.rs` were seen to fail on the count.

**Cost.** The wire is of version 6. For those members a text does not outlive its sender. One who proves to be a guest of the expelled stays in the count, as lacking it.
