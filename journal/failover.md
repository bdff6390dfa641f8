# What a death, a split and a blackout cost

Area: membership. Status: decided.

## The problem

The [hub](liveness.md) made silence cheap, but trouble was slower than in the release, and on a radio a leader's
death filled the air for good. A scratch build printed every datagram with its frames and receiver, every message
and every change of status. Each cause below was read from such a trace. Figures are from `lab sim`, one run a seed.

## The tail of removals

In `busy_call`, removal p99 was 1,840 ms and drop p99 4,022. The guess was a slow vote. But those views were chosen
in 100 ms, and one talker kept an old key. It had been cut off alone, and for three seconds after its return it took
whoever was dropped for a companion. A companion must now have been on our side before we were back.

A second tail of up to 3.8 s remained. A member could not call anybody silent for longer than it had had its own seat,
and a quarter of a busy call is that new. So with eight dead, no majority could bear witness. An entrant now takes
the hub's word on older seats that it does not hear.

## A leader's death among 50 talkers

Their voices take 53% of the air, so about 400 extra packets fill the queue. The takeover sent some 1,500.

| What was seen | Cause | Change |
| --- | --- | --- |
| 100 probes of the dead leader, after the stand-in's claim | Its last status still outranked the stand-in's | Only a hub that has spoken since is asked |
| 379 bundles by unicast to one entrant | Its camp comes in a roster, and the hub was dead | An entrant is taken to be where three quarters are, until the hub denies it |
| About 12 packets for each of 25 who missed the certificate | They fetched the view and its key, and had both | One packet asks for the certificate, and one brings it |
| 100 probes of the new leader | The view that named it made all forget its roster | They keep it |
| A complaint from each entrant to half of the talkers | Frames from before its seat counted as lost | They do not |
| Gaps of 460 to 740 ms | A missing shard was asked of the dead, three times | Any member gives it |
| A join of 2 s | The dead leader was its guide | It asks another for the certificate |
| Talkers fell back to unicast, at five times the air | Behind a queue, multicast seemed to fail | Nobody tests it there |

With `radio_storm` cut to 10 or 12 s, seed 1 went from 56% played and a join of 11.8 s to 99.6% and 834 ms.
The slowest join on seeds 2 and 11 to 15 was 669 to 865 ms. Most of it is the takeover: 230 ms to suspect, and two ballots.

## A stand-in that lost its quorum

A hub knows that it is heard only from a member's next beat. So 700 ms after it had won a ballot, a stand-in had
no quorum for 15 ms, which restarted every silence. The old leader's drop took 4.4 s in `quiet_radio`. A vote now counts
as a beat. Silence then starts later, so the wait for a drop went from 2.2 s back to 2.

Round trips there were believed to be 158 ms, and were 60. A quiet link has a sample in ten seconds, and remembered
the queue of the call's forming. An old estimate now gives way to a much shorter trip. Whoever finds the hub late also gives
the heir a copy of its wishes, so that both probe at once. The slowest join went from 1,568 ms to 570.

A new leader who hung up handed over to the dead one, who was senior and still in touch. That cost 450 ms, twice in one
`leader_lost`. A hub that has been replaced is now no candidate until it is heard.

After a split the stand-in gave shards to carriers on the lost side, and its first view took 900 ms on 1 Mbit/s. A large call's
ballots now go only to those in touch, and it takes 400.

A trap then showed a vote that nobody could finish: the voters reached each other only through its entrant, who is no relay
without a seat. In a small call, voters who are stuck show the entrant their votes, and it makes the certificate.

## Blackouts

An offer was dropped if the founder's link was unproven, and a question was dropped if it overtook its view. Each
waited 420 ms for a repeat: `restarts` had a median of 702 ms, and now 236 to 330. The release has 250.

Faster offers then broke `radio_split`, because 24 signers answered before they had heard a beacon, and got the roll by
unicast. Where most are known to listen, the rest now get one shard and can ask. The successor began with a round trip
of zero, and all its members asked for its ticket at that pace: 860 packets. It inherits the round trip, and they take turns.

`restart_on_500_kbit`, on seeds 1 to 6, 11 and 12:

| | Slowest return, mean and worst, ms | Longest gap, ms |
| --- | --- | --- |
| Before | 3,217 and 3,704 | 400 to 1,280 |
| Signers stop knocking, repairs run down the tree, and the signatures leave before the founder's voice | 3,192 and 4,315 | 420 to 1,040 |
| Also: talkers assume the founder's cap, and a late shard is asked for sooner | 3,094 and 3,608 | 80 to 160 |
| Also: the founder sends one copy, not two | 3,083 and 3,438 | 100 to 300 |

Only the gaps are a clear gain. The founder still loses half a second to a first burst, before it knows its cap.

## Where it ended

Seed 21, on which nothing was tuned, at full length. The release ran seed 1. Every promise held, and nobody was falsely evicted.

| Scenario | On the air, p50 and p99, ms | Release | Removal p99 | Drop p99 | Bounds missed |
| --- | --- | --- | --- | --- | --- |
| `busy_call` | 188, 335 | | 339 | 2,367 | on the air p99 (320) |
| `leader_lost` | 185, 403 | 181, 420 | 495 | 2,251 | |
| `leader_dies` | 396, 551 | 419, 436 | | 2,200 | |
| `restarts` | 247, 294 | 250, 291 | 175 | | |
| `rekey_storm` | 185, 190 | 169, 190 | 334 | | |
| `split_33_27` | 410, 679 | 256, 422 | 391 | 3,455 | |
| `radio_storm` | 349, 756 | | | 2,229 | |
| `radio_split` | 600, 1,127 | | | 4,399 | |
| `quiet_radio` | 256, 584 | | | 2,537 | |
| `heal_on_1_mbit` | 1,362, 1,393 | | | 4,716 | played 96.7% (97); with no split it is 97.8 |
| `restart_on_500_kbit` | 3,198, 3,392 | | | | |

With real processes, on a machine with a load of 60 to 70 for its 32 cores, `restarts` and `leader_dies` met their bounds
on seed 31. `leader_lost` had a p99 of 695 ms, against 500.

## Not kept, and left

- Letting the hub's multicast stand for a brisk beat saved 152 packets in 10 s of `shared_radio`, and drew 40 more
  probes. That is a quarter of one percent of the air.
- If a split takes the leader and both watchers, the stand-in comes after 1.5 to 2.4 s, and several may claim at once.
  Silence counts from then, so the lost side is dropped after 4 to 5 s. The release took 1.9.
- The heal in `split_33_27` takes 386 ms at the median, and the release's 256. One of a side finds the call, and tells the rest.
