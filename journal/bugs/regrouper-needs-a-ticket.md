# Not changed: a regrouper beside a relative that has cancelled its tickets needs a new one

Area: merging. Status: open.

**Found by** two of 24 storms of the check from outside, and the fault search at seed 172002706.

**How it shows.** Somebody whom a live relative does not list regroups, is told that a ticket is needed, and stays alone until a person gives one.

**Why nothing can do it unaided.** The live call has two things to go by: a ticket that it has cancelled, and a seat in a relative. Whoever holds a cancelled
ticket, or has hung up, can make that relative alone, by regrouping from an old record. So a rule that admits the one admits the other, and a cancel would mean nothing.

| Way | Why not |
| --- | --- |
| The live call moves to the regrouper | The same, and one device could then draw any call after it |
| The regrouper shows a certified view of an ancestor that seats it | So can whoever has left since. Voters of the second release would refuse such a join, too |
| A member who has shared a later view with it vouches for it unasked | It would cover only a regroup whose founder had missed that view, as at the seed. It gives a ticket that nobody has chosen to give, after a cancel |

**Test.** `a_former_member_who_regroups_beside_a_call_that_has_cancelled_needs_one_new_ticket` in `traps`: it is told, is not seated in 30 s, and one ticket does it.
