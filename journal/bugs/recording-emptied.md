# A recorder emptied its recording

Area: equipment. Status: fixed.

**Found by** the review of the operating system's edge.

**How it showed.** A recorder that was started again after a crash left 44 bytes. `--speaker - >> FILE` wrote nothing, with
status 0. Recordings had mode 644, and were never synced.

**Causes.** The file was opened with truncation. And `FIONREAD`, which on a pipe counts what the reader has left, on a file
gives its length less the offset, so old sound looked like a reader that had stalled.

**Fix.** A file that holds anything, or that another recorder has locked, is left alone: the recording goes to `call-2.wav`,
and a `recording_to` event names it. It is made with mode 600. A thread syncs it every second and at the end, and a failure of the
last flush is the peer's exit status. `FIONREAD` is asked only of a pipe.

**Options that were dropped.** Adding to the old file needs the same rate and a header that the crash left right, and hides
the gap. Moving the old file aside renames what is not ours.

**Tests.** `a_recorder_never_replaces_a_file_and_keeps_its_own_private`, `raw_sound_can_be_added_to_a_file`,
`a_sync_that_fails_ends_the_recording_and_is_reported`.

**Cost.** A script that reuses one name must delete the file first, or read the event.

**What that fix broke.** A start that fails leaves a header with no sound. The next try then went to `call-2.wav`, and left
the person an empty `call.wav`. Such a file is now used again, and any file that is used gets mode 600
(`a_file_that_a_failed_start_left_is_used_and_made_private`).
