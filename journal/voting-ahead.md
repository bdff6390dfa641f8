# Counting votes at the entrant, and voting ahead

Area: membership. Status: decided.

Figures are in ms, from `lab sim --computing 1` unless they are said to be real. Causes were read from a scratch build that printed every datagram's frames.

## The problem

A join took five trips, and its request might first wait for the view in flight. In `busy_call` a vote takes 72 and seven begin in a second, so half of all requests waited.
The ten slowest of a run were all alike: 35 for the knock, 60 to 75 of waiting, 72 for the vote, 40 for the certificate, and 50 to 70 for audio. That is 276, and the bound is 225.

In `leader_lost` the first phase began 205 after the death. The heir first recounted the vote in flight, and the entrants were proposed at 270.

## The options

| Option | Verdict |
| --- | --- |
| Withdraw the proposal for a larger one. That is safe if a certificate needs its proposer's vote, cast last | Not built. It restarts the first entrant's vote, so it only halves the wait, and nobody else could count |
| All voters count, and vote on the next at once | Not built: 2,000 packets a view |
| Round 0 needs a watcher's vote, so that two watchers are a first phase | Not built. It saves 35, and a watcher's death would stall a vote |
| An heir proposes with no first phase, to those who have yet to vote | Not built. If both proposers die, a bare majority cannot tell which won |
| **Entrants, talkers and the heir count; and the leader proposes two views ahead** | Chosen |

An earlier try at the last was taken out again. At `b18a16a3` it took the p95 from 264 to 218, but the p99 only from 312 to 306, and the model knew nothing of it.

## Why it is safe

A copy leaves after the same write as the vote, and any quorum of votes in one ballot is a certificate, whoever adds them up.

Each view keeps its own single-decree Paxos under its hash, and a vote ahead is round 0's, cast early. What ends is that a vote in a view shows that view to be chosen.

| What relied on that | Now |
| --- | --- |
| A jump | A step that gets votes ahead is marked, and the view's hash covers the mark. A jump counts no votes for up to two marked steps at its start. The earlier try had no mark, so every jump of a large call was two steps longer, on radios too |
| A closing | It rules out an unfinished list with an eighth of the seats to spare, which is all that votes ahead may change. So a call in which nearly half are strangers may need a Regroup where it did not. Its signers retire for two more views |
| A restart | The votes ahead are an item of the record, and become the saved vote as their views are replayed |
| The model | `Pipeline` in `muster-model` has three real voters, up to four views, a rival, jumps and a restart: 1.2 million states. It forks if votes ahead are not taken along. Its lists do not change, so the eighth is only argued |

The model's first run found a fork. The voter had left it to its caller to check that the view under a vote ahead is the one that it last voted for. The product's caller did check. The voter now does too.

## What hid the gain

The first build had a p50 of 177, where four trips are 150. Each row includes those above it, and is one run on each of the seeds that were traced.

| Seen | Cause | Change | `busy_call`: p50, p99 |
| --- | --- | --- | --- |
| | | Before | 196, 276 |
| | | Counting and voting ahead | 177, 273 and 259 |
| One listener was 150 late | It was a certificate behind, and threw away a proposal that seemed three deep. Or it had just healed, and no broadcast went to it until it was in touch. Or it lost a shard | Such a proposal waits. The leader feeds whom it has just served. One more shard | 177, 222 and 251 |
| Joiners had their seats 40 after the quorum, as before | Their download is 4 to 6 KB, and an unproven address gets 4 | An address that the device has proven before gets 16 KB, once | 150, 259 and 219 |

A newcomer whom the leader has never seen still waits for its echo, and gains about half as much from counting.

| A leader's death | Change |
| --- | --- |
| Silence was believed after 95 | With room the watchers get a beat every 20, and believe 55: both must lose two in a row |
| The second watcher's word came a trip late | It left in the datagram of a vote, with the status from before |
| Two first phases | The heir has counted, and sends those certificates with its first phase. Sponsors always copy requests to it |
| 600 with no hub | The stand-in was a leaver, whom the vote in flight removed. Such a member goes last |

The first phase now begins about 110 after the death.

## Room

All this costs a quarter to a half more packets. The earlier try timed its quorums to prove room. This one asks that the proposer has seen no cap, queue or neighbour for a minute, that at most four members are thin or behind a backhaul, and that a third have been seated for 2 s.
Without the last two, `found/too_many_half_on_one_radio` had a median p99 of 7,800 on twelve seeds, against 5,700: its leader is on a wire, and its call forms in 300 ms.

## Where it ended

| p99 | Before | At `6c922e89`, seeds 801 to 808 | Bound |
| --- | --- | --- | --- |
| `busy_call` | 299 (278-352), on other seeds | 252, 203, 222, 212, 224, 306, 219, 205 | 225 |
| `leader_lost` | 473 (397-576), on other seeds | 287, 261, 306, 330, 261, 308, 291, 306 | 300 |

`busy_call` then sends 15,200 packets a second. It sent 10,900 before, and 13,200 before the last spare shard and others' changes. Counting and voting ahead were not measured apart this time.

With real processes at `7a1780be`, on seeds 4321 to 4323, `leader_lost` had a p99 of 330, 326 and 350, where it had had 431 to 464. The p50 of `busy_call` fell from 205 to 168,
but **its p99 did not fall:** 467, 295 and 320, where other seeds had given 280 to 332. Those runs were not traced. `--computing 2` has the same p50, and a p99 of 277, 253 and 336 on the same seeds.
In the first two, most of the slowest were heals that saved their view 65 to 120 after it was chosen, probably while checking the certificates of their jump. In the third, nothing was proposed ahead after 28 s.
A leader that takes one stall for a queue has no room for a minute, which would explain that. Neither guess was checked.

## What is left

- A ticket whose issuer has just died reaches the lab's joiner 100 late. That is about one join in 200, and takes 250.
- Two members whose site labels collide by chance were taken for a site, and each was sent to the other: 400 to 3,200. `a2a2d550` ended that, after the real runs above.
- Calls of up to 16 neither count nor vote ahead. Counting would save them a trip too, and was not tried.
