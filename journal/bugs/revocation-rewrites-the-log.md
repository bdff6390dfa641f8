# A later revocation rewrote the log of a vote

Area: log. Status: fixed.

**Found by** the second tester of the operator's tools.

**How it showed.** People voted out a lost tablet, and its card was revoked afterwards. In the log of somebody who never met it,
the row then said *because the card was revoked*, and `approved_by` was empty.

**Cause.** A log that lacked the subject's card applied the notice to all earlier rows. [The fix of
`approved_by`](approved-unasked.md) then took the mark for a cause.

**Fix.** A notice counts from its place in the log, card or no card. A device already writes the notices that it holds before each
view, so nothing needed the exception. A new file now starts with its papers.

**Test.** `a_later_revocation_leaves_the_people_s_vote_in_the_log`.

**What that broke,** as the tester who tried to break it found. A returner gets the view before the notice, and its log called the revoked a guest.
An expulsion that devices upheld now takes a notice of the next 10 s as its cause (`a_notice_that_comes_just_after_…`).

**Cost.** A notice that comes later than that gives no cause. The yeses are still in `upheld_by`.
