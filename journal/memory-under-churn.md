# Memory and work under churn

## The problem

Six real processes stayed in a call while five others came and went, at about 300 views and a text a second. A stayer grew by 1 MB a minute, and its CPU for each view rose from 9 to 59 ms in 25 minutes.

## What a heap profile and `perf` showed

After 12 minutes only 12 MB were live, and a process of that age held 31. So the first guess, a leak in the notes, was wrong.

| Where | How much | Bound | Change |
| --- | --- | --- | --- |
| Freed, and kept by the GNU allocator. The log's turnover takes a buffer of 8 MB, and the allocator then keeps anything smaller | Half of all | The largest that each thread has needed | Its threshold is fixed at 128 KB |
| The archive of steps | 3.1 MB | 8 MB, and the slack of each page | Pages keep no slack |
| Notes and lore | About 2 MB. `Courier::work` took 41% of the CPU | 1,000 of each | One walk finds the open notes. Those that are owed only to people who have gone are not. Lore is compared only when it has grown |
| Multicast DNS | 1.3 MB, and 12% of the CPU | 75 minutes of visitors | Its records last 2 minutes |

## Figures

One run each, on a machine whose load was three to eight times its cores. The first is a release build and the others are not, so the CPU figures compare only roughly.

| A stayer's MB, and ms for each view | At 1,700 to 1,800 views | At 4,100 to 4,200 | At 5,800 to 5,900 |
| --- | --- | --- | --- |
| 0.7.0 | 15; 15 | 27; 28 | 31; 33 |
| Only open notes are worked on | 15; 21 | 27; 35 | |
| The same run, in a process with the fixed threshold | 10 | 17 | |
| All of the above but the lore's | 10; 20 | 16; 31 | 20; 35 |

**Neither has been seen to level off.** Memory grows at a little over half the rate. Each part that was found has a bound, but the archive's is reached only after some 14,000 views, and the last run ended at 5,900.
The cost of a view is no better in these runs: `Courier::work` still took 39% there, 8 points of it in the walk that is left, and the roll call's lore 9%. The last two changes to that, of the lore and of three more walks, were not measured.
An index of open notes that the board keeps up would end the walk.
