# Somebody who had hung up came back on a cancelled ticket

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A call splits, and the minority regroups. Xan hangs up among the majority, whose last member later follows the regroup and cancels the tickets.
Xan joins with the old ticket and hears her. Under `--ask`, nobody is asked.

**Cause.** The successor listed Xan as dropped, and the dropped need no ticket. A mover brought bars and cancels along, but no leaves.

**Fix.** A mover asks for a view that strikes such leavers from the dropped, all in one act. A check at the door would have bound only the members who knew, and could not have put the question.

**Test.** `whoever_hung_up_in_one_branch_needs_a_ticket_in_the_one_that_goes_on`, in `crates/lab/tests/secrecy`.

**Cost.** A new kind of act, and one more view after such a move.

**Still open.** A mover that restarts before its request arrives forgets to ask, since the leavers are only in its memory. `a_hang_up_holds_in_a_relative_though_its_only_witness_restarts_on_the_way` is marked.
