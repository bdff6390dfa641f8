# After a blackout, two newcomers take each other for their hosts

Area: membership. Status: fixed.

**Found by** a tester (a model), with real processes. It came with [an earlier fix](cancels-slipped-through-a-merge.md).

**How it shows.** A member of a regroup invites two newcomers on fresh tickets. The other side then cancels its tickets, and the regroup has a blackout.
At the merge both are left out, though the winner lists their inviter. One newcomer alone goes along.

**Cause.** No record says who gave the ticket. After a restart, `may_go_along` assumes that it was any listed device that the winner does not list, and each newcomer is one.

**Not tried.** To save the giver is the real fix. It needs a new item in the home, and a write for each entrant of a successor.
To doubt only those who are senior needs neither, but by reading lets in the guest of a stranger who has hung up and come again.

**Test.** `two_newcomers_of_a_member_whom_the_winner_lists_go_along_after_a_blackout` is marked.

**Since then,** [lines](../own-tickets.md) have replaced all of this, and mended what remained.
