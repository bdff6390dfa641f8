# Open: a device sends no control for two seconds after a queue has drained

Area: transport. Status: open.

**Found by** a developer (a model), in `multicast_returns_behind_a_queue`, where somebody in reach was dropped on 5 seeds of 16.

**How it shows.** A talker is heard by all, on a radio that is nearly idle again. It answers no probe and sends no beat, and so is dropped.

**Cause.** Behind a queue, control is paced, after a burst of 16 datagrams. What that burst owes is kept as a time, reckoned at the long queue's pace. As the queue shrinks so does the allowance, but not the debt.

**Test.** `nobody_is_dropped_once_multicast_has_returned` in `found`, marked.

**Tried, and left out.** [A patch](../mute-after-a-queue.patch) holds the debt to one burst at the present pace. With it none of the 16 seeds had a drop.
But `busload` failed, by a gap of 520 ms that ended 0.2 s after its mark, and there was no time to trace that. It did nothing for `six_regroups_at_once`: 21 of 40 seeds broke `progress`, against 18 on 0.6.0.

That gap may not have been the patch's: the code under it [failed `busload` by the same 520 ms](stale-referrals-drew-knocks.md). The patch has not been tried since that was mended.
It changes the timing on every full radio, so all of `found` must be played with it.

**Wrong guesses.** A false cap that left control no room, and a loop of relays.
