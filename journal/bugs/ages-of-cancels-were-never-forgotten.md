# A member's memory grew with every cancel

Area: membership. Status: fixed.

**Found by** `floods::memory_stops_growing_once_the_history_is_full`, which grew by 103,630 bytes in 1,100 cancels. No release had it.

**Cause.** So that a merge can tell whether a ticket was used before its cancel, a member keeps the age of each cancel. The list of cancelled tickets has a limit, and that of their ages had none.
The first suspect was the log's catch-up, which had changed at the same time. Nobody in that test is ever away.

**Fix.** An age is forgotten with its ticket. Nothing reads the age of a ticket that is on neither list, so it costs nothing. The test failed before, and passes.
