# An idle member that changed address was dropped at once

Area: networks. Status: fixed.

**Found by** the fault search (seed 131004097), and by `lab_second_record` after a change of timing.

**How it showed.** In a small call where nobody talked, a member moved while somebody asked to join. It was dropped 360 ms later, though it was in reach.

**Cause.** When a silent member holds up a change, two unanswered rounds of probes are enough. One who has moved gets no probe, and is found only by its next beat.

**Fix.** Unless it was talking, it must have missed a beat as well. Asking that of talkers too gave `parted_relatives_2` a gap of 520 ms.

**Test.** `lab_second_record` in `found`, whose seed 1 failed so.

**Cost.** In a call of up to eight, a change that waits for the drop of an idle member who has just died takes up to 400 ms longer.
