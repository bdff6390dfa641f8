# A listener in direct reach was left to an envoy that had gone

Area: transport. Status: partly fixed.

**Found by** `lab_dropped_follow_a_closing` on its own seed, when four more bytes in a view had dealt it new luck: a gap of 880 ms as a split began.

**How it showed.** A talker served a camp of two through envoys. The split took one, who went behind a guessed relay that had gone too. The other lost one bundle by chance.
From then on the talker sent every bundle to the dead relay, and none to the listener whom it heard all the while. That listener had missed the start of the talk, so it did not complain.

**Cause.** An envoy that is late is not asked again for 2.5 s, and so cannot clear itself. Being heard but late is what a one-way cut looks like, so it was left to the relayed envoy, even when that one had failed as well.

**Fix.** If nobody of the camp is in touch and all its relayed members have failed, those who are heard directly are envoys again. It acts in no other case.

**Test.** `late_envoy_after_a_split` in `found`, which is that moment alone. Without the fix it fails on its own seed and on seed 4.

| Seeds 1 to 300 of that scenario | Before | After |
| --- | --- | --- |
| Runs that break `time` | 20 | 6 |
| Those whose first gap is at the camp's remaining member | 13 | 0 |

The scenario that found it shows **no gain** on seeds 1 to 60. It broke `time` on seed 22 before, and on 22 and 48 with this fix and [the next](closing-ended-a-crossing.md). Seed 22 is not traced.

**What is left.** In the six (21, 105, 106, 174, 194 and 210), peer 5 misses 520 to 820 ms of a talker in the camp who is on its own side of the split. They are the same before and after, and are **not traced**.

Seed 48 is a sibling, and is **not mended**. With nobody of the camp behind a relay, the talker sends every bundle straight to the envoy that has gone, and none to the one whom it hears: 980 ms.
[One more line](late-envoy-was-left-to-a-failed-one.patch) applies the fix there too. Seed 48 then holds, and the table's 6 become 5.
It is left out because it also acts wherever a full backhaul makes all envoys late, and neither the other tests nor a comparison on radios were run with it.

**Cost.** One more packet for each bundle while a camp has only failed envoys.
