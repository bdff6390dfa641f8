# From the eighth regroup on, a fresh ticket was refused

Area: secrecy. Status: fixed.

**Found by** the tester who tried to break the fixes of secrecy.

**How it showed.** A ticket that had been printed seconds before a regroup was "cancelled".

**Cause.** Each regroup opens one more ticket, and the oldest of eight makes room. A successor hands out just that oldest one.

**Fix.** The founder keeps the one that it hands out, and drops the next.

**Test.** `a_ticket_outlives_any_number_of_regroups`.

**Cost.** None.
