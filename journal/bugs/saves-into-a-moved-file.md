# Views and recordings went into files that had been moved away

Area: storage. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** After `calls/` was moved to another disk and back, a view was reported that was not in the home. Moving the recordings lost 8 s of a transmission of 10 s, with status 0.

**Cause.** Each writer went on in its open file, which no longer had a name. `--speaker FILE` did the same.

**Fix.** A sync of the store fails unless the name still leads to that file, and the peer then writes the record whole. A transmission is written anew from memory. A WAV goes on in the next file.

**Test.** `nothing_counts_as_saved_in_a_file_whose_name_a_copy_has_taken`, `a_recording_whose_folder_is_taken_away_goes_on_in_a_new_file`.

**Cost.** Two `stat` calls for each sync or block. A peer whose home is renamed while it runs counts as unwritable.

`mv` to another disk copies all and then deletes all. A recording that begins and ends in between is deleted with no copy, and no program can tell that from a deletion that was meant.
