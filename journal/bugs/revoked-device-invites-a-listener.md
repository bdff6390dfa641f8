# A revoked device invited a listener of its own

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** In a call of two, Ann takes Rex's notice, and Rex no longer hears her. Rex prints a ticket, and a home with no card joins on it and hears her.

**Cause.** Only an expulsion cancelled the tickets, and a call of two expels nobody. The door asked whether a newcomer was revoked, but not who had invited it.

**Fix.** A ticket already named its giver. A newcomer now passes that on with its request, through closings and merges too, and whoever knows of the revocation turns it away.
The revoked device is shown its notice as well, since it may be the leader. It then gives out no ticket, and refuses its earlier ones.

| What failed, or would | Why |
| --- | --- |
| Only cancel the tickets when a notice comes | A revoked leader draws the next one itself. And every good ticket would go, at each such notice |
| Refuse as for a cancelled ticket, and no more | The answer listed that ticket as open, so the newcomer tried it again without end |
| Take the giver from the ticket that the newcomer asks with | After a closing that names whoever showed the way |
| Check the giver by the ticket's secret, among the listed | A second tester got in after a blackout, which forgets both. The mark now rests on the ticket's public half, and is held against every notice |

**Tests.** `a_revoked_devices_ticket_admits_nobody_whoever_leads` and those after it, in `crates/lab/tests/secrecy`.

**Cost.** Eight bytes in a knock, and a hash for each notice at each knock with an open ticket. A guest whom that device invited before it was lost may need a new ticket after a merge.

## Altered code could hide the giver

**Found by** the judge of changed tests (a model), by reading. The giver is the newcomer's own word, and all tickets of a call share one secret.

**Fix.** A card holder now does cancel the tickets, once for each revoked device that the call lists or has lost in a closing or merge. It leaves that to the expulsion if card holders are a majority.
Nobody who knows gives the revoked device the next secret. The check of the giver stays, for the time until the cancel and for a revoked leader.

**Not taken.** Tickets that their giver signs would not fit a text message. To cancel in every call at each notice would void a whole organisation's invitations for one lost tablet.

**Tests.** `nor_if_its_holder_hides_who_gave_it` and `nor_if_the_notice_comes_after_that_blackout`. Both failed before.

**Cost.** In a call of two, or one with mostly guests, good tickets from before the notice go too. Each card holder who comes later cancels once more, until that device is expelled. Two older tests had to take a fresh ticket.

**Still open.** A holder of the notice who never saw that device listed cancels nothing: `nor_if_the_notice_comes_with_somebody_who_never_saw_that_device` is marked.
And a revoked leader draws the next secret, so whoever reads its memory has that.
