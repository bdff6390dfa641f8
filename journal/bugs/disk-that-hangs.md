# A disk that hung wedged a call that said it was live

Area: storage. Status: fixed.

**Found by** the last tester of the core, with real processes. The second release does it too.

**How it showed.** One member's write neither failed nor ended. Two of five then restarted, and stayed outside, untold. Everybody was refused `regroup`, since the call
"still has its majority". In a call of three, an expulsion that needed that member's vote kept every newcomer out.

**Cause.** Only a write that returned an error took a seat out of the quorum.

**Fix.** A write that has been pending for 15 s counts as failed until it ends, and all that holds for a full disk applies. The time for which the process sleeps is not counted.

**Tests.** In `traps/full_disks.rs`: `a_disk_that_hangs_counts_as_failed_after_15_s_…`, `two_who_restart_beside_a_disk_that_hangs_are_told_and_can_regroup`,
`an_expulsion_waits_for_a_disk_that_has_hung_…` and `a_sleep_in_the_middle_of_a_write_…`.

**Cost.** A disk that takes over 15 s for a write casts no vote meanwhile. The warning asks whether the disk is full. The wire is unchanged.

## The first 15 s

A shorter time was not tried, since a call is meant to go on with syncs of several seconds. Meanwhile people are [told that the call is stalled](../one-clock.md), and can regroup.

An expulsion that was proposed then froze the call, since such a vote must be finished without its subject. A member now says when a write has taken 600 ms more than twice its last, and no expulsion counts on it meanwhile.
A disk that is only slow never says so for long. The test is `one_that_comes_before_the_hang_is_noticed_does_not_freeze_the_call`. A disk that hangs during that very vote is a lost majority like any other.
