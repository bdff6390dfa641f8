# A member who was following an offer passed for a newcomer

Area: merging. Status: fixed.

**Found by** `left_call_gains_a_companion`, at `1f999ad7`: "peer 6 opened unasked beside peer 0". The alarm was true. A later change of timing hid it.

**How it showed.** A newcomer opened a channel's call beside a restarted member of a frozen one, which breaks promise 4.

**Cause.** That member was asking for a seat in a regroup, so it held two branches, and they answer knocks by turns. The second has no record, and said that it waited for a call to open.
Its answer was the only one to arrive. The newcomer had also been told of the frozen call, but was led on in the same turn, and that was noted only in the next.

**Fix.** A branch that is only tried, and has no record, leaves the channel's gate to the person's own. A telling is noted as it is made.

**Wrong guess.** The new rule for hang-ups out of range had no part in it.

**Test.** `a_member_who_is_following_an_offer_is_no_company_to_open_a_call_with`, in `channels`, failed on 12 of 24 seeds. The late note has no test of its own.

**Cost.** None.
