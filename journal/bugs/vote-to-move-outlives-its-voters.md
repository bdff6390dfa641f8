# A vote to move outlived its voters, and held up a merge

**Found by** the fault search, and again by `left_call_gains_a_companion` after a change of timing.

**How it showed.** Two calls stayed apart for 11 s after a heal, though all of one had their silent seats in the other.

**Cause.** The winner had itself voted to go to a call that then froze. Nobody merges into a call that is leaving, and it withdrew that vote only after 15 s, counted anew by a leader who came later. All who had voted were gone.

**Fix.** If no seat is as old as the vote, it lapses after 2.5 s. That run now merges 0.7 s after the heal.

**Test.** `a_call_in_which_nobody_is_left_who_voted_to_move_soon_stays`, in `stuck`, failed on every seed.

**Cost.** Such newcomers may have to vote for the move again. While a voter stays, the wait is still 15 s.
