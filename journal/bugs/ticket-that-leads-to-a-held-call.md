# A ticket that led to a call that the device had already went wrong in three ways

Area: merging. Status: fixed.

**Found by** the third tester of the clients.

**How it showed.** After a crash, the same `join TICKET` exited with 0 and hung up the saved call, if the ticket's call had merged
into it. Beside `up` it never returned. A gateway that was restarted with a fresh ticket after a closing was seated and mute. The
first was worse than the last release.

**Cause.** A move took its successor for new. One that was saved and unasked stayed so, one that was live gave no view to wait
for, and one that was asked for took the muting of the saved call.

**Fix.** What the person asked of either call holds for the successor, and a waiting `join` is answered from the view that is
there. A saved call that comes back muted says so by `microphone`. That exposed a race: a call that moved on before the session
began was taken for wanted. It now counts as its successor does.

**Test.** `a_ticket_of_a_call_that_has_merged_…`, `a_ticket_that_leads_to_a_saved_call_…` and
`a_saved_call_that_goes_on_in_the_one_asked_for_…`. `a_saved_call_with_nobody_in_it_…` caught the race.

**Cost.** None.
