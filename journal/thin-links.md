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

## Still missed

- **The worst time to be on the air** was over 1,500 ms in four seeds of six. The slow joins that
  were traced waited for a view in flight and then their own, at 300 to 600 ms each, or for a
  takeover, which suspects later on thin uplinks.
- **A cap that appears in mid-call** is found by a speaker in about 0.8 s, but listeners lose up to
  3 s, which breaks the promise of 500 ms. The rest of that time has not been traced.
- **500 kbit/s at 60 members** does not form in 30 s. The cap is found, but entrants fall seconds
  behind, lose the key, and need new seats.
- **With real processes** (`lab run`), the last build had a worst time to be on the air of 1,597 ms,
  and one gap of 540 ms. In 20 s of uncapped `busy_call`, loss passed for a cap twice.
