# A silent member passed over the one offer that led anywhere

Area: transport. Status: partly fixed.

**Found by** seed 6 of `a_silent_member_behind_a_one_way_cut_is_not_dropped`, on a new deal. The code from before dropped somebody on 5 of 400 fresh seeds, so a third of all deals of its forty were red.

**How it showed.** Nobody talked, and only one member still heard peer 1. That one offered itself twice, among five who heard nothing of peer 1. Peer 1 tried only the quickest offers, and was dropped 1.2 s after the cut.

**Cause.** Each offer is tried only if offers keep coming *and the peer has been heard directly since the first*. A hub that has lost a silent member sends it nothing in that time.

**Fix.** It is enough that they keep coming. That holds only in a small call with room, as before.

| Drops of somebody in reach | `one_way_in_silence`, of 800 | `one_way_in_silence_far`, of 200 |
| --- | --- | --- |
| Before | 3 | 9 |
| **With the fix** | 0 | 8 |
| And each offer is tried after 70 ms, and not after a timeout | 0 | 13 |

Three against none could be chance. On slow links nothing is gained, and that stays a known issue.

**Test.** There is no directed one. Another change dealt seed 6 away before the fix could be tried on it, so the table is all the evidence.

**Cost.** In a small call, one challenge for each offer from the second round of a search that has found no way. It was not compared on the seeds of the fault search.
