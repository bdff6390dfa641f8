# Open: a path that fails while nobody talks costs the start of the next press

**Found by** the tester who tried to break the fixes of stuck calls and gaps.

**How it shows.** Two of six, neither the leader, lose their direct path. Five seconds later one presses, and the other misses 1.1 to 1.9 s
with real processes, and 1.6 to 1.8 s in the simulator. Later presses are whole. The last release does the same.

**Cause.** By reading, not traced: a roll call that is not answered raises no doubt on the link, so no relay is sought until a bulletin has named the
talker twice. Idle members exchange nothing that would show the cut.

**Test.** `a_pair_that_lost_its_path_in_a_silence_misses_little_of_the_next_press`, marked.

**Not tried.** Having the roll call expect a reply, as a talk by unicast does. That changes the timing of healthy calls on a radio.
