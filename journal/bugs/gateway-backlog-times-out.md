# A gateway timed out on its own backlog

**Found by** a tester (a model), with real processes.

**How it showed.** After 15 s of a busy frequency, five presses of 4 s were aired as one, met `--timeout 20`, and lost their end.

**Cause.** The queue left out the pauses, so the key never came up. A time-out then cleared all that waited.

**Fix.** A transmission ends wherever the call paused for so long that the key would have come up. A time-out drops only the rest of that one.

**Test.** `short_talks_that_have_waited_together_do_not_time_out_as_one` and `a_time_out_spares_the_talk_that_waits_behind_the_long_one`.

**Cost.** A backlog takes a tail and a lead longer for each talk in it.
