# A leader without the plan blocked tickets and merges

Area: organisation. Status: fixed.

**Found by** [the search with deputies](../deputies.md#what-went-wrong). Seeds 4211 and 4269 are the same fault as 2369: in each, the leader is one that ignores deeds.

**Cause.** The leader draws each new ticket, and only the one who draws it can say that it is kept from an excluded device. A leader that does not know cannot. So the others cancel ticket after ticket, give out none, and no call can merge into theirs.

**Fix.** A member counts the tickets that it has found unsafe under each leader. From the fourth on, each makes that leader unfit for 2 s, and the usual election follows. An heir begins at none, so it is not deposed before it can draw.
Those who have a seat only for a merge count too.

| Try | Seeds 2369, 3048, 3506, 4211 | Seed 4269 |
| --- | --- | --- |
| Unfit from the fourth ticket until all is safe, and only the call's own people count | Settle | Worse: two of four campaigned without end, and no ticket was cancelled any more |
| For 2 s after each, and all count | Settle | Settles |

**The wrong guess** was that a verdict may last. A voter promises only if it wants another leader too, so a minority cannot depose one.

**In a call of mostly guests** that leader stayed, and card holders could give no ticket until it hung up. Guests are now told whom the plan excludes, and each tip bears the id under which a ticket is said to be kept from that device.
So a guest draws a ticket that card holders accept, and the rule that made guests unfit to lead is gone. `a_guest_who_leads_a_call_of_mostly_guests_draws_a_ticket_that_card_holders_accept` failed on each seed without that. A tip is 32 bytes longer.
A majority whose code is altered to ignore the plan can still keep such a leader.

**Tests.** `a_ticket_can_be_given_though_the_leader_ignores_a_revocation` has lost its mark, and `a_minority_that_cannot_depose_such_a_leader_goes_on_cancelling_and_is_served` guards the second try.
