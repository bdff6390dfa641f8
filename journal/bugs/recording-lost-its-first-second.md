# A crash early in a transmission left no recording

Area: equipment. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** The log had a row, and its file never was.

**Cause.** The file waited 0.4 s for the label and for earlier frames, and then for a full page.

**Fix.** The first frames stand as a whole file at once, which follows the label and is replaced by the file proper. Frames that come in order no longer wait.

**Tests.** `the_first_frames_are_in_the_file_at_once_and_follow_its_name`, seen to fail. No real process was killed to show it.

**Cost.** About three more syncs for each transmission. A crash in the first 0.2 s can leave a file with no row.
