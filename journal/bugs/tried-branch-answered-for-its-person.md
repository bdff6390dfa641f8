# A branch that a device was only trying answered at the gate of its own

Area: merging. Status: fixed.

**Found by** `left_call_gains_a_companion`, on seed 7: a wait of 10,034 ms, where the limit is 10,000.

**How it showed.** Somebody who had regrouped alone knocked at a member of the call that had gone on. That member was trying a successor whose founder had just hung up. It answered from there, that it had no quorum, and the merge lost a second.

**Cause.** A successor keeps its ancestors' gates, and a device's branches take knocks by turns. Only at a channel's gate did a tried one leave the answer to the person's own.

**Fix.** It also does so at the gate of that very branch, until it has a seat.

**Test.** That scenario was seen to fail, and is no directed test: a change of timing could make it pass too.

**What is left.** The scenario breaks `time` or `progress`, outside its marks, on 21 of seeds 1 to 160 with 0.6.0, and on 19 just before this fix. Its backhaul of 624 kbit/s is full of downloads while several calls merge.
So its nine seeds all pass on about one build in three, and one more byte in a common message decides which. A ticket's secret had gained such a byte, an empty list of cancels, which is now left out.
That put `eight_camps` back on its old course too, and **mends nothing**: with the byte, a member missed a view's shards there, and lacked the key for 560 ms.
Without the byte, `lab_dropped_follow_a_closing` failed on seed 4: a one-way cut took 560 ms to bridge. A longer alert then made it pass again, so that is **not mended** either.
`six_regroups_at_once` likewise had a late key on its own seed for a few builds, which was not traced.

**Cost.** None.
