# Missed rings were dropped

Area: organisation. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Ten people rang a busy dispatcher, and `status` listed eight. And SIGTERM during a ring told the caller `declined`, and erased that caller's earlier missed ring.

**Cause.** The list was cut at eight, to fit a screen. A stop ended a ring by declining it, which passed for the person's own act.

**Fix.** The list has one entry for each card holder, and no other bound. The terminal shows eight, and says how many more there are. A stop ends a ring as unanswered.

**Test.** `no_missed_ring_is_dropped_for_later_ones_or_by_a_stop`.
