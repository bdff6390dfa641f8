# A crowd that opened a channel was told that it was cut off

Area: organisation. Status: fixed.

**Found by** `a_crowd_that_waits_is_not_told_that_a_new_call_is_cut_off`, on a busy machine. With pauses and slow disks, the simulator showed a false telling on 8 of 400 seeds.

**Cause.** When two open a call at once, one gives way and admits nobody. Its answer was that of a call with no quorum, and so was that of [the branch that it was trying](trial-passed-for-a-newcomer.md).
Five of the eight were read. Four had two openers, and in the fifth a paused member did freeze a call of two.

**Fix.** Such an answer says that it gives way.

**Test.** `a_call_of_one_that_is_giving_way_is_not_taken_for_a_frozen_one`, in `channels`, failed on every seed.

**Cost.** A third value in one byte of the answer.
