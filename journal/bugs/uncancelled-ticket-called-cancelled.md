# A ticket that nobody had cancelled was refused as cancelled

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Two calls of a channel merged, and the loser's ticket got "the ticket has been cancelled".

**Cause.** The door said so of any ticket that was not open. The knocker then guessed otherwise only if the list of open tickets was full.

**Fix.** The door says so only of a ticket that it knows to be closed, or that a device which is shut out has given. For any other it says `needs_ticket`.

That guess is now needless, and to remove it saves a byte of each answer. But that deals every run on a thin link anew, and three pinned scenarios then failed: `left_call_gains_a_companion`, `hidden_from_each_talker` and `camp_and_rest`. It mends nothing, so it was left out.

**A slip.** A restarted follower of a regroup shows no ticket unless one of its own is open there. At first it was then told `needs_ticket` though its ticket had been cancelled, and `a_follower_whose_ticket_the_successor_has_cancelled_is_told_so` failed.
It is now told `cancelled` if that call has closed any. That is still a guess, and is wrong if the follower held only others. To show its newest would settle it, but changes what is sent, and was not tried.

**Test.** `a_ticket_that_nobody_has_cancelled_is_not_called_so`.

**Cost.** None.
