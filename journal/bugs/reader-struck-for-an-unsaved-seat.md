# A reader is struck for a seat that it never took

Area: messages. Status: fixed.

**Found by** [the search](../eighth-release-search.md#the-last-search), on seed 1000151700598, as `integrity`. 0.7.0 has no stays, and does not raise it.

**How it shows.** Peer 55 writes five texts in a regrouped branch, where peer 58 is on the air. That gets the first. The author then moves back to the old call, and takes peer 58 off the other four, though it never hung up.
It never gets them. The count goes to 4 of 4 and names it among those who lack them, so the author is told, and can send them again.

**Cause,** from the timeline and by reading. Peer 58 had come back on an old disk, and the old call had voted it a seat that it never saved. It followed the regroup, and has another stay there.
The old call lists it as dropped, under the first stay. `strike_leavers` waits for a relative that is behind only if it has seen that earlier stay end, and nobody had.

A tester (a model) later showed it with real processes and no old disk: the reader had hung up unrecorded, and joined the regroup.

**Fix.** Nothing says which of two stays is the later, so a relative's list strikes nobody. That takes a signed hang-up, the list of the branch that the text was written in, or the reader itself, present in another stay.

**Test.** `a_relative_that_lists_a_reader_in_another_stay_does_not_take_it_off_a_text`.

**Cost.** A true leaver is counted as waiting, and not as one to send it to, until it is back.
