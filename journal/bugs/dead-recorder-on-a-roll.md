# A dead recorder is listed as a missing person

Still open. A tester (a model) found it.

**How it shows.** A recorder is dropped. Somebody who joins afterwards calls the roll, and it is never complete.

**Cause.** A view does not say what kind of device its dropped were. A member knows only those that it has seen seated.

**Why it is left.** The fix is to put the kind in the view. That changes what is signed, saved and verified in every log, and was not tried. Guessing could take a person off a roll.

**Test.** `a_newcomers_roll_call_lists_no_recorder_that_had_dropped_out` is marked as expected to fail.
