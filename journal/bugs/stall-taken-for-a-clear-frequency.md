# A gateway that had stalled keyed over a busy frequency

Area: equipment. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** After a stall of 0.7 s it aired waiting talk over somebody, of whom the call then lost 5 s.

**Cause.** The half second for which the frequency must be clear passed while nothing listened to it.

**Fix.** It begins again after 300 ms in which the radio was not listened to.

**Test.** `a_stall_is_not_taken_for_a_clear_frequency`, which failed before.

**Cost.** Talk waits half a second more after a stall.
