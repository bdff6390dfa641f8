# Fresh tablets that learnt the old notices froze a healthy call

Area: organisation. Status: fixed.

**Found by** a tester of the operator's tools.

**How it showed.** Four tablets that had only had `init` came on a channel, and learnt the organisation's past notices there.
Then a device was revoked, and another joined. The call stood still, and reported a false `cut_off`.

| Notices, and the delay of each sync | The join took | With the fix |
| --- | --- | --- |
| 1,200, 100 ms | 22 s | 2.5 s |
| 3,000, 30 ms | 17 s | 0.8 s |

With the fix, one run each, it takes as long as when the notices were given before the start.

**Cause.** Each page of 16 notices was a job of its own for the disk's thread, with three syncs. Pages come at the network's
speed, and every vote waited behind them all.

**Fix.** Such jobs that stand next to each other in the queue are written as one. No job overtakes another, so a receipt still
follows the sync of all that came before it.

**Test.** `keeps_that_wait_together_are_one_write_and_overtake_no_other_job`.

**Cost.** None was seen. The simulator has its own queue, which still writes page by page.
