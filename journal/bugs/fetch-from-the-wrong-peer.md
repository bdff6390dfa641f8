# A laggard asked only newcomers for the view that seated it

Area: membership. Status: fixed.

**Found by** the fault search: seed 97011566.

**How it showed.** A call of two stayed frozen, though one held its seat and the other could break the tie.

**Cause.** Newcomers' tickets named the newest view, so they ranked as sources, above the restarted member who had it. Only a retry goes to the next source, and each answer of
the frozen call set the count of tries back to nought.

**Fix.** An answer without a quorum ends the back-off, but not the turn round the sources.

**Test.** `newcomers_have_no_view` in `found`.

**Cost.** None.

**It was not enough.** In seed 130022649 there were five newcomers, and a new ticket twice a second started the turn afresh. A source whose link has never worked now ranks last. The test is `many_newcomers_have_no_view`.
