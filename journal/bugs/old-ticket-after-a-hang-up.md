# Those who had hung up in a frozen call could not come back with an old ticket

Area: merging. Status: fixed.

**Found by** the fault search, on seeds 7730000004112 and 7710000000443, and a tester (a model).

**How it showed.** All five members had hung up with no quorum, and gave tickets from before the last closing. They were in reach, and stayed `unreachable`. A Regroup was refused.

**Cause.** Each asked at the closed branch. Only its successor could have shown the way, and somebody who has hung up leads nobody there.

**Fix.** A ticket for a branch that the frozen call has closed takes the hang-up back. The ticket is still tried, in case that branch has gone on.

**Test.** `two_who_hang_up_apart_and_give_an_old_ticket_are_in_their_call_again`, in `stuck`. `one_who_hangs_up_in_a_frozen_call_and_gives_an_old_ticket_can_regroup` has lost its mark. Both seeds hold.

**Cost.** Knocks at the closed branch, for up to 15 s.
