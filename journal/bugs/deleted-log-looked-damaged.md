# A log that was deleted beside a running peer looked damaged for good

Area: log. Status: fixed.

**Found by** the third tester of the operator's tools.

**How it showed.** The manual says to delete the folder. Every later `muster log` then exited with 50. That was worse than the
last release.

**Cause.** The writer noted the end of its deleted file in the new folder, and [a note that stands
alone](log-end-lost-unnoticed.md) tells of a lost file.

**Fix.** A deleted file gets no note.

**Test.** `a_folder_that_is_deleted_during_talk_leaves_no_lost_file`.

**Cost.** None.
