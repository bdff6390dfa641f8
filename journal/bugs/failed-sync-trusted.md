# After a failed sync, the log and `enrol` trusted what memory held

Area: storage. Status: fixed.

**Found by** the last tester of the operator's tools, on a real ext4 whose writes failed for some seconds.

**How it showed.** The peer said that its log had recovered. After a reboot four visits were gone, and `muster log` exited with 50. A rerun
of `enrol` said "4 unchanged" of cards that `init` then refused.

**Cause.** Linux reports a failed sync once, and counts those pages as written. They still read as sound, and the next sync succeeds.

**Fix.** The log keeps its lines until a sync has worked. After a failure it cuts the file back to the last good sync, and writes them
again. That replaces its fresh start in the same file. `enrol` removes each file whose sync fails.

**Tests.** `lines_whose_sync_has_failed_are_written_again` and `cards_whose_sync_has_failed_are_not_there_for_a_rerun_to_trust`.
`syncs_that_keep_failing_do_not_fill_the_log_with_repeats` allowed one fresh start, and now allows none.

**Cost.** While syncs fail, up to 4 MB are written again every 3 s. A peer that exits before the disk recovers still loses those lines.
