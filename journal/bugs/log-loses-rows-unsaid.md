# Rows left the log, and nobody was told

Area: log. Status: fixed.

**Found by** testers (models), with real processes, and by reading the manual.

**How it showed.** Lines that waited for a full disk were lost if the log was moved to make room. 4 MB of views threw away a waiting alert. A crash took a text that had been counted as saved. Old texts went with their files.

**Cause.** The writer added to a file that had no name, and emptied its whole buffer at the limit. Nothing compared the log with the saved notes.

**Fix.** Waiting lines go to a new file, with the views that they need. At the limit, texts, alerts and presses stay, and a `lost` row admits the rest. `log/noted` lists the notes that have rows,
and any other that the peer holds gets one. Texts outlast their files. `log` and `ics309` say when first files are gone, also an earlier release's. A recording's row is saved before its file is begun.

**Test.** `lines_that_wait_for_a_full_disk_outlive_a_move_of_the_log`, `a_saved_text_that_a_crash_kept_from_the_log_…`, `what_a_failing_disk_makes_the_log_give_up_…`, `a_text_outlasts_its_file_…`.

**Cost.** Up to 16 MB more of disk. A few more syncs for each note and each recorded transmission.

The first mend carried only the waiting lines, behind the views of the last sync. A view that was written and not yet synced was then missing, and the rows had no names.

The loss of the last file of a log from before 0.4.0 cannot be noticed: that release left nothing which tells of it.
