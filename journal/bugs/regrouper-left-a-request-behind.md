# Somebody who opened a call while asking at another froze that one

**Found by** a tester (a model), with real processes: six regrouped within half a second, and in 4 tries of 55 one of them stayed `cut_off` beside the rest. 0.6.0 does the same.

**Cause.** A peer with no record had just been led to a lone founder's call, and had knocked there, when its person tapped Regroup. It opened a call, and retired from the other.
The founder granted the request. A retired branch takes no seat, so that call of two had no quorum, and a frozen call merges with nobody.

**Fix.** A branch that has asked for its first seat is not retired, but withdrawn, like any trial that is given up. It takes the seat, votes, is never heard there, and leaves.

**Test.** `six_who_regroup_at_once_end_in_one_call`, in `stuck`, failed on 32 seeds of 200, and now on none. Its usual 24 hold three of those.

**Not changed.** A peer that is led from one door to another still closes the first branch, though a knock there may be under way. No run has shown harm from that.

**Cost.** None that was measured.
