# A member moved to a call for which its own had not voted

Area: merging. Status: fixed.

**Found by** `left_call_gains_a_companion` on seed 65 of 160, as an alarm of `minority`. 0.6.0 has the same code.

**How it showed.** A call had voted to go to one relative, which then froze. Its guide tried a second, and asked for a new vote. One member went there at once, with its microphone, though that vote was never won.

**Cause.** A guide sends the vouchers ahead of the vote. It sends the same message once it has gone, and again if that relative has merged into a third. A member whose view named this guide took any other relative for such a third.

**Fix.** Word of going on is a message of its own, which only somebody who has left sends.

**Test.** `a_guide_that_asks_for_another_relative_leads_nobody_there_before_the_vote`, in the membership's `merges`, was seen to fail. It also shows that all go once the vote is won.
The seed was traced only as far as the move without a vote. The rest is from reading, and from that test.

**Option that lost.** To hold the vouchers back while the guide's own view has an old heading. A member who lags can have one when the guide has not.

**Cost.** One more kind of message.
