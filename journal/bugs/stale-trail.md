# A straggler waited 15 s at a successor that was closed

Area: merging. Status: fixed.

**Found by** the fault search.

**How it showed.** The search found members who followed a closing, and were still outside 10 s after everything had healed.

**Cause.** The successor that they were trying had been closed in its turn. A call that is on its way somewhere dropped the next trail.

**Fix.** A trail that leads elsewhere replaces the attempt, unless that already has a voice.

**Tests.** `stale_trail_1` and `stale_trail_2` in `found`. There is no cost.
