# One damaged line of the log made a false row, and hid the rest

**Found by** the tester of the operator's tools.

**How it showed.** After a flipped bit in the line on a leave, `muster log` printed a join at the wrong view with voters who had gone, and
none of the call's later changes.

**Cause.** A view is logged as a step from the last. The next step was applied to the wrong view, and a whole view came only with a restart
or a new file.

**Fix.** After a damaged line, each call's next step has its signatures checked. Each step's line also has a spare of the link before it,
without its votes, which takes the reader past one lost line. Every 16th view is also written whole, and the error counts the views that are not shown.

**Tests.** `a_damaged_line_hides_no_change_but_its_own`, `two_damaged_steps_make_no_row_false_and_hide_only_those_up_to_the_next_whole_view`.

**Cost.** The spares and the whole views take room, so the log reaches less far back. That was not measured. An export has no spares, and does not
show where the damage was, so read it with `--verify`.

**Still open.** Two steps in a row that are damaged hide the joins and leaves of up to 15 more views, as one does in a log of the last release.

**Not taken.** Writing every view whole, since a list of 60 is several times the size of its step.
