# A reader is struck for a seat that it never took

Area: messages. Status: open.

**Found by** [the search](../eighth-release-search.md#the-last-search), on seed 1000151700598, as `integrity`. 0.7.0 has no stays, and does not raise it.

**How it shows.** Peer 55 writes five texts in a regrouped branch, where peer 58 is on the air. That gets the first. The author then moves back to the old call, and takes peer 58 off the other four, though it never hung up.
It never gets them. The count goes to 4 of 4 and names it among those who lack them, so the author is told, and can send them again.

**Cause,** from the timeline and by reading. Peer 58 had come back on an old disk, and the old call had voted it a seat that it never saved. It followed the regroup, and has another stay there.
The old call lists it as dropped, under the first stay. `strike_leavers` waits for a relative that is behind only if it has seen that earlier stay end, and nobody had.

**Not tried.** Nothing says which of two stays is the later. Waiting until the relative has seated that reader again would show it, at the price of naming true leavers later.

Seed 100000152005159, with only eight peers, may be the same fault.
