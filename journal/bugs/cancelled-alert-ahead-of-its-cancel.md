# A cancelled alert was raised at a reader who got it ahead of its cancel

Area: messages. Status: fixed.

**Found by** the fault search, in seed 1000000003875.

**How it showed.** A reader who had been away was passed an alert, and then its cancel. The alert was reported as raised. Its end was not, since a later one of the same sender's stood there.

**Cause.** A copy of an alert that is over bore no proof of that.

**Fix.** It bears [the fact](cancelled-alert-outlived-its-cancel.md), which is taken first.

**Test.** `a_cancelled_alert_never_stands_at_a_reader_who_gets_it_ahead_of_its_cancel`.

**Cost.** About 80 bytes on such a copy.
