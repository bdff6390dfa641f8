# A restarted member never tried the one address that still worked

Area: networks. Status: fixed.

**Found by** the fault search: seed 130013659.

**Cause.** Its old disk listed four as having left, who had all joined again. It knocked only at the last two of them, who had moved, as had it and its one fellow member.

**Fix.** After 1.5 s with no answer it tries the earlier leavers too.

**Test.** `only_an_early_leaver_stays_put` in `found`.

**Cost.** One more knock in 600 ms, from a peer that nobody answers.
