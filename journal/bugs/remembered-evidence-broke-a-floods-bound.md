# Remembered evidence took a flood past its bound on memory

Area: speed. Status: fixed.

**Found by** `an_expelled_member_cannot_crowd_out_a_joiner_by_knocking`. It was never released.

**How it showed.** 800 signed knocks left 401 to 412 kB behind, where 400 are allowed.

**Cause.** A thread now remembers the last 512 signatures on evidence. It kept each twice, in a queue and in a tree.

**Fix.** So few are looked through, with no tree. The same flood leaves 376 kB.

**Test.** That one, with its bound unchanged.

**Cost.** Up to 512 comparisons of a hash for each piece of evidence. That was not timed.
