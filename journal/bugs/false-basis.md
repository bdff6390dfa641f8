# One false answer kept a member out for good

Area: secrecy. Status: fixed.

**Found by** the review of secrecy and the guards.

**Seen.** A cut-off member was answered `Stale`, from the last view that can be numbered, by a device whose expulsion it had
missed. After the heal it caught up, and every request was refused as early.

**Cause.** The number went into each later request, and only a seat reset it.

**Fix.** It is kept apart as a hint. It falls to the view of any member with a quorum that says to wait from a lower one. The
verdict of a device that our view bars is ignored.

**Test.** `one_false_answer_from_an_expelled_member_keeps_nobody_out_for_good`.

**Cost.** A request that meets a lagging member just after a true `Stale` may be signed once more.
