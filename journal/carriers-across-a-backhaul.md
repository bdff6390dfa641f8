# Who carries a view across a thin link

Area: transport. Status: decided.

## The problem

In `field/backhaul_storm` six of sixteen restart, and the vote needs nine of the ten who are left. The proposal crosses a link of 500 kbit/s once, shard by shard, through the seven outside. Three of those are
dead, which the leader does not know yet. So the voters there were short of shards, asked each other in vain, and then each fetched across the link. Loss from the full queue raised the parity, until a
certificate of 139 bytes crossed as 9 kB.

## What was tried

Seeds 1 to 32, which makes a count good to about three either way.

| | Break promise 5 | Meet every bound | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Before | 2 | 17 | 714 | 1,287 |
| A: ask no more for shards once the view is whole | 3 | 19 | 696 | 1,287 |
| A, less parity | 7 | 19 | 763 | 1,262 |
| A, restarts wait 30 ms for each other | 8 | 12 | 491 | 1,525 |
| B: A, and a certificate crosses once | 6 | 18 | 606 | 1,272 |
| B, those outside fetch from their seniors | 3 | 20 | 709 | 1,253 |
| B, shards cross at 350 kbit/s | 4 | 18 | 770 | 1,269 |
| C: B, ask the sender across the link first, and no entrant carries | 5 | 24 | 787 | 1,165 |
| C, with that pace and a cap on parity | 6 | 20 | 798 | 1,170 |
| D: C, that cap, no full crossing for late repeats, and carriers who have just been heard | 2 | 24 | 707 | 1,198 |
| **D, and a restart waits for word from two who could carry** | **1** | **27** | 511 | 1,173 |
| The same, and fetching from seniors | 2 | 22 | 452 | 1,126 |

The plain wait lost again, as it had [before](sites.md#the-rest-of-the-storm). One large proposal through dead carriers is worse than two small ones. It pays once the wait is used to find the living.
Pacing looked like the root of it and gained nothing, so no estimate of a backhaul's rate was built. A and B are within chance, and were kept because the traces showed the bytes that they save.

## The last second

The p99 had hardly moved. One who had restarted was referred to a member on its own side, and then asked the leader again, 380 ms later. It doubted any source that was junior to its *last life's* seat.
Without that, seeds 1 to 24 give 850 ms (526 to 1,629), and 22 meet every bound.

## The swarm

The slowest of `field/swarm` had knocked only at the leader, just before it died. Such an entrant now knocks at a second member with its first repeat. On a channel, one that has no view
gives up a silent sponsor as soon as others write to it. On seeds 1 to 4 the p99 went from 1,248 ms to 1,194, which four seeds cannot tell from luck.
