# A regroup cancelled a ticket from after a revocation

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes.

**Cause.** The call still listed the revoked device, so a regroup barred it. A new bar counted every open ticket as cancelled, and the merge carried that back.

**Fix.** Neither a founder nor a scout counts a ticket that is known to have been kept from that device.

**Test.** `no_regroup_cancels_a_ticket_from_after_the_revocation`, which failed before. **Cost.** None. An expulsion still cancels every ticket.
