# A good ticket did nothing if its issuer had hung up

Area: merging. Status: fixed.

**Found by** the tester who tried to break [the fix for strangers](relatives-of-strangers.md), which had caused it.

**How it showed.** Somebody was told to get a ticket, and had one from a member who had since hung up. `join TICKET --add` exited
with 0 and did nothing, every time. So did the first such `join` of a member of the original, who had been told while it was frozen.

**Cause.** Once the person had been told, the ticket was only kept for a merge. Among strangers a merge heeds only the issuer's answers, and the original never gives way.

**Fix.** A ticket is kept for a merge only while one is being tried. Otherwise its call is entered in the ordinary way, and the two merge once the person is in both.

**Tests,** in `traps`: `whoever_was_told_to_get_a_ticket_gets_in_…`, `one_ticket_whose_issuer_has_hung_up_brings_along_…` and `a_ticket_works_for_one_who_was_told_…`.

**Cost.** None.
