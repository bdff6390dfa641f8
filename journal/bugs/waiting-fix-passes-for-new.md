# A fix that had waited on its way from gpsd passed for new

Area: messages. Status: fixed.

**Found by** a tester (a model), with a real gpsd.

**How it showed.** The peer was stopped, or its link to gpsd was out, and the receiver lost its fix meanwhile. An alert then gave a fix of 40 s as 0 to 2 s old.

**Cause.** A report was dated by when it was read.

**Fix.** A fix is as much later than the one before as the receiver's clock says, and no later than its reading. The host's date is not used, since it may be hours off.
A first fix, or one with no date or an earlier one, is dated at most 2 s after the socket was last found empty. A link that is dead for 5 s is given up, with what waits in it.

**Tests.** `a_fix_that_came_while_the_peer_was_stopped_is_not_new`, `a_fix_that_has_waited_is_as_old_as_it_is` and `a_new_fix_is_new_whatever_the_receiver_s_clock_did_before`.

**Not traced.** Against 0.5.0 the first test failed 49 times on the age, and once because no peer answered at its home. That was not seen in 51 runs with the fix.

**Cost.** Fixes from a longer outage are lost, so an alert may bear an earlier one, with its true age. A source that repeats one date for ever now gives one fix, which ages.

**The first fix.** One with no earlier fix to reckon from, or with no date, still looked newer by any outage that the connection survived. Now gpsd is asked `?VERSION;` every 400 ms, and
such a fix is dated at most 800 ms after the last request that has been answered. An imitation of gpsd that does not answer is treated as before.
`a_first_fix_that_has_waited_on_the_link_is_not_new` was seen to fail.
