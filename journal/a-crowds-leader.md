# What a crowd's leader computes

Area: speed. Status: decided.

## The problem

A call of 500 is limited by its leader's computing. [An earlier profile](the-cost-of-a-view.md#a-crowds-leader) found that no function stood out, but it was flat, and so had most of the time in maps and the allocator.

In the simulator the leader is under 5% of the samples. So a scratch build named its thread after the peer and the second, and a timer took the stack only while the leader ran.
The call has 360 members on wide links. It forms, has twenty changes a second for 2 s, loses 100 members in a split, and gets them back.

## What grew faster than it must

| Work | How often | Mend |
| --- | --- | --- |
| Planning the bulletins: sorting all sites, and two look-ups for each seat | For each vote, knock and status | The plan stands until the next survey, or until a [glance](glances.md) finds what a bulletin might say |
| Thinning and deflating the tree | For each entrant | The last Welcome is kept. Those who enter together mostly lack the same leaves |
| Counting who could still answer a query, with a look-up for each | For each message, even with no query open | Only once a query is old enough to be given up |
| Working out whom the answers would drop | For each message | Once a majority has answered, and until they drop somebody |
| Giving every link its role | For each knock | Only the knocker's |

## What each gains

Milliseconds of the leader's time, in one run each, on a busy machine. Changes to the links and to signatures landed between the two builds, so **only the rows are these mends' own.** The last mend of the query came after both.

| | Forming, from 128: 8 s | 14 views of churn: 3 s | 100 return: 2 s |
| --- | --- | --- | --- |
| Bulletins | 176 → 56 | 176 → 51 | 85 → 27 |
| Welcomes | 432 → 39 | 56 → 48 | 119 → 9 |
| The query | 76 → 5 | 71 → 4 | 36 → 2 |
| Roles | 35 → 3 | 15 → 1 | 14 → 1 |
| All of the leader's time | 2,171 → 1,543 | 1,644 → 1,409 | 896 → 511 |

Under churn few enter in one view, and each lacks other leaves, so the kept Welcome gains nothing there. The simulator charges for none of this, so its waits cannot show the gain. **No real call of 500 was played.**

## What stands in the way

Under churn, two fifths of what is left is the MLS commit and the adding of votes. Surveys are 7%, the sweep of the links 5%, and handing out shards 5%.
In the split, the evidence for the drop took 116 ms. By reading, it is added up again whenever more answers would drop more.

At rest the leader of 500 took 38 ms a second, and a member 5. Under churn a member took 65, a fifth of it in following commits. So 500 members need over 30 cores then, and on one machine they are the limit as much as their leader is.

After each turn a branch also asks of every member whether it may still hear, which is 2% of both. A shortcut would have to know every reason to shut somebody out, and one omission would be a leak. It was not built.
