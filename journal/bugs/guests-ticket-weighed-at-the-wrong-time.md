# A guest's new ticket was weighed too early, or not at all

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes. Both are gaps in [an earlier fix](seated-guest-and-a-new-ticket.md), and the second came with it.

| How it showed | Cause |
| --- | --- |
| A covered guest was killed and started with a cancelled ticket. It then heard whoever had the bar | A ticket was weighed only against a line that had been traced since the start |
| A covered guest was given a fresh ticket in a dead spot, came back, and stayed covered | Its old list did not have that ticket open, so it was thrown away |

**Fix.** One rule in `channel/inviters.rs`: a ticket replaces a line, traced or saved, only once the guest sees it open while in touch with a quorum.
Until then it is kept aside. A guest that sees it open and has no quorum names no line, since its list may be old.

**Tests.** `a_cancelled_ticket_does_not_clear_a_guest_who_starts_with_it` and `a_ticket_given_in_a_dead_spot_is_judged_by_the_list_that_the_guest_comes_back_to`.
Both were seen to fail, and each has an open ticket and a cancelled one.

**Cost.** No message changes. The ticket that is kept aside is not saved, so a guest who restarts before it is back must be given it again.

**The exception.** A seat proves its ticket good, unless the guest's own view of that call, or of an ancestor, listed it when it was given the ticket.
It took three wrong tries, each shown by a test in `crates/lab/tests/channels/guests.rs` that was seen to fail.

| Try | What went wrong |
| --- | --- |
| Weigh every ticket | A former guest kept its harmless line, if the expelled's ticket had seated it and was cancelled before it saw that seat |
| Believe any ticket for a call of which the guest has no view | A cancelled one cleared a guest who had missed a closing |
| Believe none if any old view lists the guest | The first fault again, for a guest who had been killed in an earlier call |

**What remains,** by reading. The guest only infers whether a door has tested its ticket. One who was listed, but needs a ticket all the same, is open to the first fault.
One who is seated untested in a relative that is no descendant is open to the second. Neither was reproduced: the tests of a missed merge and of an unheard hang-up have never failed.

**Open, and new with this fix.** The ticket that is kept aside is not saved, so a restart before the guest is back in range forgets it, and the guest stays covered. A tester (a model) showed that in 2 runs of 2. `a_ticket_given_in_a_dead_spot_outlasts_a_restart` is marked.
