# A shift that hung up in the order in which it came froze the call

Area: membership. Status: partly fixed.

**Found by** the fourth tester of the core, with real processes.

**How it showed.** In a call of 30 on links of 100 ms, 24 hung up over 4 s, oldest first. The call made ten views that removed
nobody. The leavers exited after their 2.7 s, unrecorded, and the six who stayed were cut off for good. There was no fault.

**Cause.** A leader that hangs up hands over to the senior member. That heir has heard few members yet, so it holds back the
leaves, and only takes the lead. By then it had hung up too. The lab's leavers wait for hours, so the search saw only a slow call.

**Fix.** When three or more are leaving, the heir comes from the middle of the fittest. The junior would only move the fault to
those who leave newest first.

**Test.** `a_shift_that_hangs_up_in_order_has_each_leave_recorded_in_time` in `traps`.

**Cost.** The senior member does not lead after such a rush.

**What that missed.** Only a handover chose from the middle. Wishes, takeovers and the next view's leader still went to the senior. The election's one order now has the rule, and a nominee waits for
its probes instead of proposing a view of nothing. On steady links of 100 ms the slowest leave fell from 1,458 to 799 ms.

**Still open.** If the links went from 10 to 100 ms just before, leaves take 2.5 to 5.0 s on twelve seeds. Only the old leader's links were in use, so an heir's links have the old delays. It times out early, and takes the longer route for a queue.
`so_has_one_whose_links_have_just_become_slow` is marked for it.

[A patch](../outgrown-delays.patch) has an idle link forget its delays once all others have become far slower. With it the slowest leaves took 1.26 to 2.17 s, and the marked test passed.
But it failed `a_network_that_is_poor_everywhere_is_seldom_relayed_but_a_cut_in_it_is` and about four scenarios of `found`, so it was left out. It no longer applies cleanly to `link.rs`.
Acting only on steady samples, with no loss, cap or shared air, was not tried.

A trace of packets shows a second cause. The heir sends its commit of 3 kB to the 29 others over 600 ms, as if a queue stood. Sending the proposal ahead of its commit might record the leaves in time, but would put the keys further behind. It was not tried.
