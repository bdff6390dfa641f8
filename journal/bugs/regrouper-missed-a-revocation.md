# A regrouper missed a revocation

Area: secrecy. Status: fixed.

**Found by** the random shifts of `crates/lab/tests/secrecy/sweep.rs`, seed 580.

**How it showed.** A device that was revoked in the 15 s after somebody had regrouped heard that person for the rest of them.

**Cause.** A branch that has been left carries its person's voice, but took no papers. The others count a mover as out of touch, and so repeated nothing to it.

**Fix.** Such a branch takes and gives warnings. Card holders are owed them too once either has moved, since their exchange of papers has stopped.
The first try left that out, and mended it only for guests.

**Tests.** `a_regrouper_is_warned_in_the_call_that_still_hears_it` and `so_is_one_who_has_a_card`. **Cost.** A warning and its answer for each mover and member.
