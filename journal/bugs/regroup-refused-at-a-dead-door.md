# Regroup was refused after a hang-up and a ticket that led nowhere

Area: merging. Status: fixed.

**How it showed.** Somebody hung up in a frozen call, and gave a ticket for a relative that was over. `regroup` then said that they had no seat.

**Cause.** They waited at the relative's door with no record, and only a record can be regrouped from. The frozen call was still held for its vote, but counted as left.

**Fix.** If nobody at that door lets them in, the successor is founded from the held call. They could already get the same by giving that call's own ticket.

**Test.** `one_who_hangs_up_in_a_frozen_call_and_gives_a_ticket_that_leads_nowhere_can_regroup` was marked. It now also demands that the two hear each other once the other is back.

**Cost.** None known. The screens do not offer Regroup there, since nobody has answered.
