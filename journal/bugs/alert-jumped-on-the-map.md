# An alert's marker went to 0°, 0° when its call ended

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes. It came of renewing such markers at all.

**How it showed.** The marker left the last known position, and lost its callsign.

**Cause.** Positions and people are forgotten with their call.

**Fix.** The position and the label of whoever has an alert on the map are kept.

**Test.** `it_stays_where_its_sender_last_was_and_keeps_the_callsign`, which failed before.

**Cost.** They are in memory only. After a restart the marker is where the alert was raised.
