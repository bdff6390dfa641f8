# The checker took any recovery for proof of a stay

Area: testing. Status: fixed.

**Found by** `seeds_with_roll_calls_are_safe_and_seldom_late`, as an alarm of `integrity` on seed 30000000000066.

**How it showed.** Peer 2's text was counted as *2 of 2*, and the checker wanted peer 1 among its readers.

**Cause.** Peer 1 restarted with view 8 of a branch, and first had a seat in a descendant that peer 0 had recovered from an old disk, at view 4. That view lists peer 1 as having left. So nothing proves its stay, and it [declines the text](restarted-reader-declines-a-text.md), which is the safe side.
The checker excused that only after a move to a branch that is no recovery of the disk's. The refusal itself is by reading: the count fell 50 ms after peer 1 arrived.

**Fix.** In the checker, a recovery stands for a reader's branch only if its first view lists that reader. That is the product's rule. It excuses a missed text only while the author's count names the reader, as before. Another developer (a model) judged it right by reading, and not by sabotage.

**Test.** That seed.
