# An old fix looked fresh on the map for 97 minutes

Area: messages. Status: fixed.

**Found by** a tester (a model), from reading ATAK's `MarkerImporter.java` at aebf2ba5. No ATAK was run, before or after.

**Cause.** `start` was the time of the fix, and `stale` five minutes from now. ATAK takes 1.5 times the span between them, from the event's arrival. So the older the fix, the longer it lived.

**Fix.** A person's marker goes stale five minutes after its fix. An alert must stand however old its fix is, so its `start` goes back a minute at most, and its remarks give the age.
In ATAK that is 7.5 and at most 9 minutes after the last event.

**Not chosen.** To put the fix's time in `time`: a map that orders events by it could drop an alert's renewal.

**Test.** `an_old_fix_is_dated_and_said_to_be_old`, which had demanded the long span.

**Left.** An alert with no position is still at 0°, 0°, with an unknown error and a remark that says so. An event must have a point, and to leave it out would hide the alert.
