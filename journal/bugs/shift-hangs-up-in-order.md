# A shift that hung up in the order in which it came froze the call

**Found by** the fourth tester of the core, with real processes.

**How it showed.** In a call of 30 on links of 100 ms, 24 hung up over 4 s, oldest first. The call made ten views that removed
nobody. The leavers exited after their 2.7 s, unrecorded, and the six who stayed were cut off for good. There was no fault.

**Cause.** A leader that hangs up hands over to the senior member. That heir has heard few members yet, so it holds back the
leaves, and only takes the lead. By then it had hung up too. The lab's leavers wait for hours, so the search saw only a slow call.

**Fix.** When three or more are leaving, the heir comes from the middle of the fittest. The junior would only move the fault to
those who leave newest first.

**Test.** `a_shift_that_hangs_up_in_order_has_each_leave_recorded_in_time` in `traps`.

**Cost.** The senior member does not lead after such a rush.

**Still open.** If the links went from 10 to 100 ms just before, no heir gets that far. Members outbid each other for over 4 s, as they did before the fix, probably because
they still go by the old round trips. `so_has_one_whose_links_have_just_become_slow` is marked for it.
