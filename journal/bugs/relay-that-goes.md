# A pair on slow links loses over 500 ms when its relay goes (open)

Area: transport. Status: open.

**Found by** the last tester of the core, with real processes.

**How it shows.** Five talk by unicast on links of 100 ms, and two of them have no direct path. When their relay is killed or hangs up, they lose 540 to 640 ms.
The second release loses 1.1 to 1.4 s. In the simulator the wait is up to 537 ms.

**Cause.** Not traced. Most likely the loss is found only by silence, even after a hang-up, and the search for another relay then takes round trips of two hops.

**Test.** `a_pair_on_links_of_100_ms_keeps_hearing_when_its_relay_dies_or_hangs_up` in `traps`, marked.

**Next idea.** Seek another relay as soon as the present one says that it is leaving. That would not help at a death, and was not tried.
