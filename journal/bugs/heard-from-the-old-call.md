# After a regroup, those heard from the old call were not shown, and were logged as strangers

Area: screens. Status: fixed.

**Found by** the tester of the clients and the tester of the operator's tools.

**How it showed.** The screens said "Nobody is speaking" while such a voice played. The log filed it under the new call, as a guest with no
name.

**Cause.** Their frames count towards the successor, which never seated them. And the row of somebody dropped could not be marked as
speaking.

**Fix.** A speaker is named and logged by the call that seats them, among those that the device has just moved on from. Rows of the dropped
show talk and urgent presses.

**Tests.** `somebody_who_is_heard_after_a_regroup_is_shown_and_logged_in_the_call_that_seats_them`.

**Cost.** None.
