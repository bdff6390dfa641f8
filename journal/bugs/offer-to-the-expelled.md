# A Regroup failed every time, for somebody who had been expelled unseen

Area: merging. Status: fixed.

**Found by** a tester of the core, with real processes.

**How it showed.** A device that was off when it was expelled was offered the successor. `regroup` waited 10 s, and said that the members had not agreed.

**Cause.** [The fix for cancelled tickets](offer-that-turns-away.md) left out the other refusals that end an attempt.

**Fix.** A bar, a revocation and a no from the people count too, so the Regroup starts a call.

**Test.** `a_regroup_starts_a_call_if_the_one_on_offer_has_expelled_the_person_unseen` in `traps`.

**Cost.** None.
