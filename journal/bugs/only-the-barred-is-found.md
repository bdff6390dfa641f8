# Two calls stayed apart if one found only a member whom it barred

Area: merging. Status: fixed.

**Found by** the fault search: seed 191509703.

**How it shows.** A frozen call on a channel has voted a member out. That member and another regroup at once, and a third follows the one who was voted out. The other and the third have both just changed address. They never hear each other again.

**Cause.** The two founders knock at each other, and both answer. By reading, the call that should give way heeds no answer from a device that it bars, and has no address for anybody else there. The call that stays does nothing.
The lab's channels have no discovery, which on one network would give the address.

**Fix.** A member of the call that stays, having been answered by the same relative for 3 s, asks one other member to knock there. That is one message and one knock in 3 s, and none where the air is short.

**Tests.** `a_call_that_knows_only_a_member_whom_it_bars_is_found_by_the_others` fails on all eight seeds without the fix. `only_the_barred_is_found` went from 3 seeds of 24 to none of 48.
A first version of the directed test passed without the fix: an entrant is given the addresses of the dropped, so the one who is sought must also move.
