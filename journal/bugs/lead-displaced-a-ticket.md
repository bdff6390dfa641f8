# A fellow member's lead displaced the ticket that a person had given

Area: merging. Status: fixed.

**Found by** `only_the_barred_finds_it` in `found`, on seed 7, once one more message had shifted its timing.

**How it showed.** A successor was told that it needed the other call's ticket. Its person gave three before one worked, and the merge took 10.4 s.

**Cause.** A member whom the other call refused kept showing the way there. That lead has no ticket's word, and whichever came first was followed.

**Fix.** A lead to a call for which the person has given a ticket is followed with that ticket.

**Test.** That scenario. It costs nothing.
