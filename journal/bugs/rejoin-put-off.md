# Asking again and again kept a leaver from its seat in a frozen call

Area: membership. Status: fixed.

**Found by** the fault search: seed 130036312.

**How it showed.** The only member with a record had hung up and asked again. It stayed silent for 15 s, and its Regroup was refused.

**Cause.** A leave is taken back after 0.9 s of knocking in vain. Each new ticket started that time afresh, and one came every 500 ms.

**Fix.** The time runs from when the person asked.

**Test.** `rejoins_with_ticket_after_ticket` in `found`.

**Cost.** None. Refusals are still timed from the last ticket.
