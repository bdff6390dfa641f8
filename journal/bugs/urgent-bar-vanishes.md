# The urgent bar vanished with its speaker

Area: screens. Status: fixed.

**Found by** the tester of the clients.

**How it showed.** Ana made an urgent press and her device died. Her name left the bar 1.9 s later, and `status` kept no trace.

**Cause.** Both looked only at those with a seat.

**Fix.** The press keeps its speaker's name, and both show it for the full 30 s.

**Test.** `an_urgent_press_stays_on_the_screens_after_its_speaker_has_gone`.

**Cost.** `status` has one more field, `urgent_unseated`.
