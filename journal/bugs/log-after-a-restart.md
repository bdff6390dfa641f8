# After a blackout, the log did not say where a call had gone

Area: log. Status: fixed.

**Found by** the last tester of the operator's tools. The second release has it too.

**How it showed.** All restarted, and the call closed. No log had its `moved` or `ended` row, so nothing linked it to its successor.

**Cause.** The writer keeps rows only for a call of which it has written a view since the start. A frozen call makes no more views.

**Fix.** It is given the saved views at the start, and writes one if a row for that call comes before any new view. If the log has that
view already, this adds no row of its own.

**Test.** `a_call_that_moves_on_after_a_blackout_says_so`.

**Cost.** One more view in the log for each such call.
