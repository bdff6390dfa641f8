# Somebody who opened a call while asking at another froze that one

Area: merging. Status: fixed.

**Found by** a tester (a model), with real processes: six regrouped within half a second, and in 4 tries of 55 one of them stayed `cut_off` beside the rest. 0.6.0 does the same.

**Cause.** A peer with no record had just been led to a lone founder's call, and had knocked there, when its person tapped Regroup. It opened a call, and retired from the other.
The founder granted the request. A retired branch takes no seat, so that call of two had no quorum, and a frozen call merges with nobody.

**Fix.** A branch that has asked for its first seat is not retired, but withdrawn, like any trial that is given up. It takes the seat, votes, is never heard there, and leaves.

**Test.** `six_who_regroup_at_once_end_in_one_call`, in `stuck`, failed on 32 seeds of 200, and now on none. Its usual 24 hold three of those.

**Cost.** None that was measured.

## The same with no tap

The first fix left one way open, since no run had shown harm from it. Within minutes another tester (a model) did: about 1 plain start of a channel in 170, on a loaded machine.
Two opened a call at once, and a newcomer who had knocked at one was led to the other. It closed the first branch, whose founder then seated it.

**Fix.** On a channel that branch is withdrawn too, if a member has taken the request and may be alone. To withdraw from every one turned `left_call_gains_a_companion` red on two seeds, with gaps behind its full backhaul. A ticket's is still closed: it is led on by a successor's answer at a gate where nobody took the request, and that is so common that a second of knocks would cost more.
A ticket that names several doors could still meet both, which was not tried.

**Test.** `a_newcomer_who_is_led_to_a_rival_does_not_freeze_the_founder_whom_it_asked_first` was seen to fail on every seed. Its first form passed without the fix: a founder seats nobody whose link has not answered.

**Cost.** Such a newcomer knocks at the first call for a few seconds more.
