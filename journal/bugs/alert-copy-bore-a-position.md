# An alert took a position to a new call after `position off`

Area: messages. Status: fixed.

**Found by** a tester (a model), as a lead from reading.

**Cause.** An alert's copy for another call bore the first one's position, whatever the setting.

**Fix.** It does so only while positions are on. The alert that was signed with it keeps it, and goes to whoever comes to that call.

**Test.** `an_alert_takes_no_position_to_another_call_once_that_is_turned_off`.

**Cost.** None.
