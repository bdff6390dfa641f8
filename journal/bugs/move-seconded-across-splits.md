# The checker took a seconded move for an unasked one

Area: testing. Status: fixed.

**Found by** the search, at seed 71001359. After later changes its scenario showed it with `seed = 145`, and with no other up to 150.

**How it showed.** `minority` broke: a peer was seated in a relative "though it had no quorum and was not asked to".

**Cause.** The checker's. It asked whether the mover reached a quorum in the 500 ms before its move was carried. This one put the move to
a list of five, had one second in one split, and another in the next, 3 s later. That is a majority, asked afresh, though never in reach at once.
The other side had a quorum, and had chosen the same move meanwhile.

**Fix.** A move that the peer has seconded also counts if a member who had a quorum seconded the same one in the 5 s before.

**Test.** `a_member_that_is_cut_off_may_go_where_its_calls_quorum_has_just_chosen_to`. It still fails if the other member had no quorum or chose
another call, or if the mover's own move was not carried.

**Cost.** A member that wrongly counts its seconds passes, if it goes where its call's quorum is going. A move that is carried across splits
with no quorum anywhere still fails the check.

The rule for barred listeners shares `was_agreed`, so it accepts such a move too. No test covers that.
