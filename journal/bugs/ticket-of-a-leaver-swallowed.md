# Open: a good ticket does nothing if its issuer has hung up

**Found by** the tester who tried to break [the fix for strangers](relatives-of-strangers.md).

**How it showed.** Somebody is told to get a ticket, and has one from a member who has since hung up. `join TICKET --add` exits
with 0 and does nothing, every time. It worked before that fix.

**Cause.** Once the person has been told, the ticket is only kept for a merge, and a merge heeds only the issuer's answers.

**Fix.** None yet. Where the telling is the only link, the call should be entered in the ordinary way.

**Test.** `whoever_was_told_to_get_a_ticket_gets_in_…`, marked.

**Cost.** None.
