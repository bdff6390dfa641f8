# A loudspeaker that had hung counted as hearing

Area: screens. Status: fixed.

**Found by** the second tester of the clients.

**How it showed.** ALSA's default device stopped taking sound, and 13 s later the talker still had *Heard by 1*. `--speaker FIFO`
with no reader did the same.

**Cause.** [Only a pipe was watched](hung-reader-counted.md). A thread that is blocked reports no fault.

**Fix.** The session sees how long the output has been waited for, and reports it as failed after 1.5 s. A pipe's path is refused,
since a WAV needs a file.

**Test.** `a_loudspeaker_that_has_hung_does_not_count_as_hearing`.

**Cost.** None.
