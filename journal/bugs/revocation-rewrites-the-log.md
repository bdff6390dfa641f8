# Open: a later revocation rewrites the log of a vote

**Found by** the second tester of the operator's tools.

**How it showed.** People vote out a lost tablet, and its card is revoked afterwards. In the log of somebody who never met it, the
row then says *because the card was revoked*, and `approved_by` is empty.

**Cause.** A log that lacks the subject's card applies the notice to all earlier rows. That came with [the fix of
`approved_by`](approved-unasked.md).

**Fix.** None yet. A notice should count from its place in the log when the cause of an expulsion is judged.

**Test.** `a_later_revocation_leaves_the_people_s_vote_in_the_log`, marked.

**Cost.** None.
