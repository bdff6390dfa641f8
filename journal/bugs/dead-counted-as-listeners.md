# A dropped speaker counted the dead in *Heard by*

Area: screens. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A talker was dropped, and came back to a frozen call. With all three others dead for 30 s, her status still named them as hearing her.

**Cause.** Presence is kept only by a seated member. The links of one with no seat kept whatever it had last said, or the *present* with which a link begins.

**Fix.** With no seat, a listener counts only if it has answered, or its link has worked both ways within 2.5 s.

**Test.** `a_speaker_with_no_seat_does_not_count_the_dead`.

**Cost.** None: no packet changes.
