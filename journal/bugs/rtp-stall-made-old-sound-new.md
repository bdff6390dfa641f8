# After a stall of RTP's network, a newcomer heard talk from before its seat

Area: equipment. Status: fixed.

**Found by** a tester (a model), with real processes. The fix in [rtp-stall-dropped-sound.md](rtp-stall-dropped-sound.md) had made it worse.

**How it showed.** After a stall of 8 s it heard 7 s that were said before its peer had started. In 0.6.0 it was 1.3 s. Besides, a talker at -51 dB lost 1.4 s to a stall.

**Cause.** Sound was dated by its arrival. And what had piled up was dropped as silence below -45 dB, though the squelch passes fainter sound.

**Fix.** While more than 160 ms wait behind a packet, it is dated by its timestamp, from the packet before. A pile of over a second also shows its own age. Each talker has a squelch, which says what is silence.

**Test.** `sound_that_a_stall_has_held_back_is_as_old_as_it_is` and `a_faint_talker_is_not_dropped_as_silence_after_a_stall`. Both failed before.

**Cost.** If a sender's timestamps stand still through a pause, and it then sends in a burst, somebody who joined in the pause misses that much, as with a pipe. A backlog that drains at under three times its rate looks new until 160 ms have piled up.

**A second tester found a regression.** If somebody had joined during the stall, all the others lost its first 0.3 s. The silence that leads a transmission in was dated as new, and old frames that follow new ones are dropped for that long.
A lead-in now has the date of what it leads in: `the_lead_in_of_sound_that_was_held_back_is_as_old_as_that`, which was not run without the fix.
