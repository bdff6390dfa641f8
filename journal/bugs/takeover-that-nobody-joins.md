# A member's leave never reached the leader, after a takeover that nobody joined

Area: membership. Status: fixed.

**Found by** the fault search: seed 130025244.

**How it showed.** Somebody hung up and asked to join again, and stayed silent for good in a healthy call of three.

**Cause.** While cut off it had begun a first phase. After the heal nobody promised, since the leader was well. Its own open ballot made it suspect that leader, so it sent its wishes and its
complaints to the next in rank, who was not proposing.

**Fix.** After two deadlines it tells the leader that it is outbid. The leader's own first phase then makes a view, which ends the ballot.

**Test.** `takeover_that_nobody_joins` in `found`.

**Cost.** One view with no change.
