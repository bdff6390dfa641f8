# A wide path got slices when jitter swapped two hails

Area: transport. Status: fixed.

**Found by** `a_joiner_behind_a_narrow_tunnel_hears_and_nobody_else_gets_slices`, when a change of timing dealt it new luck.

**How it showed.** One datagram between two members on a wide path went in two slices.

**Cause.** A path counted as narrow from the reply to its short hail until the reply to the long one, which jitter can put a few milliseconds later.

**Fix.** The first such reply counts only after 20 ms.

**Test.** The same. **Cost.** A narrow path loses long datagrams for 20 ms more.
