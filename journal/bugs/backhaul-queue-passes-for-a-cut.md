# A queue at a backhaul passed for a cut

Area: transport. Status: partly fixed.

**Found by** `left_call_gains_a_companion` in `found`, which failed after other changes of timing.

**How it showed.** Gaps of a second behind 624 kbit/s, as several came back. The link was offered up to 170% of what it carries, for a second and a half.

**Cause.** Only a radio's queue stopped the search for a bridge. A backhaul's shows only in round trips, so talkers went on guessing relays, which lie behind the same link.
That is read from the datagrams' sizes and the code.

**Fix.** In a call that crosses a backhaul, round trips that have grown by over 70 ms count as a queue there too.

**Test.** The same. Of 24 other seeds, 13 broke a promise without the fix and 7 with it, so a change of timing can still fail it.

**Cost.** If a route grows as a cut begins, the bridge can be found up to 2.4 s later.

**What failed.** At first the rule held on a single radio too, where two tests of `channels` had longer gaps. The figures here are of that form.
Beside the fix, these gained nothing on those seeds: holding the archive's pages back, fewer tests of a path's width, and sending no frames after a talk onto its relay.
