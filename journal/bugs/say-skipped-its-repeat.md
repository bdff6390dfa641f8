# `say` exited with 0 though it had skipped its repeat

Area: voice. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A speaker's Wi-Fi was out for 4 s in mid-message. Every listener lacked over a second of it, and `say` ended with `said`. That was about one try in five, or each time that somebody joined just then.

**Cause.** After an outage a message goes back, and forgets what was lost. A newcomer must not hear that, so it then jumps forward again, and nothing noted the gap. A returning speaker passes through the view that dropped it, so its own seat counted as that newcomer.

**Fix.** Its own seat does not count. A repeat that a true newcomer cuts short is a gap, and the command fails with 12.

**Test.** `its_speakers_own_return_does_not_cut_a_repeat_short` and `a_repeat_that_a_newcomer_cuts_short_leaves_a_gap`.

**Cost.** A repeat goes back further than it must, so that 12 can come though all was heard. `say` also still gives 12 too often after an outage or a move, which is not traced.
