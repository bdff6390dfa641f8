# A cancelled alert kept standing for somebody who never had an earlier one

Area: messages. Status: fixed.

**Found by** a tester (a model), who was trying to break `2f323b89`. That commit caused it.

**How it showed.** Ana had raised and cancelled an alert on MED before Cy came. Her next reached him on MED and LOG. One of them
left MED, and she cancelled. His MED copy stood, as did its marker on the map. Also, an alert that was raised twice on MED outlived
a cancel of its copy on LOG.

**Cause.** To spare a separate alert whose place a copy had taken, a cancel elsewhere counted only if all in the alert's `ends` were
cancelled too. But that list also holds alerts that are long over, and earlier raisings of the same one.

**Fix.** Only the author can tell which is which, so it says: a copy that takes the place of a separate alert names it twice. Any other
ends with its twin.

**Rejected, untried.** Taking an unknown alert for cancelled would end a separate one at a latecomer. If a cancel named notes of other
calls, `ending_of` would offer it in the wrong call.

**Tests.** `a_cancel_ends_every_copy_at_a_latecomer_who_never_had_an_earlier_alert` and
`a_cancel_of_its_copy_ends_an_alert_that_was_raised_twice`. `a_cancel_spares_a_separate_alert_at_a_latecomer_who_has_only_the_copy`
guards the other side. The latecomers' tests first timed out, since they never opened their channels.

**A second fix.** A latecomer who had only such a copy could not tell that the separate alert was cancelled too, unless the cancel of that
call reached it. Now [the signed fact](cancelled-alert-outlived-its-cancel.md) of the copy's end goes round its twins' calls too.
`a_cancel_of_two_alerts_ends_the_one_in_a_call_that_its_sender_has_left` shows it.

**Cost.** One more id in such a copy. No layout changes, but a repeated id now has a meaning.
