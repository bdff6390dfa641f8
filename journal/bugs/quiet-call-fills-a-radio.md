# A quiet call of 81 without multicast fills its radio (open)

Area: transport. Status: open.

**Found by** measuring the figures again, in the simulator.

**How it shows.** Two take turns on one Wi-Fi that carries no multicast, and nothing goes wrong. Of twelve seeds three had gaps: of 620 ms, of 7.9 s with the air 95% full,
and of 11.7 s, until the run ended. Some other seeds break with 80 members (up to 1.8 s), and one with 72 (740 ms).

**Cause.** Not traced.

**Test.** `quiet_81_no_multicast` in `found`, marked.
