# What the network can do for a thin link

Area: networks. Status: decided.

## The problem

On a thin link voice waits behind control, and a device loses words while it finds its cap. Twenty rules for senders had gained nothing on fresh seeds.
What had gained lay outside the protocol: a router that sorts, a cap that is a setting, and a mover that knows it has moved. The manual said only "send voice first", which with strict priority starves the keys.

## The router's recipe

`packaging/voice-first.sh` is HTB with two classes, since that is in nearly every kernel. Neither CAKE nor `prio` was in ours.

| One talker behind 500 kbit/s, beside an upload | Longest gap, ms |
| --- | --- |
| A plain queue of a second | 1,038 |
| The recipe, six runs | 61 to 82 |

A wrong guess: that a `bfifo` would do for the short queue. The upload then got only 141 kbit/s over IPv6. We took the cause to be merged segments that are longer than the whole queue.
With a `tbf` in its place, which cuts them up, it gets 295 to 324.

| Ten real peers behind one queue, four of whom restart three times; four seeds | Longest gap, ms | p99 to be on the air, s |
| --- | --- | --- |
| 1,400 kbit/s, a plain queue of 200 ms | 0, 320, 260, 460 | 1.4 to 2.6 |
| 1,400, the recipe | 0, 20, 0, 20 | 2.0 to 3.2 |
| 1,000, plain | 620, 540, 520, 460 | 2.3 to 3.6 |
| 1,000, the recipe | **2,120**, 700, 40, 120 | 3.6 to 7.0 |

So it is no cure for a link that is too thin, and it slows joins. The 2,120 was not traced.

## The lab's aids

They are options, and off. Each row is the same 600 fresh seeds of up to 12 peers with a cap or a radio, from 77000100000, before this release's other work on thin links.
A difference of under ten is chance.

| Aid | `time` | `progress` | A run's worst gap, mean ms | p99 to be on the air, ms |
| --- | --- | --- | --- | --- |
| None | 24 | 2 | 220 | 3,879 |
| Movers are told | 22 | 3 | 208 | 3,939 |
| Caps are stated | 23 | 3 | 206 | 4,574 |
| Voice first at backhauls | 17 | 2 | 207 | 3,938 |
| That, and on the air | 15 | 0 | 172 | 4,004 |
| All four | 13 | 2 | 177 | 4,578 |

We had expected a stated cap to gain most. On these seeds it gains nothing, and joins are slower, probably since control is paced from the start. It pays behind a limit with no queue:
`stated_cap` in `checks/networks` has a gap of 42 ms with it, and 600 without. The sorter schedules each packet, and is no formula of shares.

With voice first at backhauls, seed 77000100318 raised an alarm of secrecy: a text, sent after its author's restart on an old disk, could be opened by two who had no seat when it was written. The aid only reorders and drops, so that can happen without it. It was not traced here.

## A limit that drops

A hotspot's limit for each guest has no queue, so no delay shows it. A talker behind 128 kbit/s lost half of each message for ever.

The talker asks listeners for counts of her media, and takes what arrives for the cap. The hard part was when to begin asking.

| The lead | Frames played in a minute, five limits of six seeds | Other seeds that it changed | Harm |
| --- | --- | --- | --- |
| None | About 46% behind 160 kbit/s | | |
| One pulse that reports loss, and a cut at the first count | 96.5 to 99.5% | Not counted | On wide links the mean worst gap rose from 50 to 118 ms, probably because outages passed for limits |
| One member's reports stay high for 1.5 s, and two counts | 34 to 96% | Not counted | None seen |
| Any member's do ([its rule](policer-by-pulses.patch)) | 76 to 97% | 60 of 300 | With real processes 200 kbit/s was never found: pulses come only when asked for |
| A listener says so, after 6 gaps in 1 s | 94.7 to 97.3% | 28 of 300 | No false cut |
| **The same after 14 gaps in 2 s** | 93.7 to 96% on three of the limits | 1 of 150 | |

With real processes, behind 128 kbit/s or 100 packets a second, the fifth message went from 34 to 56% to 100%. A loss of under 12% is no lead.

Wrong guesses:

- **That a question could follow the media.** A limit drops the tail of each burst, so only the first listener was ever asked. It worked with real processes, and not in the simulator. It now goes at the head.
- **That a count cannot be negative.** Media overtakes a question, and rounding that up to zero showed a steady 8% of loss on a clean link.
- **That a listener's last count was recent.** One who had not been asked since before a cut reported the old loss, and caused another.
- **That trying a higher limit is free.** A rise can flip a tree back to direct sends, which cost 820 ms once. Rises are now rare, and rarer after each failure.
