# A cancel that named one call ended an alert in another

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** `alert --cancel --call ALPHA` also cancelled a separate alert on a channel that the sender had left. So it was with roll calls.

**Cause.** Notes of ended calls were always added, since nobody can name such a call.

**Fix.** They are not. A cancel with no name covers them, and copies of one alert still end together.

**Test.** `a_cancel_that_names_one_call_spares_a_separate_alert_in_one_that_was_left`.

**Cost.** None.
