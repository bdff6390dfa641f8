# A restart or `position on` lost a cancel that waited for a map

Area: messages. Status: fixed.

**Found by** two testers (models), with real processes.

**How it showed.** The map was away for a cancel, and went on showing the emergency.

**Cause.** The cancel waited only in the queue of the thread that writes to the map. Each change of the setting started a new thread.

**Fix.** An alert that has gone to a map is marked so on the disk. Its end is repeated from that mark, until it has gone out for five minutes with no trouble.

**Test.** `a_map_that_missed_a_cancel_is_told_after_a_change_of_setting_and_after_a_restart`.

**Cost.** A new address gets the cancels that the old one was owed.
