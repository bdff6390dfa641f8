# A quiet call of 81 without multicast fills its radio (open)

**Found by** measuring the figures again, in the simulator.

**How it shows.** Two take turns on one Wi-Fi that carries no multicast, and nothing goes wrong. Of three seeds one held, one had a gap of 620 ms, and one of 7.9 s, with the air 95% full.
Calls of 60 and 72 held on all three.

**Cause.** Not traced.

**Test.** `quiet_81_no_multicast` in `found`, marked.
