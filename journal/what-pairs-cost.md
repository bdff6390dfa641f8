# What pairs cost

Area: transport. Status: decided.

The counting is in the product, and so is the rule for idle pairs, but only behind a carrier or a NAT. Its figures here were taken together with shorter knocks, and not alone. The other steps are built, and wait: see [thin-waits.md](thin-waits.md).

## Counting first

A rate of failure needs a thousand hard seeds before a gain of a third is more than luck. Counts of datagrams are steady on a hundred. So each step
here is judged by `bench/census.py`. The simulator cannot open a sealed datagram, so the links label each as they seal it, on a thread that asks for that.
A datagram counts under the longest thing in it.

The aim was half the control on *hard* seeds: 9 to 12 peers with a cap, a backhaul or a slow radio. **This entry's steps give 6.5%,** and move no rate of
failure. They give far more to a call at rest, and to a thin hub.

## Where it goes

100 hard seeds sent 879,000 datagrams of control, beside 386,000 of voice. For this count each pulse also bore the line that had caused it.

| Thousands | What |
| --- | --- |
| 124 | Knocks, answers and their slices |
| 105 | Probes: 22 a link's own repeats, 17 of a late hub, 14 of late members, 11 of relayed links at rest, 10 at each answer to a knock, 9 at each new address, 8 on hearing a peer who owes a reply |
| 84 | Replies to those, and to the questions that ride on a talk's first bundles |
| 78 | Rounds of the search for a bridge, and offers |
| 63 | Marks and their replies |
| 55 | Acks, echoes and short messages whose pulse is their longest part |
| 39, 35 | Bulletins; beats |
| 26 | Bare challenges and echoes |
| 15 | Questions about multicast |

No cause is over 3% but the replies. Merging all that one pair sends in one instant would save at most 9% of the datagrams, and much of that is marks and spare copies, which are apart on purpose.

## Each rule alone

On 50 hard seeds, which sent 358,000. A change of dice alone moves that by about 5,000, so **no single rule's gain is sure.** [The switches](what-pairs-cost.patch) go in `X`.

| Switch | Rule | Thousands | Kept |
| --- | --- | --- | --- |
| `asked` | A question that rides on audio counts as asked | 350 | Yes |
| `noretry` | A link repeats a question only where audio or a beat waits | 350 | Yes |
| `retry` | It repeats it at doubling gaps instead | 356 | |
| `flight` | No probe while one is under way | 351 | Yes |
| `lazy` | A guest's address is proven on first use, like a member's | 347 | Yes, but a link that awaits a reply still tries a new hint |
| `lazy2`, `once` | The same, but not at the hub; or one probe with no repeats | 354, 353 | |
| `blind` | One blind offer to a lost member serves all who seek it | 351 | Yes |
| `sat` | No probe of a peer in touch within 400 ms | 354 | No: some probes want a fresh status |
| `ack` | An ack waits 15 ms for a ride | 363 | No |
| `noidle` | No search for a link that has nothing to send | 350 | No |
| `chase`, `lull` | Presence probes once a round trip; only watchers are eager | 351, 354 | No |
| `clean` | A talk repeats its question only on a lossy network | 360 | No |
| `nolone`, `mark1`, `airmark`, `talkmark` | Fewer marks, four ways | 364, 358, 349, 356 | No |

## Together

On 200 hard seeds. The wait is the geometric mean to be on the air.

