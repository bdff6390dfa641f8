# Open: in a large frozen call the offer of a successor comes and goes

**Found by** a tester, from a lead of the tester of the core.

**How it showed.** Among 42 after a blackout, the last was offered the successor after 12 s, and then about half had no offer at
any moment. In the release it took 2 s, and stood.

**Cause.** By reading: only the founder's answer to one's own knock renews an offer, which lapses after 5 s. A large side takes
turns to knock, and a turn comes more seldom than that.

**Fix.** None yet. Frozen members could pass an offer on.

**Test.** `all_of_a_large_frozen_call_are_offered_…`, marked.

**Cost.** None.
