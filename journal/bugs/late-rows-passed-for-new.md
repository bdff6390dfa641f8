# Late rows passed for new, and misled the ICS 309

Area: log. Status: fixed.

**Found by** testers (models), with real processes.

**How it showed.** Somebody regrouped just before a heal, or had a choked downlink for 25 s. Their log had the joins of that time as happening now. `ics309` took those rows for landmarks, "corrected" a right clock, and moved an alert by 25 to 32 s.
Texts, alerts and orders that had waited for a device stood at their arrival, with no mark.

**Cause.** The log guessed lateness from the call's phase, and a device can be live and behind. For messages it did not ask at all.

**Fix.** Membership says whether it has fetched a view, and such a view is `late`. A note already bore its age, which no clock can spoil: the row has it as `waited`, and the form subtracts it.
An order bears no age, so it is `late` if its sender's clock says so. A slow clock there gives a needless mark.

A second tester then restarted the sender meanwhile, which loses the age. Such a note now goes by its author's clock, as an order does.

**A wrong guess.** I first designed a rule that told a wait from a wrong clock, by comparing an author's notes with each other, and only then found the age in the envelope.

**Tests.** `a_text_and_an_order_that_have_waited_are_late`, and `a_view_that_was_caught_up_on_is_late_though_the_call_is_live`. The second covers only the log's half.
