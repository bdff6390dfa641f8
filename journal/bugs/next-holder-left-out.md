# A device's next holder stayed out of the channels that the last had left

Area: organisation. Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** After `leave MED` and `init --replace` with a colleague's card, `up` never joined MED, and said nothing.

**Cause.** `init` forgot the calls and kept `left-channels`.

**Fix.** It empties that list when the holder changes.

**Test.** `a_device_s_next_holder_stays_out_of_no_channel_that_the_last_one_left`.

**Cost.** None.

At first it missed a home with a damaged card and no saved call, as the tester who tried to break it found.
