# A thief's word was taken for an ancestor that the charter no longer listed

Area: secrecy. Status: fixed.

**Found by** the fault search, at seed 172003604. It broke `one_view`.

**How it showed.** A cut-off member followed an offer of a call five moves back, and took a forged view 6 of it. It was never seated there, and sent no frame.

**Cause.** An ancestor must prove itself from the view at which we parted. But a charter lists only the original and the last three. An
earlier one passed for any other relative, where [a mover believes whoever of its own list leads it there](../../docs/design/security.md). The thief had
the disk of a member who was listed as dropped, and not barred.

**Fix.** A peer keeps the partings that fall off its charter, up to 64, in the call's record, and demands the same proof for them. The first fix held them only in memory,
so a restart undid it.

The search found a third form at seed 196012245. A member merged into a sibling call, and its partings were kept only on a move to a descendant. So a thief who was listed there as dropped
could show it a forged view 2 of its own ancestor. Again it had no seat there. Every move now keeps them, with the parting from the call that is left.

**Test.** `thief_poses_as_a_remote_ancestor` and `thief_poses_as_a_call_left_by_a_merge` in `found`, and `the_parting_from_an_ancestor_that_fell_off_the_charter_outlasts_restarts` in `traps`. The second looks at the disk,
since the lab's thief lies to a restarted peer only about calls that its charter lists.

**Cost.** One more kind of item in a record, of 30 bytes for each such call. For whoever joined later, such a call is a relative like any other, and its first view is the word
of whoever shows the way: that device has nothing else to check it by.
