# A loudspeaker needed one more of ALSA's functions

**Found by** an earlier tester's script, which plays six in a line with a stand-in for ALSA's library. `say` did not end within 60 s, in 4 runs of 4. The build from before [the cheaper wakes](../cold-wakes.md) passed 2 of 2.

**Cause.** To write two blocks at once, a loudspeaker asks `snd_pcm_avail`, and did not open without it. The stand-in lacks that function. With it added there, `say` ended. The real library has it.

**Fix.** A loudspeaker that cannot tell is fed one block at a time, as before. The script then passes. No test in CI shows this.

**Still open.** Why `say` waited, and did not fail, when no loudspeaker would open. That is not traced, and may be older.
