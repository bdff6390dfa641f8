# A vote to move outlived its voters, and held up a merge

Area: merging. Status: fixed.

**Found by** the fault search, and again by `left_call_gains_a_companion` after a change of timing.

**How it showed.** Two calls stayed apart for 11 s after a heal, though all of one had their silent seats in the other.

**Cause.** The winner had itself voted to go to a call that then froze. Nobody merges into a call that is leaving, and it withdrew that vote only after 15 s, counted anew by a leader who came later. All who had voted were gone.

**Fix.** If no seat is as old as the vote, it lapses after 2.5 s. That run now merges 0.7 s after the heal.

**Test.** `a_call_in_which_nobody_is_left_who_voted_to_move_soon_stays`, in `stuck`, failed on every seed.

**Cost.** Such newcomers may have to vote for the move again.

## While a voter stayed, the wait was still 15 s

**Found by** seed 16 of the same scenario. A takeover finished a vote to go to a call that had ended, and whose guide had gone.

**Fix.** One rule replaces that above. Those who have moved show the rest the way each second, unless they are cut off there. A vote lapses once nobody has done so for 2.5 s.
So a slow move keeps its 15 s.

**Test.** `a_call_soon_stays_if_its_guide_is_lost_or_is_cut_off_from_the_winner`, in `stuck`.

**Cost.** If all who have moved are out of reach for that long, the rest must find the winner and vote again.
