# A healthy call froze itself by seating returners whose disks were full

Area: membership. Status: fixed.

**Found by** the tester of the core, with real processes. The second release does it too.

**How it showed.** Two members voted two dropped ones back in, unasked, and were cut off until a disk was freed or somebody regrouped. One full disk did it to a call of one.

**Cause.** Every entrant counted as a future voter. A returner often does not know of its full disk itself, until it tries to save the views that it has missed.

**Fix.** Where the other sound disks would be no majority of the new list, a returner is seated only once it has saved the newest view. If its write fails it is
told `not_possible`, and gets its seat when its disk has room or somebody else has joined.

**Tests.** `two_that_return_do_not_freeze_a_call_of_two` and `one_that_returns_to_a_call_of_one_waits_for_room_or_for_a_third` in `traps`.

**Cost.** Until then it is off the air, where it used to talk in a frozen call. Any return to a call of one takes about a round trip longer, or half a second
with an empty disk. A newcomer's full disk can still freeze a call of one, and so can [a follower's](full-disk-cannot-move.md#a-follower-freezes-a-lone-regrouper).

## What that missed

**Found by** the tester who tried to break it.

Of several who returned within milliseconds, the first had yet to find their disks full, and counted as sound for the last. A seat now counts
for that only once it is taken and, if it is new, saved (`three_that_return_one_after_another_…`).
Two who entered in one view were each reckoned as the only one, so those who asked first now count too (`returners_who_enter_in_one_view_…`).

**Two more ways.** A call of one that restarted went on in a successor, which seated the full returner as if it had followed a regroup, and froze. A first try told the two apart by the closing's trail, and failed.
Now a signer remembers that nobody asked for this successor, and the returner says there what its own branch has found of the disk.
The test is `one_that_returns_does_not_freeze_a_call_of_one_that_restarts`.

A disk that hung stalled a small call too. The leader waited 500 ms and four round trips for the returner's save, and then seated it, since one with an empty disk has nothing to save and looks the same.
The returner first calls its disk troubled after 600 ms. The wait is now 850 ms, and lasts while that flag stands. The price is 350 ms more for an empty disk that returns to a call that would need its vote.
The test is `one_that_returns_with_a_disk_that_hangs_does_not_stall_a_call_of_one`.

## Newcomers did it too

**Found by** the last tester of the core, with real processes. The second release wedges too, and says nothing.

**How it shows.** Two with sound disks seat a newcomer whose disk is full, and then another. The call is cut off until people regroup. Three do it to a call of three.
Such a newcomer was also heard while its own peer said `joining`.

**Cause.** Only the dropped must show that they can save, and whoever has hung up is a newcomer. A full disk [counts for a newcomer's seat](full-disk-keeps-newcomers-out.md) on purpose.
A speaker does not wait for its disk, and now a newcomer's status does not either.

**Tests.** `two_newcomers_whose_disks_are_full_do_not_freeze_a_call_of_two`, `the_second_of_them_is_told_and_gets_in_once_it_has_room`, `nor_do_many_who_come_at_once` and `a_newcomer_whose_disk_is_full_is_not_heard_while_it_is_shown_as_joining`.

**Fix.** A newcomer tries a small write as it knocks, and again for as long as that fails. It is held back like a returner only where the list already has a full disk and would need its vote.
With no full disk seated, nobody waits for the trial.

**Cost.** One more small write for each join. A call of one still seats such a newcomer, since the two would otherwise have nobody to talk to.
