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

Nothing changes in the first 15 s. A shorter time was not tried, since a call is meant to go on with syncs of several seconds. Each of these has a marked test.

- Whoever restarts then is told after about 20 s, and not 3: `they_are_told_within_3_s_though_it_has_only_just_begun_to_hang`.
- An expulsion that is proposed then freezes the call: `one_that_comes_before_the_hang_is_noticed_does_not_freeze_the_call`. So does [a return](full-disk-returns-and-freezes.md#what-that-missed).
  In both the people are told once the hang is noticed.
