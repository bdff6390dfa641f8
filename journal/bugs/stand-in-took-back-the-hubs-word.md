# A member was dropped just after the leader had restarted

Area: membership. Status: fixed.

**Found by** the fault search, on seed 1000002018731 with other dice, while [another fix](only-the-first-offer-was-tried.md) was compared with its parent.

**How it showed.** A member was heard only through a bridge. The leader restarted, and the next leader dropped that member about 0.8 s later. A drop should take 2 s of silence.

**Cause.** Members who do not hear each other go by the hub's word. Each bulletin replaced the last, so a later one could say that a member had been silent for seconds whom the old hub had just heard.
Why the later hub knew so little was not traced.

**Fix.** A bulletin does not set a member's last sign of life back by over two beats. Less than that is the usual correction of "not late". With the other fix, 6 wrong drops in 100 seeds became none.

**Test.** `nor_is_it_dropped_on_the_word_of_a_hub_that_knows_less` in `found`. With only the other fix, `muster lab sim` fails its scenario on seeds 9 and 14.

**Wrong guesses.** That the new hub's not hearing the reader was enough to explain it. And that it would do to allow a step back of two beats each time: that tripled the gaps.

**What remains.** Calls of over 16 go on as before, since there was no time to play them with the change. Whether they have the bug was not tried.
