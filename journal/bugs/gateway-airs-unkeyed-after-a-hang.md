# A gateway played talk to an unkeyed radio after a hang

Area: equipment. Status: fixed.

**Found by** the check from outside, in `keyed_radio`: in its one run at `fd6b2eea`, and one of six at `02ea9608`.

**How it showed.** The gateway was stopped for over a second, and its keyer let go, as it should. As it woke it gave the radio about 0.2 s of talk at once, before the key was down again.

**Cause.** `Keyer::state` was the last line that had been read from the keyer. On waking, the thread of the sound could run before the line that said that the key was up.

**Fix.** Each press has a number, which the keyer's answers bear. The key counts as down only by an answer to the present press. After 0.8 s with no order, a new press begins.

**Test.** `a_gateway_that_wakes_airs_nothing_until_it_is_keyed_again`. Its rig is slow to answer, so it needs no luck.

**Cost.** After a hang of 0.8 to 1 s the lead is waited for again, though the key never came up.
