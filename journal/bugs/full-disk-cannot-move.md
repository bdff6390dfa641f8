# A member with a full disk lost its audio when its call moved

Area: membership. Status: fixed.

**Found by** a tester, with real processes on a full `tmpfs`.

**How it showed.** It talked on through any number of views. But after a closing, a merge, the others' regroup or its own restart it was off
the air until its disk had room. For the regroup that was worse than the last release.

**Cause.** A call was shown, and spoken in, only once a view that seated this life was saved. And `regroup` refused such a device even to follow.

**Fix.** Once a write has failed, whoever was a member of the call or of a relative is on the air in the newest view that seats it.
It may follow a regroup, but still founds none. A newcomer still waits for its disk.

**Why the disk promise holds.** No `view` event tells of such a view: `CallStatus::saved_view` is the one way to a report. The device casts no vote, and
its keys are those of a new incarnation. A restart returns to the newest record that it did save, which stays until the successor has one. Bars have room set aside, and
a wait for a press is carried in memory, and written with the first record.

**Tests.** `full_disks` in `traps`: a closing, a restart, two regroups and a merge. Each also requires that no view is reported before the disk has room.

**What that fix broke,** as the tester who tried to break it found. The old record was deleted at the move, so a crash left no call saved
(`it_comes_back_from_a_crash_…`). And a follower whose own seat took the successor's quorum never moved there (`it_follows_a_regrouper_who_is_still_alone`).

**Cost.** If it follows a regrouper who is still alone, that call is frozen again, and the next newcomer needs another regroup.

## A follower freezes a lone regrouper

Testers met that cost twice more. It stays: both are told, the others' call is offered, and a second Regroup works
(`the_regrouper_whom_it_has_frozen_is_told_and_a_second_regroup_will_do`). The same holds if half of a larger successor have full disks.

| Way out | Why not |
| --- | --- |
| Keep the follower unseated | Its Regroup would then give it nobody to talk to |
| Let it vote unsaved in a call of two, as an empty disk breaks a tie | The seat keys would make that safe. But "a disk that fails has no vote" would no longer be one rule |
| Move both on to the others' call unasked | Nothing may happen unasked beside a frozen call |
