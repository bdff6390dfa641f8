# An old Regroup started a call, after the person's own call had come back

Area: merging. Status: fixed.

**Found by** the fault search: seed 130022210, which broke `minority`.

**How it showed.** Somebody followed an offer that gave no seat, and their own call recovered. Three seconds later it was cut off again, and their peer founded a successor unasked.

**Cause.** A Regroup starts a call if its offer leads nowhere, and nothing ended that wish.

**Fix.** It ends once their own call has had a quorum for 0.9 s.

**Test.** `stale_regroup` in `found`.

**Cost.** None.
