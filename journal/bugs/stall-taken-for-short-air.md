# One stall made the air short for a minute

Area: transport. Status: fixed.

**Found by** measuring [what the fixes cost a busy call](../cost-of-the-fixes.md). It came with [the budget](tries-without-a-budget.md), and was never released.

**How it showed.** On links with room, the slowest hundredth of the joins of `busy_call` took 704 ms, where the release took 421.

**Cause.** A peer that wakes from a pause answers all that has waited, and reads the replies that have waited for it. One such round trip passed for a long
queue. In 20 s of that call, eleven devices so took the tightest terms for a minute: one try and 11.5 KB for each round trip, and no brisk beats.
No one kind of try was to blame. In the simulator the p99 of those 20 s was 570 ms, against 308 in the release. It was 500 with no rests, 517 with no window, and 345 with the air never short.

**Fix.** Late replies make the air short only if some come 50 ms after the first, or the device has a cap.

**Test.** `late_replies_that_all_come_at_once_do_not_make_the_air_short` in `uplink/trips.rs`.

**Cost.** A real queue that only round trips show tightens the budget one reply later.

**Tried in vain.** Ignoring such replies altogether, or after half a second. `first_word` then broke `time` on one to four seeds of eight: a large mesh that has
met no queue checks every stream as it begins. So a stall still fills bundles and slows the search for a bridge for a minute.
