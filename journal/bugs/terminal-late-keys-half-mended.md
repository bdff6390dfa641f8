# The terminal still lost an alert, and a cancel, that came late

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes. Two earlier fixes had covered only the cases that were first reported.

**How it showed.** In a stall, a text, Enter, `e` and `y` left "helpey" in the box. Space, `e`, `y` and a text were taken for a paste. And `d` with a ring's number did nothing if it came after the answer, so the microphone stayed open.

**Cause.** A call for help counted only as a stall's first or last two keys, and the last went into an open box. The terminal offered no cancel once the ring had left its screen.

**Fix.** It counts wherever no letter is before it on its line. The terminal remembers the last ring that it placed.

**Test.** `an_alert_in_a_stall_counts_after_a_text_and_after_the_space_bar` and `a_cancel_that_is_typed_as_the_ring_is_answered_mutes`. Both failed before.

**Cost.** An unmarked paste that comes in a stall raises an alert if one of its lines begins with "ey".
