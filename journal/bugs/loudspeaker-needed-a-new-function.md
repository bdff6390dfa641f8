# A loudspeaker needed one more of ALSA's functions

Area: voice. Status: fixed.

**Found by** an earlier tester's script, which plays six in a line with a stand-in for ALSA's library. `say` did not end within 60 s, in 4 runs of 4. The build from before [the cheaper wakes](../cold-wakes.md) passed 2 of 2.

**Cause.** To write two blocks at once, a loudspeaker asks `snd_pcm_avail`, and did not open without it. The stand-in lacks that function. With it added there, `say` ended. The real library has it.

**Fix.** A loudspeaker that cannot tell is fed one block at a time, as before. The script then passes. No test in CI shows this.

**Why `say` waited.** It was not its own loudspeaker. In that script nobody's would open, so every listener said that it was deaf, and a message waits until somebody can hear it. That is as old as `say`.

It now exits with 12, and says why, once all the others have been in touch and deaf for 5 s before its first word. That leaves time for a page to load.
It still waits in a call of one, while anybody is out of touch, and once it has begun: a recorder's full disk only pauses it.
`a_message_is_refused_if_all_the_others_are_in_touch_and_none_can_play_it` was still waiting after 45 s without this.
