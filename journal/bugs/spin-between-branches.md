# A peer spins between two branches

Area: merging. Status: fixed.

**Found by** [the search](../eighth-release-search.md#the-last-search), on seed 1151002617, which never ends. That is one run in 15,000. 0.7.0 holds on that seed, which does not show that it lacks the fault.

**How it shows.** The peer never returns from `poll_action`. So it takes a whole core, and all its calls are dead until it is restarted. A tester (a model) later showed it with seven real processes.

**Cause,** from a debugger. Two members on old disks recover a past view of a channel's call, which has gone on without them. Their new branch then loses its quorum as they merge back.
`wind_down` (`peer/call/retiring.rs`) sets out for the branch that outlived the recovery. `judge_refusal` finds at once that the peer is rebuffed there, and gives up. `wind_down` does not look at `rebuffs`, and sets out again.

**Fix.** A crossing begins in one function, and the way back to a branch that was left asks the same `is_rebuffed` as every other that nobody has asked for.
[Every loop now has a bound](../bounded-loops.md), so the next such fault is reported and costs the other calls nothing.
The mend had waited as [a patch](../spin-between-branches.patch), since it came after 0.8.0's source was closed.

**Test.** `a_peer_that_is_rebuffed_by_the_branch_that_it_left_does_not_set_out_again_and_again` in `traps`. Without the check it fails with "peer 0 spins in the loop of the peer".
