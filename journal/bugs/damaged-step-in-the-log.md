# One damaged line of the log made a false row, and hid the rest

**Found by** the tester of the operator's tools.

**How it showed.** After a flipped bit in the line on a leave, `muster log` printed a join at the wrong view with voters who had gone, and
none of the call's later changes.

**Cause.** A view is logged as a step from the last. The next step was applied to the wrong view, and a whole view came only with a restart
or a new file.

**Fix.** After a damaged line, each call's next step has its signatures checked. Every 16th view is also written whole, and the error counts
the views that are not shown.

**Tests.** `a_damaged_step_makes_no_row_false_and_hides_only_those_up_to_the_next_whole_view`.

**Cost.** The whole views take room. The joins and leaves of up to 15 views after a damaged step are still not shown, since their steps mean
nothing without it. An export of such a log no longer shows where the damage was, so read it with `--verify`.
