# Under Wine, a file that had been renamed was taken for moved

Area: storage. Status: fixed.

**Found by** a developer (a model), at the first run of `.ci/windows` since [writers check their files](saves-into-a-moved-file.md).

**How it showed.** Two tests of the store failed. The first save after each replacement of a file failed with *was moved while it was in use*, and notices were then listed twice.

**Cause.** The file stays open through its rename. A probe showed that Wine then gives 0 for its volume. Real Windows has not been tried.

**Fix.** On Windows the file is opened again under its new name.

**Tests.** `real_files_keep_appends_replacements_and_forgetting` and `keeps_that_wait_together_are_one_write_and_overtake_no_other_job`, under `.ci/windows`.

**Cost.** One more open for each rename. A third test failed in its set-up, since Wine cannot delete a folder with an open file.
