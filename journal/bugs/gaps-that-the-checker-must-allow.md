# The checker demanded two kinds of audio that must not be sent

Area: testing. Status: fixed.

**Found by** the fault search (seeds 131001015 and 131006004), and by `bar_while_frames_wait` after a change of timing.

- A person hung up and asked to come back, and the leave was voted all the same. The checker took that device for one who stays, while it had no seat.
- A speaker had moved on to a relative, and its old call then seated somebody new. The checker wanted the newcomer to hear it, though its person had never been shown that device.

**Fix.** Both are now [exceptions](../../crates/lab/src/check/exceptions.md) to `time`, and are still held to `progress`. This makes the checker more lenient.

**Tests.** `back_as_the_leave_is_voted` and `bar_while_frames_wait` in `found`. Those of `check/tests/keyless.rs` show where each excuse ends: at a new seat, for a dropped
speaker, for a listener who has not heard of the leave, and for one whose seat the speaker was shown.
