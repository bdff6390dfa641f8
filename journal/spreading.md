# How a change reaches sixty members

Area: transport. Status: decided.

## The problem

A view went to each member as two reliable messages. With parity, copies and acknowledgements, one
leave at 60 cost 776 KB and about twenty packets a member. A Wi-Fi channel carries 4,000 packets a
second, and a busy call makes nine views a second.

## Who pays for a loss

| Option | For | Against |
| --- | --- | --- |
| Parity for a risk of 1 in 5,000 a member, and acknowledgements | Almost nobody waits | Half of the packets are waste on a clean link |
| Shards with no repair, as thin uplinks had | No acknowledgements | One who is short by a shard fetches the whole view, late |
| Shards, and the receiver asks | A repair runs beside the vote, and ends about when the certificate comes | Behind a queue everybody asks at once |

The third was built. A spare is added only while it costs less than the repairs that it saves, or
while somebody is likely to get nothing at all, and so could not ask. So a long unicast on a clean
link has no parity, a lone shard has a copy, and a multicast of five has two spares. In `busy_call`
the leader fell from 35 to 15 Mbit/s, and on the air p99 stayed (267 ms, against 271 to 288 before).

A message for many is routed when datagrams leave, not when it is given. A leader announces one view
and proposes the next in one step, before the group has the new key. Sealed at once, that proposal
would have gone under a key that the removed hold and the entrants do not.

Another camp gets each shard through a different member, who multicasts it. One envoy for the whole
message is simpler, but a whole camp would then miss a view whenever that member had just died.

A former member can send shards. A Merkle proof would add a fifth to a short shard. Instead each shard
is kept with its sender, and if all together make the wrong message, each sender's are tried alone.

## A cold tree against a warm one

The leader's commit holds 82 bytes for each member, because nobody else has ever filled a node. In
`7a05858` the leader lends round 0 to the leaver's nearest neighbour in the tree, whose commit fills
again what the leave blanks. Drops stay with the leader, who has their evidence. One seed each, in the
simulator. `shared_radio` then collapsed with either tree, so it ran for 14 s on a channel ten times as
fast, and its air is given as the share that the real one would need.

| | cold | warm |
| --- | --- | --- |
| `shared_radio`: mean proposal, bytes | 2,670 | 2,190 |
| mean part of a download, bytes | 5,610 | 6,700 |
| air | 73% | 98% |
| on the air, p50 / p99 ms | 198 / 341 | 237 / 874 |
| `no_multicast` (overloaded with either): air | 77% | 77% |
| on the air, p50 / p99 ms | 1,040 / 5,193 | 1,164 / 4,907 |
| `thin_links`: bytes a frame | 315 | 285 |
| on the air, p50 / p99 ms | 609 / 1,258 | 622 / 1,038 |
| remove, p99 ms | 1,014 | 1,653 |

Cold stays. The guess was a commit of 1.7 KB. It never came near that, since drops and new seats
blank the tree as fast as leaves warm it. The likely costs are a trip for the handover, a handshake
between each new proposer and every voter, and filled nodes that every joiner must download. Only thin
uplinks gain, a tenth of their bytes.

## Batching

A view costs a packet from each member whatever it holds. People wait for joins, so those go at once.
A view that only removes waits 3 ms a member after the last, in case a join comes. That made 110 views
of 133, and moved the removals' p99 from 183 to 335 ms.

## What the air really went on

The guess was proposals and votes. A collapse hides its cause, so packets were counted by kind on a
channel ten times too fast to collapse. The demand was 105% of the real channel, and the vote was a
quarter of that. The rest was one packet turning into sixty:

- Every member challenged every entrant, and an entrant without a roster sent each its own first word.
- One laggard's multicast, which nobody could open, made all 55 fetch from the leader.
- A joiner that knew no round trip fetched twice.
- A member back from a short cut took the whole call for its side, and sent each a copy.
- A returner's stale key failed its test of multicast, and a key that a queue delayed was replaced by
  a drawn one. Either way it fell back to unicast just when the channel was full.

Asking for shards fed a queue too, at first: all asked twice, four times over. Now only one who lacks
a single shard asks twice, and shards that trickle in lengthen the wait.

These cuts took the demand to about 73%, and the target is 50%. That was not enough: at `edb797d`, one
burst still filled the queue, and seed 2 of `shared_radio` never recovered (97% of the air, 3% played).
A few changes earlier, when the demand was 88%, it went on downloads (12), voice by multicast (9),
votes (8), proposals and certificates (8), media and keys for single members (13), proving addresses and
seeking relays (12), and the radio's retries to the absent (about 15).
