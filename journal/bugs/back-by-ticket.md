# A channel that was joined again still counted as left

Area: organisation. Status: fixed.

**Found by** the tester who tried to break [another fix](leave-undone-on-a-full-disk.md).

**How it showed.** After `leave MED`, a ticket or a `join MED` beside no `up` led back, but `up` did not look for the channel again once that call was gone.

**Cause.** Only a `join MED` that went to a running `up` took the channel off `left-channels`.

**Fix.** Any `join MED` does, and so does a seat that a ticket leads to.

**Test.** `a_channel_that_is_joined_again_by_ticket_or_beside_no_up_no_longer_counts_as_left`.

**Cost.** None.
