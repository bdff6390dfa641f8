# Sites that last

Area: transport. Status: decided.

## The problem

A camp's label was learnt from multicast, and lost at each restart, move or silence. Everything then crossed the backhaul once for each member, just when
it was fullest. Those who shared no radio were never a camp. In `field/backhaul_storm` six restart beside a link of 500 kbit/s, and the last release took 5 to 18 s to bring them back.

## The decision

Who shares a way out and who hears multicast are two facts. The first comes from the host, as a hash of its router's hardware address and its subnet.

| Source of the label | Verdict |
| --- | --- |
| Multicast alone | Kept for hosts with no router. It is lost when it is needed |
| The subnet alone | Half of all routers give out the same one |
| The router's hardware address alone | Routers that stand in for each other have one of a few everywhere |
| Both | Chosen. Nothing is sent to learn them, and two bytes in the clear do not give them away |

On top of it, talk and views cross once, all who share no site count as one, a silent site is lost and found as one, and the leader is watched from another. Those were measured only
together, in the first row below. [Convoys](../docs/design/membership.md#the-vote) came later.

## The rest of the storm

Counting what crossed showed 7 to 8 kB offered in each 100 ms, where 6.25 fit. One who has restarted has no view to fetch, so outside the leader's site it had no guide at all. It
learnt of its seat late, and then fetched its Welcome across the link.

| `backhaul_storm` | Seeds | Meet every bound | Break promise 5 | On the air p99, s |
| --- | --- | --- | --- | --- |
| Sites, and crossing once | 24 | 8 | 6 | 1.53 |
| Restarts wait 30 ms for each other | 24 | 5 | 11 | 1.59 |
| The member at whom it knocks guides it, if the leader is abroad | 24 | 11 | 3 | 1.31 |
| Both | 24 | 10 | 12 | 1.27 |
| *New dice.* That guide, and whoever still lacks its Welcome is sent home | 24 | **17** | 3 | 1.21 |
| And the leader refers each restart to its own side at once | 24 | 7 | 7 | 1.28 |
| The two that were kept | 48 | 38 | 4 | 1.16 |
| And downloads cross at 400 kbit/s after a queue; at 300 | 48 | 35; 38 | 4; 2 | 1.20; 1.14 |

The wait for other restarts looked sure to win, since it saves a view. It did halve the median. But the one large proposal, its certificate and the downloads then come
within 300 ms, and voice waits behind them. Why the referral lost was not traced. The slower pace is within chance.

A heal also had every pair across it show their papers again, about 150 a second in `dishes`. They now do so only if either holds a notice. That was not measured alone.

## What was missed

This was before [a site returned as one](a-site-returns-as-one.md).
`field/dishes` missed its bounds on every seed, and broke a promise on about half. The figures were no better than the last release's for the time to be on the air. Three traces show two causes:

- **A site that moves is found pair by pair.** Fourteen movers each probe forty members abroad, and each pair then trades a challenge, an echo and a beat. That takes half of the radio
  for the first 600 ms, and relays are sought for seconds. One member should tell the hub all the new addresses, and the hub the rest. That was not yet built.
- **A site that has regrouped merges back one by one.** In one trace, 24 took fifteen views and 4.7 s. That was before merges were voted.

Eight seeds say little here. Two builds a few commits apart gave medians of 3.4 and 5.6 s on the same eight, which looked like a regression. Taking out two suspects changed nothing,
and on sixteen fresh seeds the order was reversed: 4.5 and 3.9 s.

Nobody owns a backhaul's queue. One member through whom all bulk leaves could bound it, and was not built either.

## A quarter larger and smaller

A few commits before the figures above. Eight seeds of the storm, and three of the others.

| Scenario | Change | Break a promise | On the air p99, s |
| --- | --- | --- | --- |
| `backhaul_storm` | 375; 625 kbit/s | **4**; 0 | 1.94; 0.95 |
| | 20 members of whom 8 restart; 12 and 4 | **5**; 0 | **2.81**; 0.92 |
| `dishes` | 2,250; 3,750 kbit/s | **3**; **1** | 2.91; 2.58 |
| | 67; 41 members | **3**; 0 | **7.15**; 2.91 |
| `dispatcher` | 525; 875 kbit/s | 0; 0 | 0.39; 0.36 |
| `swarm` | 3,000 kbit/s | 0 | 1.41 |
| | 128; 82 members | 0; 0 | 1.69; 1.21 |

So the storm is near a cliff: a quarter more people double its wait. One run of the larger `dishes` broke `progress`, with a wait of 10.8 s.
