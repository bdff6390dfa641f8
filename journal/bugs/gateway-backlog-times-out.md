# A gateway timed out on its own backlog

Area: equipment. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** After 15 s of a busy frequency, five presses of 4 s were aired as one, met `--timeout 20`, and lost their end.

**Cause.** The queue left out the pauses, so the key never came up. A time-out then cleared all that waited.

**Fix.** A transmission that has run on over a pause is broken at the limit, and goes on with nothing lost. A time-out drops only the rest of its own talk.
The first fix let the key up at every such pause. A tester showed that with a repeater's lead, each pause then added to the backlog: `pauses_in_talk_that_has_waited_cost_no_second_lead`.

**Test.** `short_talks_that_have_waited_together_do_not_time_out_as_one` and `a_time_out_spares_the_talk_that_waits_behind_the_long_one`.

**Cost.** That break can fall inside a word.
