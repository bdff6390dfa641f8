# A steady tone goes in Opus's music mode

Area: voice. Status: decided.

## The problem

Radios signal with tones, and [steady ones had holes](bugs/pure-tone-has-holes.md). At 500 Hz they went away without the copy of the frame before (FEC),
so the copy looked like the cause. It was most of it.

## Method

A throwaway program coded tones of 4 s that came at 8 kHz, at two levels, with three levels of noise, and from several places in a frame. A hole is 10 ms that is 15 dB down.
Set A has 8 tones and 2 pairs of tones, in 360 runs. Sets B, C and D each have 40 tones from about 250 to 3,000 Hz and 4 pairs, in 528 runs. D was not used to choose the thresholds.

STOI is for 61 s of two Piper voices, with seeded losses and no jitter buffer. *Radio* is that speech cut to 300 to 3,400 Hz.

## Options

| Option | Runs with a hole: A | B | C | D | STOI at 0, 10 and 20% loss | Radio |
| --- | --- | --- | --- | --- | --- | --- |
| As it was: copies, and noise on each sudden sound | 22 | 64 | 48 | 67 | 0.983, 0.972, 0.953 | 0.925, 0.905, 0.881 |
| Without that noise | 27 | | | | 0.989, 0.978, 0.958 | 0.955, 0.934, 0.907 |
| A smaller copy | 19 | | | | 0.984, 0.972, 0.951 | |
| No copies | 0 | 10 | 11 | 30 | 0.989, 0.941, 0.890 | 0.939, 0.875, 0.817 |
| No copy while the level is steady | 0 | 9 | | | 0.983, 0.970, 0.949 | |
| The same, without the noise | | 52 | | | 0.989, 0.977, 0.954 | |
| No copy while the sound is easy to predict | 0 | 10 | | | 0.983, 0.970, 0.950 | |
| The same, and complexity 8 meanwhile | | 0 | 2 | | 0.983, 0.970, 0.949 | |
| Music mode while it is easy to predict, and no noise | 0 | 0 | 0 | | 0.987, 0.977, 0.957 | 0.961, 0.883, 0.821 |
| The same, predicting every third sample | 0 | 0 | 6 | | 0.988, 0.977, 0.957 | 0.953, 0.931, 0.904 |
| **The same, every seventh** | 0 | 0 | 6 | 0 | 0.989, 0.978, 0.958 | 0.955, 0.934, 0.907 |

The music mode removes the holes. Deleting the noise is what gains the STOI: we had taken it for harmless, and it cost a radio's speech 0.03.
No audible frame of either speech is taken for a tone. Over the simulated network, `bench/voice/simulated.py` gains 0.004 to 0.007 in each of seven rows, with the same delays.

The six that are left are noisy tones of 3,183 and 3,260 Hz. The resampler from 8 kHz has already taken 7 and 10 dB off those. They were not traced further.

## Wrong guesses

- **That no copy means no holes.** It did on the first ten tones. Loud, high ones with a little noise have holes in the speech mode whatever is done about copies.
- **That only tones are easy to predict.** The first music mode had no hole at all, and looked finished. But a radio leaves half of the band empty, which makes any sound
  predictable: 2,108 of its 2,110 audible frames lost their copy. Skipping samples fills the band. Every third still took the tests' low vowel for a tone.
- **One threshold.** With every third sample, 18 runs of C had a hole. A second threshold for leaving the mode made that 6.
- **That a blip after a tone came from its sudden end.** Two more frames of music mode only moved it. It came with the return to the speech mode, so that now gets a new encoder.

## The cost

A lost frame of a tone is concealed, with no copy to play. A listener accepts two of Opus's 64 configurations, where it accepted one. Nobody has listened to any of this.
