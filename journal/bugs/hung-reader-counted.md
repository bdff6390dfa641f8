# A gateway whose reader had hung counted as hearing

Area: equipment. Status: fixed.

**Found by** the tester of the clients.

**How it showed.** With `--speaker - | aplay` and `aplay` stopped, talkers were still told "Heard by 1 of 1", and the gateway reported nothing.

**Cause.** The writer threw each block away, and told nobody.

**Fix.** After 1.5 s with no room, the speaker is reported as failed, and as working once there is room.

**Test.** `a_reader_that_has_hung_does_not_count_as_hearing`.

**Cost.** None.
