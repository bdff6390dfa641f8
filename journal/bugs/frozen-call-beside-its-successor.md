# On a channel, a ticket left the frozen call beside the live one

Area: organisation. Status: fixed.

**Found by** the tester of the core, with real processes.

**How it showed.** A member of a frozen call on a channel used `join TICKET --add` for its successor. It got a seat there, and kept the frozen
call too, with an offer to regroup into the call that it was in.

**Cause.** A peer that is live in one call draws in any relative that it is in too. Channels were left out, since their calls merge
by the pass. But only calls with a quorum do.

**Fix.** Only a channel's call that has a quorum is left to the pass.

**Test.** `a_ticket_for_the_successor_leaves_no_frozen_call_beside_it`.

**Cost.** None known.
