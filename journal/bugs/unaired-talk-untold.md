# A gateway dropped talk, and its speaker was told nothing

Area: equipment. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** The frequency was busy for 37 s. Half of a message of 12 s was never aired. `say` exited with 0, and no `not_heard` came.

**Cause.** The gateway stopped counting as a listener only as it dropped the talk, 30 s after that was said.

**Fix.** It tells the speaker of each transmission that it throws away, for age or at a time-out. The speaker gets `not_heard`, however late.
Not to count a gateway on a busy frequency was the other way. Every quick reply to a radio would then be marked as missed.

**Test.** `a_speaker_is_told_of_talk_that_a_busy_frequency_has_kept_off_the_air`.

**Cost.** Five small packets a second while talk is dropped. They are not confirmed, so a speaker who is then out of reach is not told. `say` has long since exited with 0.
