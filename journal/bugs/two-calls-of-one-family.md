# A crash hung up the call that the person had joined, and kept a call of one

Area: storage. Status: fixed.

**Found by** the tester of the core, with real processes.

**How it showed.** Somebody who had regrouped was given a ticket for the team's call. After a crash their peer signed a leave there, and was live alone.

**Cause.** A ticket does not name its call's family, so the peer held both calls side by side. A restart takes two records of one family for a move that was cut short, and keeps the one with more regroups.

**Fix.** When a call goes live, the peer merges any relative that its person is in too. A frozen one or a call of one moves into the live one. Two with company merge in the usual order.

**Test.** `a_ticket_for_an_unknown_relative_leaves_one_call_which_a_restart_keeps` in `traps`.

**Cost.** None.

**The fix caused a bug,** which a tester found: the merged call kept the successor's mute, so a gateway that was restarted with a relative's ticket fell silent.
It is now muted only if both were (`two_calls_that_merge_are_muted_only_if_both_were`).

**What remains.** If the winner's people refuse a bar of the other call, the person stays in both, and a restart keeps one.
