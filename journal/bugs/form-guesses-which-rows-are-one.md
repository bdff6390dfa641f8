# The ICS 309 dropped, doubled and moved rows

Area: log. Status: fixed.

**Found by** testers (models), with real processes.

**How it showed.** Two doses stood as one, and one as two. Adding a log took five of six transmissions off the form. A right clock was "corrected", and an hour's correction had no remark.
A clock that was set back put a cancel before its alert. A stalled peer logged talk of no length. The status was 0 each time.

**Cause.** Rows were matched by words, length and nearness in time, and clocks were guessed from those matches. Each false match moved the clock, and so caused the next.

**Fix.** A row names its note's id, or its speaker's incarnation and frames, and is merged on that. Clocks are compared only at shared views and frames, by the steady clock of each run.
Rows are ordered on one time line, and only then given what the first clock showed. Rows of older logs are one only if they are alike and within 2 s. Otherwise both stand, with a remark.
Talk that runs into the period is listed, and a row links to the recorder that has most of it.

**Test.** `each_thing_stands_once_…` in `ics309/merge/properties.rs`, and the examples beside it. `talk_that_waited_through_a_stall_has_its_own_lengths`.

**Cost.** The log is of version 4, and a row is about 60 bytes longer. An older log's drift is no longer followed between two views, so its talk can stand twice, with a remark.

A hash of each frame was considered as the identity. A gateway that restarts and says the same file makes the same frames under the same numbers.

`--from 06:00 --to 18:00`, typed after midnight, gave an empty form for the day to come (`a_shift_that_has_yet_to_begin_today_is_yesterday_s`).
