# A trail was too long to send, too short to follow, or gone

Area: merging. Status: fixed.

**Found by** the reviews of merges and of endurance.

**How it showed.** A dropped member needed a person's act to follow a closing in three cases, though the proof had existed:
after four closings of a busy call of 60, after a split of 200 views, and once the signers had hung up.

**Cause.** The whole trail went in one message, and the link drops one of over 256 KB in silence. The limit of 56 kB for each closed
call left out its deed. That same limit was all that was kept, since the archive was deleted with the closed call. And only signers had any of it.

**Fix.** The straggler asks from the last view that it has proven, and gets one piece at a time: jumps from the archive, or as many closed
calls' last steps and deeds as fit. The successor's archive keeps the closed calls' pages in its own file, for as long as somebody
is missing from before. A page names its call, so the file's layout is the same. Whoever keeps the successor's chain from view 1
asks for the trail too. A stranger's answer is enough to start asking, since the trail proves itself.

A debug build now panics on a message that is too long. An answer to a fetch could have been one too, as a full batch and then a long jump.

**Tests.** `traps`: `a_dropped_member_follows_four_recoveries_of_a_busy_call_of_sixty`, `a_minority_follows_a_recovery_unasked_after_a_long_split`,
`a_minority_follows_two_recoveries_though_the_majority_was_replaced_before_them` and `the_trail_of_a_recovery_outlives_its_signers`.

**Cost.** A round trip for each further message, and for each 128 views before a call's last 56 kB. Up to 8 MB more of memory and disk.

## A signer who had joined late handed on too little

**Found by** the tester who tried to break the fixes of stuck calls.

**How it showed.** The majority was replaced, closed, and was replaced again, all in under 20 views. The minority stayed apart for good, and was never told.

**Cause.** A signer made its stretch from its own history, which begins at its join. The steps before were only in the archive, and went with it.
And a stranger's trail that never came was not reported.

**Fix.** The stretch is filled from the archive, up to its 56 kB. If a stranger with a quorum promises a trail and none leads there, the person is told to get a ticket.

**Tests.** `a_minority_follows_a_recovery_though_the_majority_was_replaced_before_and_after_it`, `a_minority_whom_no_trail_reaches_is_told_to_get_a_ticket`.

**Cost.** A stranger's word can make a member that is cut off show that advice. It moves nobody.

## Only the last 56 kB of a closed call were handed on

**Found by** a reader (a model) of this journal's limits.

**How it showed.** After 400 views apart, a closing, and the signers' going one by one, the minority needed a ticket.

**Cause.** Only signers had the closed call's earlier pages.

**Fix.** The three most senior members fetch them, a page at a time, while somebody is missing from before.

**Test.** `a_trail_that_is_longer_than_a_stretch_outlives_its_signers`.

**Cost.** Up to 8 MB for each member who becomes so senior, at the pace of a hand-on. If all who hold the pages die together, they are gone, and the minority is told to get a ticket.
