# An alert that came with a move had no row in the log

Area: log. Status: fixed.

**Found by** a tester (a model), with seven real processes.

**How it showed.** Three were dropped, and the others closed the call and raised an alert. The three followed and announced it. In 18 of 72 such arrivals the log had the cancel, and no `raised`.

**Cause.** At a move the peer shows the successor's view at once, and reports the steps that led to it in its next pass. A note could come between them.
The session took the author for known, since the view on screen seated it. The log's writer had no view of that call, and drops a row that it cannot name.

**Fix.** The session asks the log whether it has been told of the call. If not, the row bears its speaker's name. Talk, urgent presses and texts take the same path.

**Test.** `what_is_heard_before_the_log_is_told_of_its_call_has_a_row`. The tester's script then lost 0 of 72.

**Cost.** A name in those rows.

**Wrong guess.** That the row went to an earlier branch which the log had ended.
