# A steady pure tone had holes

Area: voice. Status: fixed.

**Found by** a test that was written to stand in CI for `mic_pipe_squelch` of `checks/faults`. It plays the reader, the pipe's lumps, the encoder and the jitter buffer
together, on a simulated clock. The earlier tests heard only the first 250 ms of a tone.

**How it shows.** Six seconds of 500 Hz at 8 kHz have holes of 10 to 30 ms, seconds after the start. It depends on where in a frame the tone begins.
That may be why `mic_pipe_squelch` fails by chance.

**Cause.** The codec, since the holes come without the pipe too. Of 23 starts at each of two levels, so many had a hole:

| Hz | 300 | 440 | 500 | 697 | 1,000 | 1,750 |
| --- | --- | --- | --- | --- | --- | --- |
| With no noise | 0 | 0 | 14 | 0 | 0 | 7 |
| With noise of 0.2% of full scale | 0 | 0 | 0 | 4 | 1 | 0 |

Most likely it drops a frame that does not fit, [as at a sudden sound](sudden-sound-dropped.md#what-that-left). That was not traced.

**Tests.** `a_tone_that_comes_through_a_pipe_in_lumps_after_a_pause_is_heard_whole` passes at 440 Hz. `so_is_one_of_500_hz_which_repeats_itself_exactly_in_each_frame` failed.

**Failed try.** Fresh noise in every frame, with a peak of 1% or 3% of its level. At 500 Hz 10 and 16 of 23 starts had a hole, against 7 without it, and other tones gained some.

**Fix.** [Tones go in the music mode.](../tones.md) That also replaced the noise on sudden sounds.
