# A call that its members had left seated somebody whom they barred, and they talked on there

Area: secrecy. Status: fixed.

**Found by** the search, at seed 181022904: the one break of `secrecy` in 22,091 seeds at `2921384c`.

**How it showed.** A vote to expel peer 4 was held up by full disks. Peer 1 regrouped, which barred it, and three followed. The disks were freed, the movers
tried the old call again, and that gave peer 4 a new seat before it expelled it. For a third of a second peers 1, 2 and 3 talked under a key that it held.
They sent it no frame, and it played none.

**Cause.** A barred device with a seat closes the microphone, but not while the vote that bars it is still under way in that call: a frozen call must be able
to talk on. That exception outlived its reason. It still held when a successor's view had made the bar final, and the device had a key that it did not have before.

**Fix.** When a view of the family confirms such a bar, each call notes its own view. The exception lasts only while both devices keep the seats that they had then.

**Test.** `nobody_talks_in_a_call_that_seats_anew_whom_its_successor_bars` in `found`.

**Cost.** Whoever has stayed behind misses the movers until the old call has expelled the device.

**Failed try.** Ending the exception at any new seat after the vote, confirmed or not. Two who had been seated again since their yes then missed 880 ms of each other on
the same seed. The first guess at the cause, that a retired call heeds no bars at all, was wrong.

**Still open.** On seed 5 of that scenario, two hang up on full disks and rejoin at once. Both leaves are carried out all the same, and until they have new seats they miss up to 620 ms
of each other. It was so before this fix, and comes before any vote. `retired_call_seats_the_barred` is marked for it.

A reviewer also read that a verdict which turns void lifts a bar that a relative has confirmed, until that relative's next view. No run has shown it.
