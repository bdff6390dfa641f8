# A test of the gateway failed when `rigctld` reset its connection

Area: testing. Status: fixed.

**Found by** CI, in `a_key_that_comes_up_during_talk_is_reported_and_pressed_again`. It then failed in 3 of 32 runs by itself.

**Cause.** The tests made a new connection for each look at the rig, and this one made it just as another closed. `rigctld` reset it. Why it does so was not read. The gateway keeps one connection.

**Fix.** So do the tests. No assertion changed, and 60 runs of 60 passed. **Cost.** None.
