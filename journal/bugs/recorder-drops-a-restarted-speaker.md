# A recorder dropped the talk of a speaker who had just restarted, and hid syncs that hung

Area: equipment. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Of two short announcements by two runs of `join --mic`, the file had only the first. With no sync returning for 40 s, the recorder said nothing.

**Cause.** A restart was known only by a long jump in the frames' numbers, so the new ones counted as past. Only the writer's round was timed, and syncs have threads of their own.

**Fix.** A new incarnation ends the transmission. The oldest sync under way is timed.

**Test.** `a_speaker_who_restarts_at_once_begins_a_new_transmission`, `a_recorder_whose_syncs_hang_says_so`.

**Cost.** None.

`--speaker FILE` was as silent, and now reports a sync that has hung for a minute (`a_sync_that_hangs_is_reported`).
