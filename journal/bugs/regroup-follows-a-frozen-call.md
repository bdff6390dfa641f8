# A Regroup that follows a frozen call is spent on it

**Open. Found by** the check from outside, in a storm with old disks.

**How it showed.** After a blackout, one of three came back with a record from five closings before, and another from three. All were told. The first one's `regroup` waited 10 s and exited with 13.
The others then regrouped, and it stayed outside until a second `regroup`. The manual promises that one act each is enough.

**Cause,** from the simulator's timeline. A trail covers four closings, so that member is only offered the newest call, and cannot sign for it. Its Regroup follows that offer. The call is frozen, so it neither seats
the member nor turns it away, and the act lapses.

**Not tried.** To start a successor when the act lapses. [A Regroup that outlived its cause](../../crates/lab/tests/found/stale_regroup.toml) has started calls unasked before, so that is no small change.

**Test.** `one_regroup_each_is_enough_for_old_disks_that_are_many_closings_behind` in `traps`, marked.
