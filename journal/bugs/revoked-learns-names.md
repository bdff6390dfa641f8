# A revoked device learnt names from rings

Area: organisation. Status: fixed.

**Found by** the review of secrecy and the guards.

**Seen.** A revoked tablet rang a callsign. It was refused, but with the callee's whole credential. A caller also sent its
credential to whoever answered at the gate, which any card can keep.

**Cause.** Every message on a line bore its sender's credential.

**Fix.** The caller starts with its pass, which names nobody. The callee answers with its credential, or with only
the notice that revokes the caller. The caller's credential goes with the ring itself, and so only to the one whom it rings.

**Tests.** `a_revoked_device_learns_no_name_by_ringing_a_callsign`, and
`a_caller_gives_its_name_only_to_whom_it_rings_and_never_to_a_revoked_device`.

**Cost.** The messages of a line have changed, so a ring needs this release at both ends. It takes no more round trips.
An answerer still learns the caller's device key.
