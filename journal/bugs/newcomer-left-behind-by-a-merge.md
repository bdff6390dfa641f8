# A newcomer could be left behind by the regrouper who had just seated it

Area: merging. Status: fixed.

**Found by** the tester who tried to break the fixes of merging.

**How it showed.** A lone regrouper seated a newcomer, and moved back into the original within half a second. The newcomer had lost
a packet, and was left in a frozen call of two, told so, until its person acted. That happened in 3 of about 250 aimed tries.

**Cause.** By reading: the way to the winner is sent once, and the newcomer had no view yet to take it with.

**Fix.** [The merge is a view](../merging.md), which the newcomer can fetch like any other, and those who have moved show the way every second.

**Test.** `a_newcomer_who_is_seated_just_before_a_merge_goes_along`. It had begun to pass before that change, by a shift of timing, so it does not show what the change gains.
