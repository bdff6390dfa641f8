# The lab told a returner to stop talking before its wait could end

Area: testing. Status: fixed.

**Found by** a study of the heal (a model), from waits of 41 to 43 s in [four runs of the fleet](../where-the-time-goes.md#the-third-table).

**How it showed.** A returner had its seat within a second, but its wait lasted until the roll call at the run's end. In a call of 24 with four heals, 5 of 160 simulated seeds had a wait of 5 to 24 s.

**Cause.** Two are cut off together. After the heal the second hears the first in their old view, so the director ticks it off. The first is then seated a view before the second, and rightly sends it nothing meanwhile.
The director has it stop talking, but the checker counts only frames from the seat on. So nothing ends the wait until it next talks.

**Fix.** When a returner has its key, whoever has heard it so far must hear it again. Each *heard* carries the time of its frame's capture, so one that was already on its way does not count either. The checker is unchanged.
None of those 160 seeds now has a wait of over 2.5 s. A returner talks a little longer where its side is slow, which is no kinder to the product.

**Test.** `a_returner_talks_until_its_own_side_has_heard_it_from_its_new_seat`, which failed without the fix. It rests on one seed, so a change of timing can blunt it.
Five directed scenes failed to show the fault: the second's knock must be late while its voice is not, and a scenario cannot slow one without the other.
