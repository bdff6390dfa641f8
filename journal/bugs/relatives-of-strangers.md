# Two live successors stayed apart, and nobody was told

Area: merging. Status: fixed.

**Found by** the fault search, and by the tester of the core with real processes.

**Cause.** The call that should give way listed none of the other's members, and shared no ticket with it. Neither descended from the other, so there was no chain to check.
Such an answer must not move anybody, and it was dropped. A ticket from the other call did not lead to a merge either.

**Fix.** If a device that we once knew has answered so for 3 s, the person is told `Apart`, and a ticket from that call merges the two.

**Test.** `a_successor_is_told_of_a_relative_of_strangers_and_merges_by_one_ticket` in `traps`.

**Cost.** It takes a person. A former member can make that message appear, once in 30 s, as it could by posing as the original.

**At first it missed total strangers,** as the tester of the core found. After a blackout and a change of shift, nobody in the other call was known, and nobody was told.
Any answer from a relative now counts, and so it does for a peer with no quorum. The tests are `a_regrouper_is_told_that_strangers_carry_the_call_on` and
`somebody_who_is_cut_off_is_told_that_strangers_have_regrouped`. Whoever has had a ticket can now make the message appear too.
