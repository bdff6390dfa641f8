# "Nobody is on the channel", beside three who were

Area: screens. Status: fixed.

**Found by** the tester of the core, with real processes.

**How it showed.** A device with last night's call saved came onto a live channel. It was offered that call, and was then told `no_call` for good.

**Cause.** An answer with a quorum is no sign of being kept apart, because it is a way in or an offer. But an offer waits for the person, and the report of silence did not look at it.

**Fix.** A device that has no voice and holds an offer is kept apart, and is told that its own call is cut off.

**Test.** `somebody_with_last_nights_call_is_not_told_that_nobody_is_on_a_live_channel` in `channels`. It costs nothing.
