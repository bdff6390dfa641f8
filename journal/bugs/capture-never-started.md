# A plain sound card's microphone was never started

Area: voice. Status: fixed.

**Found by** reading how ALSA is called. No real card was tried, before the fix or after it.

**Cause.** `snd_pcm_set_params` sets a start threshold of the whole buffer, 640 samples. The kernel starts capture by itself only on one
read of that many, and Muster reads 160. Sound servers and converting plug-ins hide that, and so does the null device that the tests used.

**Fix.** Before each read, a capture stream that is in the state *prepared* is started. That covers the opening and each recovery with one rule.
An unconditional start after each recovery would be wrong: after a signal or a sleep the stream runs on, and starting it fails.

**Test.** `a_plain_sound_card_s_microphone_is_started_…`, against a stand-in for the library that keeps the kernel's rule and overruns once.

**Cost.** One more call for each block of 10 ms.
