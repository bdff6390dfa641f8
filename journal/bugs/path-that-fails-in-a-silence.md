# A path that failed while nobody talked cost the start of the next press

Area: transport. Status: partly fixed.

**Found by** the tester who tried to break the fixes of stuck calls and gaps.

**How it shows.** Two of six, neither the leader, lose their direct path. Five seconds later one presses, and the other misses 1.1 to 1.9 s
with real processes, and 1.6 to 1.8 s in the simulator. Later presses are whole. The last release does the same.

**Cause.** A roll call that is not answered raises no doubt on the link, so no relay is sought until a bulletin has named the
talker twice. Idle members exchange nothing that would show the cut.

**Fix.** A listener whom the roll must ask a second time is probed, and on a slow path a relay is sought at once.

**Test.** `a_pair_that_lost_its_path_in_a_silence_misses_little_of_the_next_press`.

**Cost.** A pulse each way, on the second question and its answer.

**What remains.** In a camp of over 13 the roll is answered only by a no, so silence shows nothing, and the gap is 2 to 3.5 s (`bridged_camp`, marked).
A bulletin takes too long to name the talker, so only a roll that everybody answers could keep to 500 ms. That doubles a roll's packets, and was not tried.

**Beside it.** A forged multicast from a talker's address passed for one under a key that we lack, and stopped the search for a path to that talker.
The search's former members found that, in `bridged_returner`. It now explains only the stall of a stream that came by multicast.
