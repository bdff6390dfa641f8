# A returner stayed on a relay that it did not need, and the relay left

Area: transport. Status: fixed.

**Found by** simulating a smaller `busy_call`: 24 members, five talkers and three changes a second, on 24 seeds. Real runs of `busy_call` had twice shown a gap of
740 or 800 ms for one pair. Their records were not traced, so it is likely and not shown that they had this cause.

**How it showed.** One seed had a gap of 560 ms for one pair, and another 420 ms. The rest had at most 180.

**Cause.** In both, the speaker had come back from a pause or a cut.

1. Its links were failing at first, so it took relays to several listeners. That is meant to last a round trip.
2. A pause, its own or another's, had been [taken for short air](stall-taken-for-short-air.md), which allows one try in a round trip for a minute.
3. The challenge that leads back to the direct path is a try, and waited behind all others for a second or more.
4. The relay was then paused or cut off. The same false queue had switched off the quick search for another.

**Fix.** One stall no longer makes the air short. In a call of up to 17 it no longer switches off the quick ways to find a bridge either.

**Tests.** Those of the stall's own file, and `bridged_after_a_stall` in `found`, which failed on three seeds of nine with only the first half of the fix.
The two seeds above now have gaps of 60 and 80 ms, but any change of timing deals them new luck. There was no run with real processes.

**Cost.** On a radio that carries no multicast, a call of up to 17 searches widely until its queue has been seen twice.

**What remains.** After a stall, a larger call still searches slowly for a minute. Checking every stream of a large mesh made `first_word` fail.

**Failed try.** Letting the challenge of the direct path pass the budget on every relayed stream. That mended both seeds, and broke `large_no_multicast`,
`leader_cut_no_multicast` and `first_word`. It is kept only for a shared radio.
