# Keys that came together acted on the screen from before them

Area: screens. Status: fixed.

**Found by** the last tester of the screens.

**How it showed.** After a stall of 1 s, `Tab h y` left the wrong channel, `Tab u y` made the urgent press there, and `o o` left the
microphone open. A slow link bunches keys in the same way.

**Cause.** The terminal looked at the peer once for each burst.

**Fix.** It looks after each key, but for the space bar and the letters of a name.

**Test.** `a_key_acts_on_what_the_one_before_it_has_done_though_they_come_together`.

**What that broke,** as the next tester found. `h y`, typed again on a screen that lagged, left two channels. A hang-up within 700 ms of the last
is now ignored (`a_hang_up_that_is_typed_twice_on_a_screen_that_lags_ends_one_call`).

**Cost.** Two calls that are really meant must be hung up 700 ms apart.
