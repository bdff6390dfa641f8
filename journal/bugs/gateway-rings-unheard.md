# A gateway let a ring run that nobody could answer

Area: equipment. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** The manual says that a gateway refuses rings. Its caller got `ringing` for 45 s, and then `no_answer`.

**Cause.** Only the commands `ring` and `answer` were refused there.

**Fix.** It declines at once.

**Test.** `a_gateway_declines_a_ring`.

**Cost.** None.
