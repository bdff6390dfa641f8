# Sixty members on 1 Mbit/s uplinks

Area: transport. Status: decided.

## The problem

`thin_links` did not form: 7 views in 30 s, with nobody talking. Three things were wrong at once.

- The founder's first view is a burst of 24 KB, which fills a 200 ms queue. Every link opened after
  that takes the full queue for its base delay, so the cap was found late and ten times too high.
- A proposal went whole down one tree of members, which took 1 s for 9 KB.
- Everybody who was behind asked the leader, because its heartbeat is the first sign of a view.

All figures are from the simulator unless they say otherwise.

## Spreading

`cargo bench -p muster-link`: ms until the last of 59 has the message, as p50 / p99.

| design | 2,300 B | 9,000 B |
| --- | --- | --- |
| paced fan-out (`04d471c`) | 1,989 / 2,004 | never |
| one tree, each hop acknowledged (last in `578b73f`) | 439 / 467 | 1,002 / 1,790 |
| shards with parity, a tree each, no acks (`b3a2349`) | 180 / 209 | 293 / 320 |

One level of 59 tiny shards was worked out on paper only: about as quick, with four times the
packets. Repair by the origin was left out, because laggards fetch anyway and parity covers a dead
carrier with no timeout.

A spread message has no provable sender, so it arrives as an event of its own, and membership takes
only proposals and certificates from it. The old tree let one member make another "say" anything.

## What each step bought

"Formed" is when the last view of the formation was chosen. A run has about 34 samples of the time
to be on the air, so its p99 is its worst.

| step | formed, s | on the air p50, ms | worst, ms | played |
| --- | --- | --- | --- | --- |
| shards; timers allow for the leader's cap | 13 to 18 | 1,750 to 2,625 | 3,441 to 7,766 | 85 to 94% |
| the leader is fetched from last | 19 to never | 909 to 1,256 | 1,629 to 4,264 | 99% |
| probes within control bursts; ten seats a view; wait until entrants know their seat | 7 to 14 | 771 to 1,184 | 1,806 to 4,022 | 99.5% |
| a busy member names another; members keep trees that they reach late | 5 to 13 | 798 to 1,157 | 1,470 to 2,902 | 99.4% |
| members escort joiners (seeds 1 to 6) | 5 to 7 | 761 to 884 | 1,414 to 2,096 | 99.5% |

## Wrong guesses

- **That a queue's growth would always be seen.** A founder has one proven link and no base delay
  on it. Only the slope within one burst on that link tells.
- **That pacing's own backlog predicts waits.** Pacing keeps an 8% margin, so under steady load its
  backlog is long and the real queue empty. The cap swung between 0.6 and 2.5 Mbit/s until the
  prediction got a clock of its own.
- **That three rising delays are rare in jitter.** Among 16 samples with 60 ms of it they are
  common: 536 changes of cap in one uncapped run of 25 s. It now takes five, and a wait of 80 ms,
  unless the noise is known to be low.
- **That a full queue shows as loss.** Under a speaker it passes the same listeners of each frame and
  no others, so the links that can report have lost nothing.
- **That the leader should send joiners what they need.** It is the one member with no room, and
  may be talking too. The others learn of a view about 220 ms later, but a joiner is not heard
  before that anyway.
- **That a path which flaps should be left alone.** Its challenges kept the link looking alive while
  its relay was dead. A direct path that works now always wins.

## Other conditions

One seed each, a few changes before the last. Nobody was falsely evicted.

| condition | on the air p50 / worst, ms | longest gap, ms | played |
| --- | --- | --- | --- |
| 2 Mbit/s | 461 / 1,495 | 140 | 99.8% |
| 30 members | 567 / 1,298 | 240 | 99.7% |
| queue of 1 s | 835 / 1,594 | 260 | 99.5% |
| queue of 50 ms | 848 / 2,583 | 300 | 97.2% |
| 20 of 60 capped | 634 / 1,407 | 180 | 99.4% |
| only the leader capped | 556 / 2,492 | 20 | 99.3% |

## A cap that appears in mid-call

Listeners lost 2 s, of which finding the cap took 0.2 to 0.4. A log of each peer's cap, backlog and
bytes per 100 ms showed the rest. Runs are of 60 members with no churn, capped at 5 s.

| step | longest gap, ms | played |
| --- | --- | --- |
| before | 2,120 | 87.8% |
| no relays while our uplink is congested | 860 | 91.8% |
| the backlog is recounted when a cap is found (seeds 1 to 4) | 340 to 680 | 96.2 to 97.7% |

