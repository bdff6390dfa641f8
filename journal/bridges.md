# Bridges: one search, and a camp's multicast repeated

Area: transport. Status: decided.

## The problem

In `783b1573` each pair that lost its path searched for a relay of its own, and every copy of a talk then crossed the bridge by itself.
So a cut multiplied packets just when the radio could least bear them. In `scenarios/field/tunnel` the air went to 60%, and returners waited up to 8 s.

`cc81fd69` replaced the pleas, the ring and the roll. A device names all whom it has lost in one datagram. A bridge repeats all multicast on a lease, and is the relay
for the rest. A talk that breaks a silence calls for receipts. [The protocol](../docs/design/transport.md#links-and-relays) has the rules. That commit came with no measurements, so what it
weighed is not known. This entry has what it gave, what was wrong with it, and the mends.

## What it gives

`muster lab sim`, on eight seeds. The last column is `afba707f` on seeds 801 to 808, which were not used for tuning, and so is the first.
The middle one is `159ea551` on seeds 701 to 708. Other parts of the protocol changed between these builds too.

| Scenario | Figure | `783b1573` | With `cc81fd69` | Mended | Bound |
| --- | --- | --- | --- | --- | --- |
| `tunnel` | Seeds that meet every bound | 0 | 3 | 8 | |
| | On the air p99, ms | 3,413-7,770 | 724-1,021 | 364-734 | 800 |
| | Longest gap, ms | 160-4,740 | 40-80 | 40-100 | 400 |
| | Air, % | 52-68 | 22-28 | 22-24.5 | 25 |
| `lone_bridge` | Seeds | 0 | 8 | 8 | |
| | Longest gap, ms | 80-2,080 | 20-40 | 40-120 | 400 |
| `many_move` | Seeds | 8 | 8 | 8 | |
| | Longest gap, ms | 60-320 | 80-140 | 60-240 | 400 |
| | Air, % | 48-59 | 27-46 | 29-44 | |
| `found/co_movers_alone` | Longest gap, ms | 1,460-2,980 | not run | 140-180 | |

`tunnel` has little to spare. On seeds 901 to 908 one run missed two bounds, with 883 ms and 25.9%. A slow wait that was traced was a returner's whose first answer never came.
On those seeds, 24 or 40 members, or a radio a quarter slower, keep every promise. Their p99 is 839 ms at worst, and the air is 17-19%, 27-30% and 25-28%.

With real processes, on a busy machine with cores set aside:

| Run | Before | After |
| --- | --- | --- |
| `muster lab run scenarios/field/tunnel.toml`, once | | Every promise held. On the air in 556 ms at p99, longest gap 80 ms. **Air 25.005%, against 25** |
| Sixteen talk on links of 95 ms with 4% loss, two go, and multicast stops. Four times | 720 ms in `159ea551` | 435 ms |
| Six of thirteen on two radios go, on links of 90 ms | 561 ms in `159ea551`, at the second split | 560 ms at the eighth split in `afba707f`. With the last few untried envoys all sent to at once, 490 ms in 36 splits |

The simulator did not show that last 560 ms, for any pair of stayers.

## What was wrong, and the mends

Each was found by printing every frame that each peer opened. The mends were built a few at a time, so a figure is that of the scenario that showed the fault.

| Fault | How it showed | Mend | After |
| --- | --- | --- | --- |
| **A lease renewed itself.** A listener who had leased took one lost multicast as a reason to use the bridge as a relay, and having a relay as a reason to renew | `dishes` had repeats from its first second, with no cut. `radio/shared_radio` collapsed for good on three seeds of four | Renew only after 600 ms of second hand alone. Take no lease just after a multicast that did not open, since a returner is always behind | The first 20 s of `shared_radio` kept every promise on those four seeds, at 49-51% air |
| **Two ends followed each other back onto a relay.** One left it, and then saw the other still use it | After the move in `dishes`, 1,800 relayed datagrams a second to the end | An echo along the direct way carries a challenge too, so both leave together. Nobody follows for two timeouts after leaving | With the first mend, air in `dishes` fell from 53% to 45% |
| **Each listener had to find the one bridge by luck** | `bridged_large`: over 500 ms on 3 seeds of 12 | Two offers by one bridge have the talker check all its streams, and copy after three quarters of a round trip | 1 of 18 with the check alone, and 0 of 18 with the earlier copy |
| **A talker's death had 80 to 220 pairs of 30 meet,** each at the cost of two ARP requests | `checks/networks airtime_no_multicast`: 132-178 packets a second, against 150 | Ask the two neighbours by name, and then the hub | 30 pairs at most. Still over 150 in 2 runs of 14 |
| **A busy neighbour passed for a parting,** so one listener asked everybody | The same check. A hub that was making a view read its question 75 ms late | Where a round trip is under 8 ms, the neighbour has 105 ms to answer | 135-137 a second in ten runs |
| **Nobody noticed that a lone talker had lost multicast.** The call for receipts was left out beside another talk, since the deaf would have missed that one. Its own talker had not | `checks/faults listener_without_multicast`: 1,140-1,200 ms | Ask the lone talker. In a small call, call for receipts all the same | 0 ms in three runs |
| **A narrowed path was tested only at a complaint,** of which a chorus allows few | `narrow_after_a_queue`: 300-540 ms | A round that comes by multicast, and names a talk that we hear, has the path tested | 300-420 ms on 18 seeds |
| **Multicast that stops on slow links took three strikes** | 16 talkers on links of 95 ms: 420-620 ms | Our own ears are the first strikes. One member's doubt is the last | 340-400 ms between plays, on five seeds of the trap |
| **Dead envoys were replaced by others as dead** | 13 on two radios, of whom six go: 560 ms on every seed | After two have failed, use whoever has been heard since | 400-480 ms on 18 seeds |
| **A site behind another site's member was searched for by one listener, two members a round** | 18 on three sites, on links of 35 ms: gaps of up to 3 s, and no seed of eight held in `783b1573` | The talker asks everybody once, when its envoys fall silent. The bridge is tried for the hub at once | Eight seeds of nine hold, and the ninth has 520 ms |
| **A returner in the tunnel knocked only beyond it,** though it overheard its neighbours | `tunnel`: 1,000 ms on five seeds of eight | Its second and third turn also go to where it overhears the call | The table above |
| **Offers from before a cut took turns with the real bridge,** and short reports used up the good turns | 24 on links of 70 ms: 587 ms | The newest offer goes next, with the missed frames. Only audio takes a turn | Under 500 ms |
| **A peer's new address was challenged only as it named it through the relay.** If the relay and we then moved, nothing went there | `regrouper_and_all_move`: 3,640 ms on one seed of 60 | Every question along the relay also challenges that address | None of 60. Doing so only once the route fails left 560 ms |
| **A hub that had moved waited for each member's next beat,** and the last had gone to its old address | `many_move`: a member in reach was dropped on 2 of 48 later seeds | A member beats at once when its hub says that it has moved | None of 96, from seed 901. The air on the first eight fell from 24-48% to 18-28% |

`cc81fd69` also mended `muster say`, which waited for ever after a cut: a listener who was doubted in one talk counted again only in the next, and no message would begin that talk.
`traps/heard_by.rs` now has the case.

## What failed

- **Only the two neighbours, whatever the talker's state.** A talker that has met a queue checks no streams, so `bridged_after_a_stall` lost 1,020 ms. Such a talker now checks them on two offers, once in 8 s.
- **Blaming an erratic round trip for the 587 ms.** Copies were allowed on a poor network after 200 ms of silence. The gap did not change by a millisecond, and that was taken out.
- **Repeating the last bundle when multicast is given up.** It covers the frames, but the listener still waits for the next bundle. Sending the latest frames at once replaced it.
- **Guessing a relay only for a link that has one.** A relay that hangs up is forgotten before the talk is missed, so the guess goes by what was lately relayed.

Not built: giving multicast up on our own ears alone. It would save one trip, but a talker who walks out of range would send a packet for every member.

[The way to a site](the-way-to-a-site.md) came next, and lists what is left.
