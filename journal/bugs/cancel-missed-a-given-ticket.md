# A cancel missed a ticket that the same device had given out

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A member gave out a ticket in one call of a channel, walked over to the other, and cancelled there. A stranger then used the ticket, and after the merge heard everybody.

**Cause.** A cancel named only the tickets that its own view had open.

**Fix.** As a branch ends, a device remembers the tickets that it gave there, with its bars. After a restart it takes all that were open for given. Its cancel first has the view close those that are unknown there, and then covers them like any closed ticket.
So every member holds them as cancelled, and not the canceller alone, as it would if it only added them to its own list.

To cancel every ticket that the device has ever seen open would need no note. But it would leave behind the guests of calls that the person had only passed through.

**A first try** wrote each ticket down as it was given. A crash could come between the print and the write, and a founder's first view waited behind it: 2.3 ms against 0.9 in the simulator.
With that timing, seed 28 of `three_regroups_merge_though_one_has_expelled_the_dead` left a guest apart, whose voucher a second merge had voided. That fault is older, and is not mended.

**Test.** `a_cancel_ends_a_ticket_that_its_device_gave_in_another_call`, also across a restart.

**Cost.** One view more for such a cancel. It covers the newest 256 of one channel.
