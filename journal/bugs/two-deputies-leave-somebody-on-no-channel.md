# Two deputies apart leave somebody on no channel

Area: secrecy. Status: open.

**Found by** a model that judged [the tests of the plan](../changed-tests-of-the-plan.md), by reading. The simulator shows it.

**How it shows.** Two deputies who are apart each put a person on one channel, and take them off the other's. Once the plans meet the person is on neither, until a deputy acts or the period ends.

**Cause.** Of two moves that have not seen each other, the one that takes off binds. That is the safe side for each channel by itself.

**No fix was tried.** To let either move win would let the person hear a channel that a deputy has taken them off. What is lacking is a word to the deputies.

**Test.** `somebody_whom_two_deputies_have_moved_while_apart_is_on_a_channel` in `crates/lab/tests/channels/deputies.rs` is expected to fail.
