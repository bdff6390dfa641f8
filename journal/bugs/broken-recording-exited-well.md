# A recorder whose recording had ended early exited with 0

Area: equipment. Status: fixed.

**Found by** the second tester of the operator's tools.

**How it showed.** A full disk ended the recording, with an event. Hours later the recorder was stopped, and its status said that
all was well.

**Cause.** Only a failure of the last write reached the status.

**Fix.** So does one that has been reported before.

**Test.** `a_recorder_whose_disk_was_full_does_not_exit_as_if_all_were_well`.

**Cost.** A script sees status 1 where it saw 0.
