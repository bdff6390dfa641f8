# A stalled terminal still took keys for help for a paste

Area: screens. Status: fixed.

**Found by** a tester (a model), after the first fix. `uyey` in a stall of 1.5 s raised nothing, and nor did `eyuy` or `ouy` in one of 3 s.

**Cause.** That fix knew only `ey`, and only after a stall long enough to count as a sleep.

**Fix.** After any stall of over 400 ms, keys that end with `ey` or `uy` count.

**Test.** `either_call_for_help_counts_at_the_end_of_a_short_stall`.

**Cost.** An unmarked paste that ends so, outside any box and during such a stall, calls for help.
