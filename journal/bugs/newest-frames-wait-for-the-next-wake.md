# A starved speaker's newest frames waited for its next wake

Area: transport. Status: fixed.

**Found by** a developer (a model), in the records of the 33/27 heal on six cores.

**How it showed.** Everybody missed one speaker for 0.5 to 1.5 s, though it sealed four frames every 300 ms.

**Cause.** A bundle left when it had so many frames. Of those that a late wake handed over, the oldest left and the newest stayed until the next. All then came too late.

**Fix.** On a device that lags, [all frames of one wake leave in it](../a-late-device-sends-less.md). What the sound card has dropped is still lost.

**Test.** `the_frames_of_a_late_wake_leave_in_that_wake_as_one_bundle`, in `crates/media/tests/media/chatter.rs`.

**Cost.** With wakes up to 120 ms late, the longest gap was 40 ms longer on two seeds, and 3% more frames were played.
