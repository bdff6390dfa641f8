# A request to open a call outlived a hang-up

Area: organisation. Status: fixed.

**Found by** the fault search, as an alarm of `minority` on seed 404008046.

**How it showed.** Somebody asked to open a channel's call, was led to one that was there, hung up, and at once stood by on the channel again. That call froze,
and their device regrouped with nobody asking.

**Cause.** The request to open lasts until the device is on the air, and a plain request does not replace it. A hang-up did not clear it.

**Fix.** It does now.

**Test.** `a_hang_up_takes_back_the_request_to_open_a_call`.

**Cost.** None.
