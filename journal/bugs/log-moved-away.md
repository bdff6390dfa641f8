# A log that was put in the trash went on being written there

Area: log. Status: fixed.

**Found by** the last tester of the operator's tools.

**How it showed.** With `log/` renamed beside a running peer, later rows went into the moved file, and `muster log` exited with 50 for good.

**Cause.** [The test for a deleted file](deleted-log-looked-damaged.md) counted its links, which a rename leaves alone. The note of the
file's end was then written where the file had been.

**Fix.** A file counts as deleted once its name no longer leads to it.

**Test.** `a_folder_that_is_moved_away_during_talk_takes_no_later_line_with_it`.

**Cost.** One more `stat` a line.
