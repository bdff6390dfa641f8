# A call in two camps, and pairs that lose each other

Area: transport. Status: decided.

## The problem

`two_camps` broke promises on every seed: 74% played, and a p99 of 21 s. The guess was that votes and heartbeats swamped
the 1 Mbit/s backhaul. Counting what crossed it, by content, showed otherwise. Voice took 220 kbit/s, votes 40 a view,
rosters 42 to 200, and heartbeats 20. Every collapse began with a download.

An entrant fetched 22 KB from the leader across the backhaul, and again from its inviter. That is the whole of the queue's
200 ms. The queue dropped a proposal or a certificate, and all 30 of the far camp fetched it one by one: 6 Mbit/s. A talker
without the key then sent every listener a copy.

## What was tried

| Step | Seeds | Played, % | Longest gap, ms | On the air p99, ms |
| --- | --- | --- | --- | --- |
| Before | 1 | 74 | 20,320 | 21,078 |
| A camp's two elders fetch for it; rosters, and a keyless talker's frames, go by envoy; parity for one loss, not thirty | 1 to 4 | 97.8 to 99.1 | 260 to 980 | 577 to 1,240 |
| Downloads cross at 600 kbit/s; no repairs for a whole camp | 2, 4 | 98.8 to 99.0 | 1,180 to 1,200 | 1,360 to 1,601 |
| An entrant is referred to its own camp; a mended shard is multicast | 2, 4 | 99.5 | 160 | 522 and 1,454 |
| A backhaul's queue is no cap of the sender's, with smaller downloads | 4, 11 | 99.5 to 99.6 | 120 | 583 and 876 |

Pacing alone made it worse. A slow download was taken for a failed one, so a second member sent it too. The referral costs
two round trips and sends nothing across. Pacing stays for what only a far member has. Its rate is a fixed guess, since no
one member crosses often enough to measure it.

The last row's leader had taken the backhaul for its own uplink. It paced its multicast and its own camp's downloads at
1 Mbit/s, and handed over to a neighbour with the same backhaul.

A roster crosses as the signed multicast itself, inside an envoy's. So it needs no signature or replay check of its own.
Votes still cross one by one: gathering them would add a hop and a member who can die, to save 4% of a second.

One seed collapsed while the call formed. The far camp's first seven members bore three labels, so none counted as a camp, and
each got its own shards. Small camps now share their carriers, and a download that loses packets crosses more slowly.

**Not mended.** Of 101 seeds of the search with a backhaul and up to 16 peers, 12 broke a promise of time or progress. About half of those
overflow a backhaul of 390 to 750 kbit/s with knocks and downloads, mostly where one side has no multicast, and so is no camp.

## With no multicast

One talker to 59 took 34% of the air with two frames to a packet, and takes 24% with three. A removal's proposal is still a
burst of 120 ms. Every listener then reported a stall on a link that it had never used, got no reply in time, and looked for
a relay. Reports no longer wait for a reply, and each try at a relay is paid for.

**Not mended.** With four views in a second, the talker can still take the radio's queue for a cap, and plant a tree that adds to it.
That gave one gap of 520 ms, on seed 41. Seeds 2, 21, 22, 31 and 32, on slightly earlier builds, met every bound.

## Two who lose only each other

When a large call's talker dies, its listeners must not all search for it, so they waited over a second for the roster to say
that it lived. But any other listener knows. Now one who misses a talker sends a challenge through one other member, who passes
it on only if it hears the talker. A death costs two small packets a listener, and none to the dead.

At first the member passed it on if it had just heard the talker. When a queue drained, all had, so the talker took 55 relays
and doubled its packets: a gap of 2.8 s in `no_multicast`. The member must now have heard it for 300 ms without a break.

## On a real kernel

With IGMP snooping, a call of 30 sent 620 packets a second for its first 20 s. The test's switch had only just started. It flooded
the hosts' reports, so ten hosts withheld theirs, and it then forwarded to the other twenty. Muster rightly gave those ten
unicast. The story now lets the switch start first.

Another run of that fault cut off 18 hosts at once, and most heard nothing for 2.7 s. The talker asked three of those who
had complained, and asked again only while complaints kept coming. It now asks all of them. Three more runs
had gaps under 300 ms, but so had most runs before, and the simulator's test passes either way. So the cause is likely, not shown.
