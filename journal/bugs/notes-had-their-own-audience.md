# Notes had an audience of their own

**Found by** a tester (a model), with real processes.

**How it showed.**

- Somebody left a frozen call under `muster up`. Ten seconds later their device still showed its new texts, alerts, roll calls and positions, and was counted as having them.
- An old ticket led a newcomer to an expelled member's regroup. Her voice waited for a press, but her alert went out at once, with her position.
- Once, a scout was shown the texts of a call that it had not yet merged into.

**Cause.** Voice and notes each had their own tests of who sends and who takes. Notes were taken by any branch that was not over, though it was kept only for its vote.
An alert skipped the test of consent along with that of a seat.

**Fix.** One `Line` (`crates/node/src/peer/branch/line.rs`) says what passes between the person and a branch, each way, and frames and notes both ask it.
A branch that the person has moved on from loses its keys for frames and notes once it is let go, and every way back into it starts afresh.

**Not done.** A branch in which the person has hung up keeps its keys until the leave is recorded. A minority refuses that leave, so they may take it back, and nobody there could give them a key.
It also keeps its MLS state for as long as it may have to lead a vote.

**Tests.** `crates/lab/tests/secrecy/audience.rs`.

**Cost.** A mover gets a note of the other call only once it has arrived, at its author's next try. An alert in a forked or unverified call reaches nobody until a press.
