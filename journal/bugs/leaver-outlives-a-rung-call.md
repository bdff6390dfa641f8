# Whoever hung up a rung call could go on leaving it long after

Area: organisation. Status: fixed.

**Found by** a test of ringing under loss, when a change of timing dealt it new luck.

**How it showed.** The other end had recorded the leave and gone, 385 ms after it. The leaver was still leaving 10 s later.

**Cause.** A leaver stays until it hears that the next view is saved. The last member of a rung call stays only for 150 ms and two
round trips, and the few probes in that time were lost.

**Fix.** The leaver of a rung call goes as soon as it has the view in which the other is alone. Only that other can have made it.

**Test.** `nothing_exists_until_the_answer_and_either_hanging_up_ends_it_for_both`.

**Cost.** If the other crashes before it has saved that view, it restarts into a call of two with nobody there, as after any
crash.
