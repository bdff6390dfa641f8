# After two rings the button talked on another channel

Area: screens. Status: fixed.

**Found by** a tester of the clients.

**How it showed.** Ana had chosen MED, and rang two people in turn. When both calls had ended, her button talked on LOG.

**Cause.** Only one earlier choice was kept, and that was the first rung call.

**Fix.** All are kept, and the button goes back to the latest that is still there.

**Test.** `the_button_goes_back_through_all_the_calls_that_were_chosen`.

**Cost.** None.
