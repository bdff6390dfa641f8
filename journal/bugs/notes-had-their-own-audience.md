# Notes had an audience of their own

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.**

- Somebody left a frozen call under `muster up`. Ten seconds later their device still showed its new texts, alerts, roll calls and positions, and was counted as having them.
- An old ticket led a newcomer to an expelled member's regroup. Her voice waited for a press, but her alert went out at once, with her position.
- Once, a scout was shown the texts of a call that it had not yet merged into.

**Cause.** Voice and notes each had their own tests of who sends and who takes. Notes were taken by any branch that was not over, though it was kept only for its vote.
An alert skipped the test of consent along with that of a seat.

**Fix.** One `Line` (`crates/node/src/peer/branch/line.rs`) says what passes between the person and a branch, each way, and frames and notes both ask it.

**What failed.** Taking the keys from a branch once it is let go, and entering it afresh on any way back. That cost its vote, and froze the call that a mover was on its way back to
(`a_mover_that_is_cut_off_on_its_way_back_keeps_its_vote_in_the_call_that_it_had_left`). Nor can a branch lose its keys at a hang-up: a minority refuses that leave, so the person
may take it back, and nobody there could give them a key. So such a branch keeps its keys in memory, and its line is closed.

**Tests.** `crates/lab/tests/secrecy/audience.rs`.

**Cost.** A mover gets a note of the other call only once it has arrived, at its author's next try. An alert in a forked or unverified call reaches nobody until a press.
