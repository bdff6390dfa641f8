# A call's own cancel stranded its newcomer at a merge

Area: merging. Status: fixed.

**Found by** a tester (a model), with real processes. It came with [an earlier fix](cancels-slipped-through-a-merge.md), and was never released.

**How it showed.** A regroup seated a newcomer on the old ticket, cancelled its tickets, and then had a blackout or a second regroup. At the merge the newcomer was left cut off.

**Cause.** The winner repeats the loser's cancel, with its age. That age was lost, and a cancel of no known age bears on every newcomer.

**Fix.** A cancel that the winner has made only because this branch had bears on nobody whom this branch lists (`own_cancels_in`, in `merging/escorting.rs`).
For any third branch it still has no age. If the winner had cancelled first, nothing is repeated, and that cancel counts as before.

**Not taken.** To inherit the ages, which would mend the regroup and not the blackout.

**Test.** `a_calls_own_cancel_strands_none_of_its_members_and_hides_no_earlier_one`, which was seen to fail. The second regroup was run only with real processes.

**What remains.** Only the scout that announced the repeat knows this. By reading, the newcomer is still stranded if that scout restarts, or its call closes, in the middle of the merge.
That is the README's "A merge can strand a newcomer".
