# Three calls that merge at once could leave somebody out

Area: merging. Status: partly fixed.

**One cause is open.** **Found by** a tester (a model), with real processes: 4 of 48 tries on 0.7.0, and none of 52 on 0.6.0.

**How it shows.** A call freezes in three, and each part regroups. One part expels a dead device, which cancels its tickets. All links heal at once.

With [lines](../own-tickets.md), 60 of 300 seeds of `three_regroups_merge_though_one_has_expelled_the_dead` did not end as one call. Its mark hid how many, and why.

| Cause | Before, of 300 | Now, of 600 |
| --- | --- | --- |
| All have seats in one call, and one is doubted. A mover that enters the winner on an old ticket has that ticket in its line. One *Let in* ends it, as designed | 53 | Not counted |
| Two calls have each voted to go into the other | 7, of which three were read | 0 |
| A scout has given up its seat, and the tickets have closed since | None seen | 3 |

**The two votes.** The call with the bar of a few ranks first, so a scout has it vote to come to the scout's own. Meanwhile that one takes the bar on, and another guide, who now sees no reason against it, has it vote the usual way.
Each request is out before the other's view is known. People then go there and back, each voiding the vote that they have come back from, and the last is left in a frozen branch.

No rule for who may ask can prevent that, since the two votes are in two calls. So `break_tie_with` settles it afterwards: whoever sees both votes voids that of the call which ranks first. It only takes moves away.

**A vote that is ended behind the movers.** With the changes for thin links, 2 of 150 seeds left somebody cut off in another way. The view after the vote to go ended that vote, by a bar or a withdrawal.
A majority voted for it and moved in the same instant, and whoever installed it had nothing to follow. Now a member who has cast such a vote stays until it is decided, or the quorum has gone. So the majority that chooses that view is still there.
One seed of 500 still fails, 479: the view's other voter there was a scout that was leaving. That member is offered the winner.

**The scout, which is open.** To give up a seat is a leave, so it ends the right of return that the scout had as a dropped member. After a cancel it then needs a ticket, and is told so.
To list it as dropped instead would be sound, since it could have kept the seat through that cancel. But the dropped are sought, talked to as companions and counted in votes, and the checker takes a drop for an eviction. That was not built.
[A merge with no scouts](../merging-without-scouts.md) would end it. `a_scout_that_has_given_up_its_seat_needs_no_ticket_after_a_cancel` is marked, and needs only two calls.
