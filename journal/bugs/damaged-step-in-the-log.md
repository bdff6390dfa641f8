# One damaged line of the log made a false row, and hid the rest

Area: log. Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** After a flipped bit in the line on a leave, `muster log` printed a join at the wrong view with voters who had gone, and
none of the call's later changes.

**Cause.** A view is logged as a step from the last. The next step was applied to the wrong view, and a whole view came only with a restart
or a new file.

**Fix.** Each step's line has the view before it, whole, as a spare. After a damaged line, each call's next step has its signatures checked,
and is followed from its spare if it is not the next.

**Test.** `damaged_lines_hide_no_change_but_their_own`, with up to five in a row.

**Cost.** Disk. By its fields, a list of 60 is about three times the size of its step. Up to 3 MB of spares do not count towards filling a file, so the log reaches
about as far back and can take 64 MB instead of 16. A file is closed sooner at a restart. An export has no spares, and does not show where the
damage was, so read it with `--verify`.

**First try.** The spare was only the step before, and every 16th view was written whole. Two damaged lines in a row, which is what one bad sector
gives, then hid up to 15 more views. The whole spare replaced both mechanisms.
