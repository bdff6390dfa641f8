# Frames that waited for a key reached a device that was barred meanwhile

Area: secrecy. Status: fixed.

**Found by** the fault search, as a break of `secrecy`.

**How it showed.** A member who had missed an expulsion was in a call with the expelled device. Three frames waited for that call's key. The member then learnt of the bar from the original, the key came 30 ms later, and the frames went out.

**Cause.** Media was told who is shut out only as each frame was spoken, and no frame is spoken while a barred device has a seat.

**Fix.** It is also told before each key.

**Test.** `bar_while_frames_wait` in `found`. It costs one look at the seats for each key.

**Multicast.** Such frames could still be multicast, which a barred device that has a seat can open. They are now dropped
at that key. `frames_that_wait_for_a_key_are_not_multicast_to_somebody_who_is_barred_meanwhile` in `traps` shows it from end to end.

**What still goes out.** The rest of a bundle that was sealed before the bar was known, under the key that the two then shared.
That test first counted those two frames as a leak. They were spoken to a listener in good standing, as the checker's rule has it.
