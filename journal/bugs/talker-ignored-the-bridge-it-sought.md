# A talker did not take the bridge that it had sought

Area: transport. Status: fixed.

**Found by** the fault search, on seed 510001117: a gap of 760 ms in a one-way cut.

**Cause.** A listener said twice that nothing came, and the talker made a round. But it still heard that listener, so bridges told only the listener. What then came through them did not move the talker, whose link showed no fault.

**Fix.** For half a second after such a round, the first challenge that comes through a bridge makes that the relay.

**Test.** `one_way_after_a_queue` in `found` failed on 5 seeds of 8, and now on none of 16.

**Cost.** A relay may be taken for nothing, until the direct way echoes.

**Wrong guess.** That the talker ignored the bridges' answers. They send none.
