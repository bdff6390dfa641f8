# An open microphone that had failed looked muted

Area: screens. Status: fixed.

**Found by** the second tester of the clients.

**How it showed.** A headset came out while the microphone was open. Both screens said *No microphone*, neither could mute, and
the call heard the room when the headset went back in. The page also disabled Urgent, and `talk` said only that the microphone was
open.

**Cause.** The button's state for a missing microphone hid the state of the talk switch, and the screens go by the button.

**Fix.** A missing microphone that is open shows as open, says that it will be heard, and can be muted. Urgent stays enabled.
`talk` prints the fault. Muting at the failure was the other way, but it would end an urgent press.

**Test.** `a_missing_microphone_that_is_open_shows_as_open_…`, and the last of web/tests/sound.test.js, which was not run without
the fix.

**Cost.** None.