The speaker took the queue to be as long as its last report, some 60 ms, when it was full at 200.
Repairs then filled all the room that it believed it had, so the queue never drained, and dropped
the same forwarders of every frame. In one trace the new cap also vanished for 100 ms. Late reports
of prompt datagrams from before the flood could do that, and now don't count.

With churn, four runs had longest gaps of 320 to 800 ms, two of them on earlier builds. Letting any
member's cap warn the others might remove the rest. It was not tried, because one member's false cap
would then slow a whole call.

## A lossy radio is not a thin one

The test of a member that loses 80% one way was expected to fail on nested relays. That part was
already mended, yet 44 seeds of 121 failed, all with the leader as the victim.

| change | seeds that fail, of 121 |
| --- | --- |
| none: the leader infers 230 to 380 kbit/s from its loss, and everybody adopts that | 44 |
| no cap under 800 kbit/s is taken on the leader's word | 25 |
| loss counts as overflow only if what passes has waited | 19 |
| in a small call, a member that missed a proposal asks for the old key at once | 0 |

The third did nothing while it applied only to calibrated links: a steady speaker never sends a
pulse that is certainly unqueued.

## When every path is poor

Packets a second from each of 48 peers, in calls of 4 to 20. It is 184 on a good network.

| network | relays sought at once | after 1.2 s out of touch |
| --- | --- | --- |
| 300 ms of jitter | 304 | 224 |
| 35% loss | 298 | 255 |

The share of frames played did not change (99.2% and 76%).

## What was missed at `fb5c5c1`

- **The worst time to be on the air** is 1,332 to 2,027 ms over seeds 1 to 6, and over 1,500 in three.
  A view that is proposed just after another takes 400 to 530 ms, not 170, and a joiner may wait for
  two. A dead leader costs 750 ms to suspect and 460 to replace. One joiner took 1 s to get its first
  view. Having the senior members watch a thin leader closely, and referring only to members that
  were just heard, gave 1,239 to 1,993 with four seeds over, and was not kept.
- **Forming** took 5.9 to 12.1 s over 16 seeds. A straggler with no view believes only the members
  that its ticket names, and those are the busiest, so their referrals are no use to it. Serving it
  despite congestion gave 5.9 to 13.3 s, and was not kept.
- **500 kbit/s at 60 members** does not form in 30 s. The cap is found, but entrants fall seconds
  behind, lose the key, and need new seats.
- **With real processes** (`lab run`), on 32 cores with a load of 50 to 100, two runs had worst times
  to be on the air of 2,149 and 1,985 ms, and longest gaps of 1,100 and 320 ms. The long one was not
  traced: the second run logged every change of cap, and nobody lost theirs.

## One rule for the cap, and less work for the leader

`0791901`, `803215d`, `f1a87e5` and `aa3c473` replaced five detectors with one ladder of rates, made a
speaker test its uplink, moved a joiner's keys off the leader, and let a talking leader hand over.
They were measured only together, afterwards, at `db3d86c`. The last row adds the sections below.
Each cell is the range over seeds 9301 to 9310, which no change was tuned on.

| | `thin_links`: formed, s | worst join, ms | over 1,500 | `cap_in_mid_call`: longest gap, ms | over 500 | worst join, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `fb5c5c1` | 6.7-9.5 | 1,314-2,749 | 7 | 360-1,160 | 5 | 1,337-5,893 |
| `db3d86c` | 4.5-5.0 | 922-2,078 | 1 | 320-500 | 0 | 883-1,715 |
| `5be21b5` | 4.2-5.2 | 934-1,441 | 0 | 300-440 | 0 | 806-1,450 |

So most of the gain in those two files is the four commits'. Other sizes and caps showed what they
had left. `thin_links` played 99.57 to 99.66% at `db3d86c`, and 99.47 to 99.62% at the end. The likely
price is that a speaker now gives up its direct routes while a view waits.

## Other sizes and caps

Both files were played with other sizes and caps, and the fault search had ten seeds in which a call
of 5 to 14 broke promise 5 under 0.9 to 1.8 Mbit/s. Each cause was found by summing a peer's
datagrams by size and tenth of a second, beside its cap.