| Rules | Thousands | Wait, ms | `time`, `progress` |
| --- | --- | --- | --- |
| None | 1,677 | 304 | 14, 0 |
| A: those kept, with `sat` and one echo for a challenge | 1,558 | 297 | 12, 1 |
| A, `ack`, `noidle`, `chase`, `lull`, `notell`, `idle` | 1,463 | 312 | 10, **6** |
| A, `talkmark`, `airmark` | 1,536 | 291 | 16, 4 |
| B: A and the three rules for [bulletins at sites](#at-rest) | 1,539 | 292 | 13, 1 |
| B, `ack`, `ans`, `idle`, `stand`, `round2`, `lull` | 1,495 | 317 | **22**, 4 |
| B, `talkmark` | 1,528 | 296 | 16, 1 |

Nearly every switch at once saved 16% on 100 seeds, and the mean of each run's worst gap rose from 271 to 311 ms.

[Acks that ride](acks-ride.patch) saved about 1%, and the wait was longer in all four comparisons that had them, by 5 to 10%. My guess is that an ack's pulse
is how a leader learns at once that a member has a view.

What was kept, against its parent, on 491 hard seeds with two sets of dice, and on 1,152 fresh seeds of up to 12 peers:

| | Control in a run | Wait; its p99, ms | Frames lost, % | `time`, `progress` |
| --- | --- | --- | --- | --- |
| Hard, before | 6,020 | 297; 5,492 | 3.91 | 87, 10 |
| Hard, after | 5,626 | 307; 5,935 | 3.76 | 81, 12 |
| The same with `sat`, `stand`, `round2` and `ans` | 5,502 | 304; 5,694 | 3.76 | 84, 10 |
| Fresh, before | 2,857 | 188; 3,380 | 1.06 | 14, 1 |
| Fresh, after | 2,672 | 192; 3,487 | 1.07 | 13, 1 |

The waits are 2 to 3% longer, which may be the round trip that an address now takes on first use. The new dice also dealt four alarms of `integrity` on the hard seeds, where
the parent had none, and one of `minority` on seed 1000770001087. Both builds had two of `integrity` on the fresh ones. The two of `integrity` that I looked at were counts of a text's readers, and the other is a move
between branches. The links decide neither.

## At rest

Fifteen silent devices at three sites, on four channels, sent 285 datagrams a second. They now send 163. Three rules did that, each for its own kind:

| Rule | Kind | A second, before and after |
| --- | --- | --- |
| A beat that says "informed" shows that the hub is heard, at a site of any size. It did so only at sites of over eight, so the hub probed the rest for ever | Probes and replies | 54, 12 |
| Whoever misses a bulletin asks for it, so no listener is asked whether it came | Questions about multicast | 40, 0 |
| One envoy for a site of up to eight | Bulletins | 72, 40 |

With real peers behind NATs that allow no hole, four sites of three devices on three channels, a site that leads nothing sent 71 kbit/s and got 94. It now sends 24 and gets 42.
That is one run of each. Shorter knocks gave 10 of the gain each way. The rest is that an idle carried pair makes one exchange in 20 s, where each end asked every 4 s. It cannot stop altogether:
a party that is unused for a minute is forgotten, and a hole is found only by trying.

The aims were 70 datagrams and 10 kbit/s. What is left is beats and bulletins, for each seat.

- **Packing a device's beats into one datagram** would save about a quarter of them. The four channels had three different hubs. Not built.
- **One member who beats for its site** needs a relay between the device and its calls, which gathers sealed beats and hands out bulletins. Its death would look like the site's, until the hub's
  probes got through. Nothing less reaches the aim. Not built.
- **Slower beats at rest** would lengthen the 2 s after which the silent are dropped.

## A thin hub

35 copies of a bulletin take 200 ms of 140 kbit/s. The hub then seemed dead and was deposed, and every listener of a talker behind a full queue asked everybody for a bridge. Two rules:

- Copies that would take over 100 ms of a cap go down one tree, three wide, as the signed datagram that a crowd uses. It is twice as long as a copy, so the call's bytes rise.
- Nobody seeks a bridge to a talker, or to its site, whose audio has just come 70 ms late. A cut gives no such warning.

They were measured only together, on two seeds each. All eight runs still break `time`.

| Scenario | Frames lost, % | Control, MB |
| --- | --- | --- |
| 36 on 140 kbit/s | 25.4, then 12.3 | 5.9, then 3.9 |
| The same with a few wide members | 10.9, then 7.7 | 2.4, then 3.3 |
| 28 on 112 kbit/s, with leaves, joins and the leader's death | 45.0, then 26.0. `progress` broke once, then twice | 5.6, then 8.0 |
| A slow site and eight leaves | 50.0, then 49.4. False drops rose from 1 to 5 | 9.3, then 10.4 |

## Wrong guesses

- That handshakes were a sixth of the control. That was so in jams. Over whole runs all datagrams with a challenge or an echo are under a tenth, and most of those would have left anyway.
- That counts on 50 seeds show one step's gain. They do for the step's own kind, and not for the total.
- That less control would show in fewer failures. 6.5% does not, as a half did.
- That the links would end smaller. No special case became needless but the second echo, and the guest's eager probe.
