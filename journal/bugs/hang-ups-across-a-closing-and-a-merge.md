# After a closing, a merge could not tell which came first: a hang-up, or a seat

Area: merging. Status: fixed.

**Found by** a tester (a model), with real processes.

| How it showed | Test, in `crates/lab/tests/secrecy/answers/leavers.rs` |
| --- | --- |
| Somebody hung up in a regroup, which then had a closing. The merged call listed them as dropped, and seated them on a cancelled ticket | `a_hang_up_holds_through_recoveries_and_then_a_merge` |
| Somebody hung up on one side, joined the other and crashed there. After a blackout the merge struck them: they were off the roll call, and stayed cut off | `a_merge_strikes_nobody_who_has_rejoined_since` |

Both failed before the fix, the first in the one form that it had then. The file's other tests were written with it.

**Cause.** A successor's first view lists no leavers, and all its dropped as of view 0. A merge compared the numbers in the two newest views.

**Fix.** Whoever goes on into a successor saves what the parent's view said of each device: the call and view of its hang-up, or of its last seat. One function says whether such a point is from before two calls parted.
A scout has the hang-ups from its own record. For a last seat that the winner's view has forgotten, it asks the winner's members. If four in turn do not know, it strikes, as before.

| Other rule | Why not |
| --- | --- |
| Keep both in the successor's first view | That view is computed from the signed roll. Saved closings and logs would no longer verify |
| Do so only for a rump | A first attempt. A majority's closing loses the same facts |
| Strike nobody when in doubt | Any blackout in the winner would undo every hang-up in the loser |

**Cost.** About 50 bytes of record for each such device. Two messages, sent only in that case, where the strike comes a round trip later.

**Still open.** Only those who were there at the closing or the regroup have these facts. If all of them have gone, a merge goes by the views alone. `nor_once_the_signers_of_the_recovery_have_lost_their_disks` is marked.
Members could hand the facts on to each entrant, but that is a new message in every call that has had a closing. It was not tried.

**Since 0.8.0** all this is gone. A hang-up names [a stay](../stays.md), so nothing has to be put in order, and that test passes.
