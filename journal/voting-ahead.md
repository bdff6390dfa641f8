# Counting votes at the entrant, and voting ahead

Both were built, and neither is kept.

## The problem

A join takes five trips, and its request may first wait for the view that is in flight. In `busy_call` a vote takes about 75 ms and
seven begin in a second, so half of all requests wait. The p99 was 316 ms, and its bound is 225.

## The options

| | What it does | Patch, against `b18a16a3` |
| --- | --- | --- |
| Counting | Each voter copies its vote to the entrants and talkers, who make the certificate themselves. That saves a trip | `counting-at-the-entrant.patch` |
| Counting and voting ahead | The leader also proposes seats on top of the view in flight, two deep at most | `voting-ahead.patch` |

Both cost packets, so they act only while one of the proposer's last eight quorums came as promptly as on a wire.
The figures are from `lab sim --computing 1` on seeds 101 to 104, in ms. The p50 is the runs' median, and the others are pooled.

| | `busy_call`: p50, p95, p99 | Packets a second | `leader_lost`: p50, p95, p99 | Packets a second |
| --- | --- | --- | --- | --- |
| Neither | 197, 264, 312 | 10,015 | 205, 329, 459 | 8,045 |
| Counting | 187, 261, 306 | 11,256 | 185, 297, 439 | 9,593 |
| Both | 179, 218, 306 | 12,070 | 177, 295, 428 | 10,340 |

One run's p99 varies by about 25 ms either way. Neither patch was measured on a radio or with real processes.

## Is it safe?

**Counting is.** A copy leaves after the same write as the vote, and any quorum of votes in one ballot is a certificate, whoever adds them up.
The leader may die before it has done so, but so it may after telling one member.

**Voting ahead is not proved.** Each view keeps its own single-decree Paxos, and a vote ahead names its parent's hash, so no two lists of one number
both follow from chosen ones. But today a vote in a view shows that the view was chosen, and that would end. A whole certificate could rest on a view that lost.

| What relies on it | What the patch does | What is missing |
| --- | --- | --- |
| A jump, which believes a view that a majority has voted on top of (promise 1) | It ignores the first two certificates, in lists of 16 or more | Every jump is two steps longer, also on radios, where nobody votes ahead |
| A closing, which must rule out that an unfinished list went on (promises 1 and 4) | It wants an eighth of the list as a margin | A roll names only a signer's first vote. Calls that can close today could not |
| A restart, which reads back its last vote (promise 3) | The votes ahead are saved with it | No test restarts between two of them |
| `muster-model` | Nothing | It never votes ahead, and its lists are too short to |

Reading the code found no hole. That is less than every other rule of the vote has had.

## Why neither stays

The number that counts is the p99, and it did not move: 6 ms, for 12% and 20% more packets. The slowest joins were slow before they were proposed,
for [other reasons](convoys-and-tails.md#the-tails). The half of voting ahead that had landed without a proposer was taken out as well, since jumps and closings paid for it.

The p95 shows what is left on the table. With every other tail gone, the p99 would be near 265 ms without voting ahead, and near 220 with it. So the bound of 225 needs it,
and the model should learn of it first.
