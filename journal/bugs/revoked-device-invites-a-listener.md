# A revoked device invited a listener of its own

**Found by** a tester (a model), with real processes.

**How it showed.** In a call of two, Ann takes Rex's notice, and Rex no longer hears her. Rex prints a ticket, and a home with no card joins on it and hears her.

**Cause.** Only an expulsion cancelled the tickets, and a call of two expels nobody. The door asked whether a newcomer was revoked, but not who had invited it.

**Fix.** A ticket already named its giver. A newcomer now passes that on with its request, through closings and merges too, and whoever knows of the revocation turns it away.
The revoked device is shown its notice as well, since it may be the leader. It then gives out no ticket, and refuses its earlier ones.

| What failed, or would | Why |
| --- | --- |
| Cancel the tickets when a notice comes | A revoked leader draws the next one itself. And every good ticket would go, at each such notice |
| Refuse as for a cancelled ticket, and no more | The answer listed that ticket as open, so the newcomer tried it again without end |
| Take the giver from the ticket that the newcomer asks with | After a closing that names whoever showed the way |
| Check the giver by the ticket's secret, among the listed | A second tester got in after a blackout, which forgets both. The mark now rests on the ticket's public half, and is held against every notice |

**Tests.** `a_revoked_devices_ticket_admits_nobody_whoever_leads` and the three after it, in `crates/lab/tests/secrecy`.

**Cost.** Eight bytes in a knock, and a hash for each notice at each knock with an open ticket. A guest whom that device invited before it was lost may need a new ticket after a merge.

**What remains.** The giver is the newcomer's word, which altered code can withhold, and which a restart forgets. `muster invite --cancel` stops those too. See [the threat model](../../docs/threat-model.md#what-this-design-gives-up).