| Seen | Cause | Change |
| --- | --- | --- |
| A speaker sent twice its cap for 30 s, and a call of 16 never formed | Links opened behind its full queue took that for their base. Their waits disagreed with the others', the noise estimate rose to 120 ms, and nothing could exceed it | `overflow.rs`: a run of long waits is a standing queue, whatever they fit |
| 3 Mbit/s from a leader of five | On a 2 ms round trip, each message went again in four copies every 20 ms to a peer that talked but could not hear | After one resend, the peer must show that it hears us |
| Only the leader had a view for 2 s | A repeat of the proposal was queued ahead of the certificate. Then replies to those who probed for it starved its shards until they expired | No repeat behind our own backlog. Bulk gets a turn after 700 bytes of signals |
| 2 s for a view of three, while 58 knocked | Answers are not paced | None is sent behind a queue |
| A cap went from 470 kbit/s to none and back, four times in 3 s | A joiner's links understate waits, so the ladder's top rung won | A beaten cap is at most doubled |
| Trees on wide links | Newcomers kept for 20 s a cap that a member had only assumed. A dropped speaker took the silence of the others for a flood | Hearsay ends with the seat. Only a seated speaker counts the starved |
| `busy_call` was slower at 7 Mbit/s than at 3 | Its leader needs 35 Mbit/s, and was not thin above 6 | Any measured cap is thin |
| Then eight handovers in a row, and a leave took 4 s | Each heir met the cap with its first view, and the rest still seemed wide | No relief above 2 Mbit/s, and each leader gets its own 3 s |

Nine of the ten seeds then passed. In the tenth (81413) two calls share an uplink that neither fills.
A later search found gaps of 540 and 760 ms in two calls of six (92901, 39792), which were not traced.

| `db3d86c` to `5be21b5`, six seeds | longest gap, ms | mean played, % | worst join, ms |
| --- | --- | --- | --- |
| 30 on 500 kbit/s | 380-15,960 to 100-620 | 93.0 to 97.6 | 1,879-5,044 to 1,615-2,486 |
| 16 on 500 kbit/s | 160-660 to 180-260 | 98.6 to 99.1 | 927-5,438 to 1,659-2,393 |
| 24, 500 kbit/s from mid-call | 240-1,360 to 180-500 | 94.0 to 96.1 | 892-1,771 to 1,083-1,949 |
| 60, 600 kbit/s from mid-call | 1,400-2,560 to 560-880 | 72.7 to 90.9 | 1,444-3,641 to 1,388-2,903 |
| 60, 1 Mbit/s from mid-call, four talking | 400-460 to 340-560 | 95.8 to 95.8 | 724-1,899 to 937-1,425 |

Six seeds flatter the calls of 16 and 24. On the seeds used for tuning, builds near the last had a gap
over 500 ms in one run of eight, and in 7 to 18 of 32 (21 before).

The median join of a shortened `busy_call` at 7 Mbit/s went from 950 to 376 ms, and at 20 Mbit/s from
617 to 322. The last 100 ms of each came from spreading above 50 ms instead of 150. With no cap its
leader still sends 35 Mbit/s: nothing there tells it to spread, and spreading costs two more hops.

### What failed

- **Repeating a thin proposal sooner** (after 400 ms, not 740) did nothing for the tail of the vote in
  calls of 8, 16 or 60.
- **Lowering a known cap as quickly as one is first found.** A queue that drains at a third of real
  time looks as if it stood, over 60 ms. Caps of 1,000 fell to 350. It now takes 180 ms.
- **Never guessing under 1 Mbit/s on the word of starved listeners** kept false floods harmless, but
  18 runs of 32 broke promise 5 at 500 kbit/s, against 7.
- **Telling newcomers only of measured caps** ended the false ones, but slowed forming on a long, lossy
  path from 6 s to as much as 10.
- **Counting a member as busy at a quarter of its uplink.** Once members took turns to forward, joins
  at 500 kbit/s were a third slower, probably because nobody was idle enough to escort. It is now 42%.

### The fragile test

`one_frame_to_everybody_nearly_always_finds_the_cap` demands 25% accuracy of 20 seeds. Of 200 seeds,
2 to 4 were out, so any change to the random stream had about one chance in four of failing it. The
test stands. The estimate now moves a quarter of the way to each long wait, not a sixteenth, and the
200 then lay between 91 and 122%. `one_broadcast_finds_the_cap` is the weaker one: at 500 kbit/s, 12
seeds of 100 were out, and 2 still are.

## Still missed

- **60 on 500 kbit/s** now form, in 10.5 to 11.4 s, where three of four never did at `fb5c5c1`. That is
  over the 10 s of `progress`. The uplinks that were traced are full throughout, so it needs fewer
  bytes, not better timers.
- **A cap under about 700 kbit/s in mid-call** takes two guesses, each a full queue late.
- **A member on 200 kbit/s** among 30 who all talk is under the lowest guess. Its queue stays full, and
  many never hear it. The ten longest gaps were all in its own speech.
- **Two calls on one uplink** would need one estimator for the device.
