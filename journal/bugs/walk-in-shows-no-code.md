# `walk-in` shows no code the next morning

Area: organisation. Status: fixed.

**Found by** a tester (a model), who ran a flood of two days. A walk-in had been switched off at the period's end, and typed `muster walk-in`. It showed no code until a second restart.

**Cause.** The command looked once, at its start, whether the card had ended. The closing came a moment later.

**Fix.** It waits until the card has ended.

**Test.** `a_walk_in_who_was_off_at_the_period_s_end_is_shown_a_new_code`. **Cost.** None.
