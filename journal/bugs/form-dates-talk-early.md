# A short stall made the form date others' talk too early

Area: log. Status: fixed.

**Found by** a developer (a model), with a tester's random script on a new seed.

**How it showed.** One of four stood still for 2 s while three talked. The rows around that were up to 2 s early, and out of order.

**Cause.** Only a stall of over 3 s marks rows as late. A clock is set by the middle of its three nearest landmarks, and all three were of the burst that had waited. A row takes its earliest copy's time.

**Fix.** Landmarks that either device saw within 300 ms count as one. The logs of that run then gave the right times.
A first try looked only at the device being timed, and failed on them: the one that stood still was its reference.

**Test.** `talk_that_waited_through_a_short_stall_moves_no_clock`.

**Cost.** None.
