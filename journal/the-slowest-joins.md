# What the slowest 1% of joins wait for

Area: speed. Status: measured.

**The four mends of the first table are not in the product.** They were built and measured on top of [the work on thin links](thin-waits.md), and stayed out with it. The first only undoes a cost of that work.
Counting and parity do not need it, but were left out when `found/deep_queue_40` failed beside them. [Their tests](the-slowest-joins-tests.patch) passed there, and were not seen to fail without them.
What [a true tablet](#a-true-tablet) needed is in the product. No figure here is of the product as it ships.

About 25 of the slowest waits of `busy_call` and `leader_lost` were read packet by packet, in the simulator at `--computing 1`. A run has 385 waits, so its p99 is the fourth slowest.
Hardly any waited for a view in flight, the disk, the Welcome or the leader's commit. Nearly all in `busy_call` were returns from a cut.

| What it waited for | Cost, ms | Mend |
| --- | --- | --- |
| The heal was found late. A bound on blind knocks let a whole one reach the leader only every 70 ms | 30 to 130 | The one watched door is exempt where there is room |
| Ten or more talked, so nobody counted votes, and the view got no spare shards. Some listener then lacked the certificate | 35, and 75 to 140 | Entrants count even then. A view that an entrant waits for gets parity for a risk of 1 in 5,000 at each listener |
| The returner spoke through relays that it had guessed as the cut began | 60 to 250 | When a large call is heard again after a second of silence, unproven relays are forgotten |
| A restarted leader knows no likely door, and both of its first two had hung up | 160 to 450 | With room it tries four |
| It came back within a few views of its drop. No jump may land on a view that seats it, so it followed twenty steps | 90 | **Not mended** |
| The issuer of a ticket had just died, and the lab asked another 100 ms later | 100 | Not mended: what the lab's people do stays. It is up to three waits in a run |

## What each gains

p99 in ms, pooled over seeds from 101, with BLS votes. The first row leaves out every mend, and each of the last two leaves out one. All have the simulator's changes below, and the allowance for stalls.

| | `busy_call`, 16 seeds | Each run's | Bytes a frame | `leader_lost`, 8 seeds |
| --- | --- | --- | --- | --- |
| None | 267 | 243 to 325 | 860 | 306 |
| All | **219** | 204 to 301 | 936 | 300 |
| Without counting and parity | 233 | 207 to 325 | 873 | 296 |
| Without forgetting relays | 227 | 210 to 314 | 936 | 300 |

"All" and those two rows also have [the lasting survey](the-cost-of-a-view.md), which did not ship. Without it the p99 was 230. So these differences of 10 are not much more than chance.
The knocks were not left out alone. Of the slowest 1.5%, 66 had been proposed late after a heal, and then 14, so most of the gain is theirs.
Of those in `leader_lost`, restarts were 9, and then 1.

**Parity costs 7% more bytes,** and takes `busy_call` further past its bound of 850 a frame.

## A true tablet

At `--computing 4` no view was proposed ahead. The leader stalled for 55 ms over a commit, took the round trips of that time for a queue, and had no room for the next minute.

- The simulator now tells a peer whose computing takes time what the driver would: how late it woke, when its datagrams really left, and when they came. It runs it in stints too.
  Alone, on one seed, that changed nothing: p50 281, and 7 views ahead, where the build before had 283 and none on another.
- It charges 2 µs a seat for a survey, and 1 for the rest of `advance`. That is the study's figure, split as the profile is. Runs in which computing is free are as they were.
- A round trip must now exceed the device's own recent stall too, to count as a queue. The leader then kept its room, with 130 to 165 views ahead in a run. Followers still take the *leader's* stall for a queue, and then copy no votes.

The p50 fell from 281 to 234 with Ed25519 votes, and to 255 without. The p99 is about 470, against a goal of 400. Restarts that check a long download lead that list, and then requests that wait for the busy leader.

## Why `leader_lost` stays at 300

Of its slowest 1.5%, 36 of 42 were joins that were proposed late. Those that were looked at had asked within about 50 ms of a leader's death, and a run has nine deaths. Such a join takes 100 for two watchers to miss their beats, 65 for the first phase, 10 for the commit, 70 for the vote and 45 for audio. That is 290.
Only one trip fewer would reach 270: an heir who proposes with no first phase. [That is not safe as the quorums stand.](voting-ahead.md#the-options)

## The last build

With every mend, no lasting survey, and Ed25519 votes while the leader is short of time. Simulated, on new seeds from 301. All runs kept every promise.

| | Seeds | p50 | p99, pooled | Each run's | Goal |
| --- | --- | --- | --- | --- | --- |
| `busy_call`, `--computing 1` | 12 | 150 | **267** | 235 to 272, and 1,169 | 225 |
| At 4 | 8 | 231 | **839** | 392 to 454 on five, and 1,027 to 1,529 on three | 400 |
| At 8 | 2 | 752 | **3,831** | 1,970 and 4,922 | 1,000 |
| `leader_lost`, at 1 | 8 | 146 | **304** | 268 to 334 | 270 |

That is worse than the 219 above, since [the simulated leader passes for starved](listed-votes.md#the-trigger-is-not-right) even at 1. In the runs of over a second some votes were slow. That showed with BLS votes too, and **is not traced.**

## Real processes

The same build against 0.7.0, in turn on 32 cores, on seeds 201 to 203. The two scenarios ran side by side. All runs kept every promise.

| | 0.7.0 | With every mend | Goal |
| --- | --- | --- | --- |
| `busy_call`, p99 | 374, 444, 429 | 298, 323, 574 | 225 |
| Its p50 | 200, 167, 180 | 168, 167, 212 | |
| Its views proposed ahead | **49**, 156, 141 | 147, 148, **11** | |
| µs of CPU for each frame played | 818, 866, 826 | 944, 907, 820 | |
| `leader_lost`, p99 | 335, 331, 287 | 330, 312, 277 | 270 |

No gain is shown. **In one run of three, of either build, the leader lost its room,** and the p50 was 35 to 45 ms higher. The allowance for stalls did not prevent that. It was [a member who had been paused](one-late-member.md).
That, and the stalls below, cost more than anything that the simulator shows.

## Not explained

In three of six earlier real runs of `busy_call` all joins of one half second took 400 to 700 ms: twice at 17.1 s, and once at 47.1. The simulator shows nothing there. The 30 s between them suggest the system's write-back, on the one disk that all sixty share.
