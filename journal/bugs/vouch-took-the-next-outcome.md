# `vouch` answered with the outcome of the next one

Area: organisation. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A deputy vouches for a device that is off, and a script repeats a second `vouch` until it is taken. The first then exits with 0 and says "Saved", though nothing was signed.

**Cause.** The peer keeps one outcome, which the next offer resets. The session looked at it only every 50 ms.

**Fix.** The session answers whatever is over before it takes another change of the plan.

**Test.** `a_vouch_is_told_its_own_outcome_however_soon_the_next_follows`. It failed without the fix.
