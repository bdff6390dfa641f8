# A disk that hung wedged a call that said it was live (partly fixed)

**Found by** the last tester of the core, with real processes. The second release does it too.

**How it showed.** One member's write neither failed nor ended. Two of five then restarted, and stayed outside, untold. Everybody was refused `regroup`, since the call
"still has its majority". In a call of three, an expulsion that needed that member's vote kept every newcomer out.

**Cause.** Only a write that returned an error took a seat out of the quorum.

**Fix.** A write that has been pending for 15 s counts as failed until it ends, and all that holds for a full disk applies. The time for which the process sleeps is not counted.

**Tests.** In `traps/full_disks.rs`: `a_disk_that_hangs_counts_as_failed_after_15_s_…`, `two_who_restart_beside_a_disk_that_hangs_are_told_and_can_regroup`,
`an_expulsion_waits_for_a_disk_that_has_hung_…` and `a_sleep_in_the_middle_of_a_write_…`.

**Cost.** A disk that takes over 15 s for a write casts no vote meanwhile. The warning asks whether the disk is full. The wire is unchanged.

## Still open

A shorter time was not tried, since a call is meant to go on with syncs of several seconds. In the first 15 s people are [told that the call is stalled](../one-clock.md), and can regroup.
But an expulsion that is proposed then freezes the call: `one_that_comes_before_the_hang_is_noticed_does_not_freeze_the_call`, marked. The leader could hold it back while a member that it needs has yet to save a view that is 2.5 s old.
