# The way to a site

Area: transport. Status: replaced by [relays](a-talk-moves-onto-a-relay.md).

Ways, races and spares have since been [replaced](a-talk-moves-onto-a-relay.md), so the patch below no longer applies.

## The problem

The story `three_sites` of `checks/outside` hides a site of four behind two members of another, and then kills one of those. It had broken the promise of time in four runs of four,
with gaps of up to 1.6 s. The simulator's tests had one layout, and passed. So 18 members were dealt to three sites at random, on links of 20 to 50 ms, with three talking in turns,
and put through the same steps. In `3bc08f2a`, 15 of 24 such calls broke the promise, and five dropped a member who was in reach.

One cause ran through them: each pair found its bridge by itself, while a talk's envoys take turns. What was found for one envoy was of no use for the next bundle.

## The mends

Each step has all those above it. These seeds were used for tuning.

| Step | Calls that break a promise | That drop somebody |
| --- | --- | --- |
| `3bc08f2a` | 15 of 24 | 5 |
| A view crosses a bridge once for each site. Members behind a relay had not been allowed to carry, so one proposal was over 60 kB on a backhaul of 2 Mbit/s. A relay that replaces a silent one is tried on all its links | 12 of 24 | 2 |
| A failed envoy ranks below a relayed one. They had ranked alike, and a talker sent to a dead one for 1.4 s. A spare's echo no longer counts as the route's answer. The envoy who had the last bundle searches too | 10 of 32 | 0 |
| The relay by which a site last wrote races the route to its other members. A talker searches when one envoy has failed and the next is late | 5 of 32 | 2 |
| Questions to and from the hub take that way too | 3 of 32 | 0 |

Real processes then showed what the simulator cannot, since its links within a site are as slow as those between sites. Round trips of 5 ms and of 100 ms together passed for an erratic
network, on which no bridge is believed. A path that stays quick now refutes that. With links of 50 ms, the longest gap was 657 and 650 ms in two runs before, and 415 ms after.

At `fe1a1833`, in a development build on four cores, `three_sites` had longest gaps of 415, 764, 370 and 381 ms. In the run that broke the promise no race began. The likely cause is a way from before the cut,
which one lost packet had made. [A patch](stale-way.patch) forgets those. With it three runs had 300, 358 and 412 ms, and calls that are cut twice failed on 1 seed of 24, against 2.
That proves little, and it changes the timing of every test with sites, so it is not applied.

`tunnel` kept every promise and bound in two runs with real processes at `eb74b178`: on the air in 532 and 415 ms, with 22.9% and 24.6% of the air.

## Three kinds from the fault search

In `3bc08f2a`, `time` failed on 36 of 3,678 seeds of up to 12 peers, from seed 500,000:

| Likely cause | Seeds |
| --- | --- |
| No direct path | 9 |
| A full radio. All were HaLow | 5 |
| A full backhaul | 5 |
| A full uplink | 4 |
| A change of address. In three, several moved twice within 260 ms | 4 |
| A late or lacking key | 4 |
| Other | 5 |

So no one mend could give a tenth. The first row held three kinds:

- **A one-way cut.** The listener took a relay, but the talker still heard it directly, and would not follow. It now follows while it talks to that listener.
- **A stream by unicast on a radio was never checked,** and only multicast calls for receipts. A small call now checks it.
- **Round trips seem erratic long after a slow spell,** and that forbade copies through a bridge. In a small call only loss forbids them now.

On seeds 10 to 49, `one_way_at_a_press`, `bridged_after_a_queue` and `lab_dropped_follow_a_closing` had failed 8 runs of 120, and then failed none.

## A closing on a full radio

`channel_collapse_halow` took over 10 s on 1 seed of 32 in `3bc08f2a`, and on 3 of 40 in `fe1a1833`. In 22 of 32 runs somebody was told that the call was cut off while its closing
was under way. If that stood for a second they tapped Regroup, and the radio stayed full. On a full radio that telling now waits 3 s longer. Then 1 of the same 40 took over 10 s, and 2 of 34 others.
So the kind is rarer at best. One who is in touch with nobody, and has seen no queue, is still told early.

## What failed

- **Only bridges that still hear the talker answer an envoy's search.** A bridge at a third site hears a hidden talker only while it is itself an envoy. All answer now.
- **That search asked eight members,** as others do on a radio, and missed both bridges.
- **No knock at every door while the air is short.** The three slow seeds on HaLow took 13 to 20 s, against 13 to 25 s.

## What is left

- From a hidden site to a third, a search and the first relayed bundle take four to six crossings. `found/hidden_site`, on links of 70 ms, still breaks the promise on 11 seeds of 12.
- One who returns at a hidden site, and talks at once, knows no way to the third site yet.
- Two who move together with no multicast between them still need a third who has a seat.
- The crates did not shrink. At `fe1a1833`, `link` has 15,245 lines with its tests and `media` 7,134. A search for public functions with no caller found none, and to merge timers changes every run.

## Not where many talk at once

Three of these rules broke the promise of time in `hard/lossy_members`, where sixty talk and five have terrible
links. They apply to each link that carries audio, and there that is every link. One run each, on seed 1:

| Rules switched off | Gaps over 500 ms between good members | Played | kbit/s a peer (p50, max) |
|---|---|---|---|
| None | 520 to 880 ms | 95.77% | 4,965, 19,630 |
| A spare's echo is not the route's answer | none | 96.16% | 3,728, 8,255 |
| A talker follows a listener that it still hears | none | 96.05% | 3,376, 5,485 |
| Both | none | 95.95% | 3,229, 4,661 |
| Both, and an offer counting for 280 ms after a bundle (not 140) | none | 96.17% | 3,047, 3,910 |

So all three are off while more than twelve links bring audio. Seeds 2 and 3 then keep every promise too, and play
95.94% and 96.43%: the scenario's benchmark of 96% is within the spread.
