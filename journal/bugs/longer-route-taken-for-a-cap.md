# A longer route passed for a cap

**Found by** the fault search. Its scenario, `false_cap`, then passed on its nine seeds by luck, and failed on 11 of 40.

**How it showed.** A talker's route grew 225 ms longer for a moment. It dropped its own frames for a second after that had ended.

**Cause.** Two datagrams on either side of the step gave a rate of a few tens of kbit/s. That was raised to the least cap
that is ever guessed, 120 kbit/s, and believed.

**Fix.** A rate of under 90 kbit/s from waits is no evidence of a cap.

**Test.** `false_cap` in `found`, and `a_route_that_grows_longer_at_one_stroke_is_no_cap`.

**Cost.** A real cap that low is found only from marks.
