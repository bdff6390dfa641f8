# Returners were told that a live call was cut off, or not there

Area: merging. Status: fixed.

**Found by** the tester of radios, with 15 real processes on a channel, 150 ms apart.

**How it showed.** About a second after a heal, some of the minority were told `cut_off` or `no_call`, in four heals of nine. All got back by themselves.

**Causes.** A fellow who had just fetched the later views had no key for them, and so counted as left out. And whoever learnt that it had been dropped
took the end of its last sweep, long before, for proof that nobody was on the air.

**Fix.** A member at a later view does not count as left out. "No call" needs 1.5 s of knocking in vain since the seat was lost.
In 2,206 seeds from 160000000, it was told to a peer that could reach a quorum 11 times, and before that 115 times.

**Test.** `returners_are_not_told_that_the_live_call_is_cut_off` in `channels`.

**Cost.** None. The heal itself is no faster: see [the budget for tries](tries-without-a-budget.md).
