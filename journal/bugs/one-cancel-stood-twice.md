# One cancel stood twice in the log and on the form

Area: log. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Somebody raised an alert, raised it again in a dead spot, cancelled once and returned. The others' logs had two cancels. 0.6.0 did the same.

**Cause.** Word that the first alert is over outruns the second alert. A listener cannot yet tell a cancel from a replacement, and logs a cancel. The second alert and its cancel follow.

**Fix.** A cancel's row lists in `covers` the earlier alerts that had no cancel of their own. The board shows that by then: such a cancel is owed to every reader of its alert, and is given before the next alert.
Reading a log drops the cancels that are covered, and the form joins another log's.

**A wrong guess.** At first only the log's own reading used the list. The tester's script still failed: one listener had only the first cancel, the other only the second, and the form's older rule needs them in the order of time.

**Tests.** `one_cancel_of_an_alert_that_was_raised_again_is_one_row` was seen to fail. `two_cancels_that_were_both_missed_are_two_rows` is its control. The form has a unit test, which was not run without the fix.

**Cost.** One more field in the log, and nothing on the wire. Screens and events still show cancelled, raised, cancelled within a moment, which ends in the true state.

**Open until 0.8.0,** when [each cancel got an id](../log-of-facts.md). Two rows stayed on a device that the first alert did not name. A true cancel may never be sent to it, so dropping a row there could lose one.
`one_cancel_is_one_row_for_somebody_who_joined_after_the_first_alert` was marked, and showed it in 6 of 6 runs.
