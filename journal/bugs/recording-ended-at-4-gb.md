# A recording ended at 4 GB, and left out its stalls

Area: equipment. Status: fixed.

**Found by** trials with real processes, one on a clock that ran 30 times as fast.

**How it showed.** After 12.4 hours at the default rate the recording stopped for good. A recorder that was stopped for 10 s wrote a file that was 9.7 s short, and exited with 0.

**Cause.** A WAV counts its bytes in 32 bits. And the recorder shared the pace of live sound, which gives up lost time, on a clock that stands still in a sleep.

**Fix.** A full file is followed by the next free number, through the same resampler. RF64 would keep one file, but a FAT stick cannot hold that either.
Each block now has a place, by the clock that runs through a sleep, and the writer fills with silence each place that got none.
The same rule lets a recording outlive a disk that stalls for over a minute, which also used to end it.

**Tests.** `a_full_file_is_followed_by_a_new_one_…`, `a_recording_keeps_true_time_through_a_stall_…` and `a_minute_of_a_disk_s_stall_…`.

**Cost.** A host that slept for an hour writes an hour of silence when it wakes.
