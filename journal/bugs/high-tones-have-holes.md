# Noisy tones above 3 kHz had holes

Area: voice. Status: fixed.

**Found by** [the study of tones](../tones.md), which left them untraced.

**How it showed.** Six of 528 runs, at 3,183 and 3,260 Hz, had 10 ms that were 15 dB down. A tone of 3,400 Hz turned out to be 20 dB down throughout.

**Cause.** The resampler's filter from 8 kHz began to fall at 2,900 Hz. It weakened the tone and not the noise, which likely also kept the codec out of its music mode.

**Fix.** Below 16 kHz the filter has a Blackman window, whose edge is steeper at the same length. Of 630 runs with 63 tones from 300 to 3,400 Hz, at two levels and five of noise, none then had a hole. The deepest dip was 10 dB.

**Test.** `noisy_tones_at_the_top_of_a_radio_s_band_have_no_holes`.

**Cost.** Less margin against aliases at those rates. The delay is the same.
