# Claiming a member's incarnation kept it out

Area: secrecy. Status: fixed.

**Found by** the review of secrecy and the guards.

**Seen.** An expelled member knocked once a second in a dropped member's incarnation. The dropped member never got back in.

**Cause.** The first device to claim an incarnation kept it, though nothing in a request proves the claim.

**Fix.** A request that has a right to a seat takes the incarnation from a guest that has not been admitted. It is then
admitted itself, so the claim cannot be taken back.

**Test.** `an_expelled_member_cannot_keep_a_dropped_one_out_by_claiming_its_incarnation`.

**Cost.** None.

**Not taken.** Replacing only a contact that has never been heard. The link belongs to the victim, whose own packets make
the false contact seem alive.
