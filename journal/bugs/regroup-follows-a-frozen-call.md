# A Regroup that followed a frozen call was spent on it

Area: merging. Status: fixed.

**Found by** the check from outside, in a storm with old disks.

**How it showed.** After a blackout, one of three came back with a record from five closings before, and another from three. All were told. The first one's `regroup` waited 10 s and exited with 13.
The others then regrouped, and it stayed outside until a second `regroup`. The manual promises that one act each is enough.

**Cause,** from the simulator's timeline. A trail covers four closings, so that member is only offered the newest call, and cannot sign for it. Its Regroup follows that offer. The call is frozen, so it neither seats
the member nor turns it away, and the act lapses.

The Regroup was meant to start a successor once it had been in vain. But each answer with a trail replaced the attempt by one that had no person behind it.

**Fix.** A trail does not displace a Regroup. The search then found the same with a merge (seed 7200002535): a thief answered for the original, the successor set out to merge and froze, and a Regroup toward the same branch
counted as part of that merge. A Regroup now takes over whatever attempt is under way.

**What that uncovered.** A Regroup that took over a ticket's attempt founded a successor, and the frozen call was never offered it: the abandoned attempt kept its founder in touch there, so nobody looked for it.
`lab_released_member` failed on 7 seeds of 24. Giving the founder that call's addresses left 2. A successor now also looks for members who are in touch but leaving, which left none of 32, without the addresses.

**Tests.** `one_regroup_each_is_enough_for_old_disks_that_are_many_recoveries_behind`, and `regroup_lost_in_a_merge`, which failed on 8 seeds of 16 and now on none of 48.
