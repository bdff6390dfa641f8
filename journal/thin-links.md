# Sixty members on 1 Mbit/s uplinks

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

## Still missed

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
