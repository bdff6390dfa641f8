# Open: the checker demands audio for somebody who has been voted out

**Found by** the fault search, at seed 130019129.

**How it showed.** It reports a gap of 21 s, and a break of `progress`.

**Cause.** By the timeline, a majority has voted the listener out, and the call has no quorum to expel it. The speaker rightly
sends it nothing, and the checker has no rule for that.

**Fix.** None yet. A first excuse was not taken, since nobody else had checked it.

**Test.** `lab_voted_out_is_owed_audio`, marked.

**Cost.** None.
