# The start of a sudden sound was dropped

Area: voice. Status: fixed.

**Found by** a trial of a radio gateway with real processes.

**How it showed.** A tone of 6 s that came through `sox` after a pause had a hole of 30 ms, in about half of the tries.

**Wrong guess.** That the pipe ran dry between two lumps, or the pause upset the jitter buffer. A simulation of that had no hole, and
a trace showed no frame late or missing. The hole was always 10 ms into the tone. The pause only moved that start within its frame.

**Cause.** The encoder. At complexity 1 it often drops or overshoots the start of a loud, narrow sound in frames of a fixed 80 bytes.
Of 240 starts of a tone at 8 kHz, over three levels of noise, so many had a hole:

| Complexity | 300 Hz | 500 Hz | 1,000 Hz | Longest hole |
| --- | --- | --- | --- | --- |
| 1 | 25 | 21 | 35 | 90 ms |
| 2 | 0 | 3 | 3 | 30 ms |
| 3 | 0 | 0 | 10 | 30 ms |
| 5 | 0 | 2 | 10 | 40 ms |
| 8 | 0 | 0 | 2 | 20 ms |

**Fix.** Complexity 3. At 8 and 10 a concealed frame had a hole instead, in `a_bundle_that_is_repeated_with_the_next_is_played_and_leaves_no_delay`.

**Tests.** `a_sudden_low_tone_from_a_radio_is_heard_with_no_hole`. `mic_pipe_squelch` of `checks/faults`, which
runs in real time, still had one hole of 30 ms on a busy machine, where it had six or more in twelve tries. [Later holes](pure-tone-has-holes.md) are another bug.

**Cost.** A frame takes about 230 µs to encode, instead of 95.

## What that left

No level was free of it at 1,000 Hz. The encoder's loop can make its steps four times as coarse at most. If the frame still does not fit, it sends no pulses at all.
A pure tone is so easy to predict that the first steps are far too fine for its start.

**Fix.** The first two or three frames of a sudden sound get noise 21 dB below it. Of 13 tones from 250 to 3,000 Hz, at four levels and 80 starts each, 71 had a hole
before. None has now, nor at three more levels that were not used to choose the values. The test is `a_sudden_high_tone_from_a_radio_is_heard_with_no_hole`.

**Failed tries.** For those frames alone: no copy of the frame before (3 holes left of 9), a smaller copy (no change), and complexity 10 (5 to 7 left).
Comparing with only the last frame missed a tone that began at the very end of one.

**Cost.** That noise, for up to 60 ms at each loud start after a silence. Nobody has listened to it. The fade after a talk's last frame came out differently in
`a_speaker_whose_clock_is_fast_or_slow_is_followed`, where it passed the threshold of silence twice. That test now ends with the last frame.
