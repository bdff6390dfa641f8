# A newcomer asked other newcomers for the chain

Area: membership. Status: fixed.

**Found by** the fault search: seed 1000000002610.

**How it showed.** A newcomer's guide hung up, and the one member who stayed seated it. It never learnt of that view, so the call of two seated nobody for 17 s, until the run ended.

**Cause.** A knock is dated by its ticket, and passed for a sign that its sender has that view. The real source had said that it was busy, so every knocker went before it, and new ones kept coming.
Every other retry is kept for a member, but each new ticket started the count again.

**Fix.** Whoever has asked us for a seat, and has none in our view, is asked last.

**Test.** `newcomer_asks_knockers` in `found`. Without the fix two seeds of six wait 7 s, so it is not directed.

**Cost.** A cut-off member whose only news is a knocker's first tries any other source that claims it.
