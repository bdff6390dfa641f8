# A lost file of an earlier release's log was not noticed

Area: log. Status: fixed.

**Found by** the last tester of the operator's tools.

**How it showed.** With the second of three files gone, half of the rows were missing, and `--verify` gave 0.

**Cause.** A lost file was known only by [the note of its end](log-end-lost-unnoticed.md), which earlier releases did not write.

**Fix.** A hole in the numbers of the newest 15 files counts too. An older hole may lie behind a file that could not be deleted.

**Test.** `a_file_that_is_lost_from_an_earlier_release_s_log_is_noticed`.

**Cost.** None. The loss of such a log's first or last file still goes unseen.
