# A peer that took back a hang-up could spin for ever

Area: membership. Status: fixed.

**Found by** the fault search, as a hang in seed 30000000003766.

**Cause.** While it waits for its leave to lapse, a peer withdraws all its acts at each turn. If its view had a heading that had come to nothing, the same turn signed that heading's end again, and asked for another turn at once.

**Fix.** That act is not withdrawn.

**Test.** `somebody_who_takes_back_a_hang_up_can_void_a_heading` plays the seed. It needs luck, so a change of timing can leave it showing nothing.

**Cost.** None.
