# Somebody who was cut off was live for an instant, when given a ticket

Area: membership. Status: fixed.

**Found by** the fault search: seeds 130005317 and 130011710.

**How it showed.** After everybody had changed address, the lab's people took a member for live, and handed it no further ticket. A `regroup` in that instant was refused.

**Cause.** A new ticket starts the knocks afresh, and a peer counted as stranded only while a bout of knocks existed.

**Fix.** It is stranded for as long as it has sought, and has no sponsor.

**Test.** `all_move_twice` in `found`.

**Cost.** None.
