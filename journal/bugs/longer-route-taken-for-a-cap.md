# A longer route passed for a cap

Area: transport. Status: fixed.

**Found by** the fault search. Its scenario, `false_cap`, then passed on its nine seeds by luck, and failed on 11 of 40.

**How it showed.** A talker's route grew 225 ms longer for a moment. It dropped its own frames for a second after that had ended.

**Cause.** Two datagrams on either side of the step gave a rate of a few tens of kbit/s. That was raised to the least cap
that is ever guessed, 120 kbit/s, and believed. In `false_hold_2` a split lost marks meanwhile, which passed for a short, full queue.
A third of what the talker sent was raised to the same cap.

**Fix.** A rate of under 90 kbit/s from waits is no evidence of a cap. Nor is a full queue, if the guess from it is under 120.

**Test.** `false_cap` and `false_hold_2` in `found`, and `a_route_that_grows_longer_at_one_stroke_is_no_cap`.

**Cost.** A real cap that low, or a short queue behind a talker who sends under 360 kbit/s, is found only from the spacing of marks.
