# Where nobody had a chain, no act was quick

Area: merging. Status: fixed.

**Found by** the fault search.

**How it showed.** The search found members who were told that nobody can prove where the call has gone, and stayed outside: on a channel, which has no
tickets, and in a frozen call, where nobody can give one.

**Cause.** They were told only to ask for a ticket, and the lab's people did no more. Regroup did work, but on a channel the merge that followed tried the old
life with its old view, again and again, until that was closed 15 s later.

**Fix.** The message names Regroup, and the lab's people tap it. A retired call that proves to have no chain is closed at once, so that the merge is an ordinary one.

To offer a card holder's word for a view of the peer's own call was the other way. A pass is on disk, so a stolen tablet could then have misled a returner who only pressed to talk.

**Tests.** `no_chain_*` in `found`. In `traps`, `on_a_channel_one_regroup_brings_back_somebody_for_whom_nobody_has_a_chain` and
`a_regroup_brings_together_a_frozen_call_and_a_member_for_whom_it_has_no_chain`.

**Cost.** It takes a person. Where every copy of the chain is gone, nothing can prove the present list.
