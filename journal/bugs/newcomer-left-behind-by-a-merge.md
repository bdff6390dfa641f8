# Open: a newcomer can be left behind by the regrouper who has just seated it

**Found by** the tester who tried to break the fixes of merging.

**How it showed.** A lone regrouper seated a newcomer, and moved back into the original within half a second. The newcomer had lost
a packet, and was left in a frozen call of two, told so, until its person acted. That happened in 3 of about 250 aimed tries.

**Cause.** By reading: the way to the winner is sent once, and the newcomer had no view yet to take it with.

**Fix.** None yet. The mover could wait until each entrant has taken its seat, or the call that it left could send the way again.

**Test.** `a_newcomer_who_is_seated_just_before_a_merge_goes_along`, marked.
