# What a return costs a radio

Area: transport. Status: decided.

Figures are from `lab sim scenarios/radio/shared_radio.toml --computing 1`. A scratch build printed each datagram's frames, and whether its receiver could be reached.

## The problem

The p99 was 420 to 520 ms, and its bound is 330. With no queue the worst case is about 310: a knock 38, the view in flight 85, the vote 85, the certificate 45, and audio 60.
Nearly all slower entries fell in half seconds in which 90 to 120% of the air was offered, where a vote takes 130. So the bursts matter more than the mean of 51%.

| Seed 701, % of the air | |
| --- | --- |
| Voice | 8.4 |
| Proposals and certificates. A commit that removes is 5.5 KB | 7.4 |
| Votes and testimony | 6.2 |
| Downloads, and pages for keepers | 6.2 |
| Relays, repeats and searches, though no two members are ever parted | 5.5 |
| Challenges and echoes | 3.6 |
| Probes and reports that cannot arrive | 2.3 |

## The bursts

The first three changes act in calls of over 32. In smaller camps they lengthened gaps where multicast is lossy or has stopped.

| Seen | Cause | Change |
| --- | --- | --- |
| A joiner sent about 100 unicasts at once, five to eight times a run | Its own copy of the certificate overtook the first multicast that it could open, so its camp was unproven | Its first frame waits up to 50 ms for that proof |
| A returner talked to 45 by unicast for a second: 28% of the air | It asked about what it had multicast while cut off, and took three noes for a failure | A return empties the trial |
| A lease every four seconds, which doubles all multicast for 1.2 s or more | A listener had missed the last bundles of a talk, or all that was said while it was away. Up to thirty answered its search, long after the talk had ended | In a large camp nobody answers for a talk that is over, and a returner takes no lease for a second |
| A vote of 350 ms | More had just died than the spare voters' margin allows, and the repeat came after 290 ms | A spare voter votes once the certificate is late |
| 56 KB of commits to one whom the vote in flight dropped | It still had its seat | It is served once that vote has ended |

| p99, ms; air, % | 703 | 704 | 705 | 706 |
| --- | --- | --- | --- | --- |
| `5c653748`, which has the spare voters' change | 437; 52 | 1,500; 54 | | |
| The first two, on top of the rewritten bridges | collapses | collapses | 872; 56 | |
| And no lease after a return | 1,514; 60 | 3,750; 61 | 3,845; 62 | 596; 55 |
| And none for a talk that is over | 414; 49 | 467; 47 | 385; 48 | 408; 46 |

At `6c922e89`, on seeds 801 to 808 with computing free, the p99 is 412 (340 to 490) in 46% of the air, and every promise holds.

## Wrong guesses

- Thirteen of fifteen leases were taken within a second of a return, so that seemed the whole cause. With it closed there were as many leases as before. Only printing each one's reasons showed a counter
  that stayed four behind for 1.7 s.
- [Voting ahead](voting-ahead.md) in a camp, one view deep and with no copies, gave 605, 1,145 and 3,218 on seeds 703 to 705. That was before the leases were mended, so it says little. It was not tried again.

## What is left

[A patch](a-returners-air.patch) has three small changes that were measured too little to keep. A knock holds a drop back: one who healed after 1.5 s was sent 27 KB, and dropped 70 ms later.
With room the leader guides a whole side, which took one seed of `split_33_27` from 415 to 377. And a new hub is watched closely at once.

The air is not near 40%. Commits are 5.6 points, and RFC 9420 makes them that long while only the leader renews a path. A member who keeps its seat through a cut of 1 to 2 s still gets up to 56 KB.
The hub's probes of the dead, with their searches, take 2 points.

A radio with no multicast and no router to name it (`router = false`) passes for a wire until it fills. There `no_multicast` broke promise 5 on two seeds of three before this work, and on three after. That was not traced.
