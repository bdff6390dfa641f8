# In a large frozen call the offer of a successor came and went

Area: merging. Status: fixed.

**Found by** a tester, from a lead of the tester of the core.

**How it showed.** Among 42 after a blackout, the last was offered the successor after 12 s, and then about half had no offer at
any moment. In the release it took 2 s, and stood.

**Cause.** Only the successor's answer to one's own knock renewed an offer, which lapses after 5 s. A large side takes
turns to knock, and a turn comes more seldom than that.

**Fix.** On a side of over eight, whoever gets such an answer tells the hub, which tells the rest, at most every 1.5 s. The message is the one with which a founder announces its regroup.

**A failed try.** At first whoever got the answer told the whole side itself. After a blackout members have links only to the hub, and up to five of 40 still had no offer.

**Test.** `all_of_a_large_frozen_call_are_offered_…` in `traps`.

**Cost.** One small packet for each member every 1.5 s, while an offer stands. A hub on the second release passes nothing on.
