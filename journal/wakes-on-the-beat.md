# Waking on the player's beat

Area: speed. Status: decided.

**`fleet_heal` takes a quarter fewer wakes,** 70 a second for each peer and not 90. The floor is 50 for whoever talks or hears several.

## The problem

A log of each wake of 150 real peers, over one run of 46 s, by the state in which the peer had gone to sleep:

| Thousands of wakes | Before | After |
| --- | --- | --- |
| No patience: talks in one call, and listens in another | 160 | 0 |
| No patience: hears several, in bundles, at under 60 packets a second | 126 | 1 |
| No patience: a call is changing | 157 | 60 |
| No patience: a datagram that no call took has come in the last 250 ms | 59 | not logged |
| No patience: hears one talker, or none | 69 | 87 |
| Patient | 127 | 400 |
| All | 709 | 548 |

The rarest states are left out, and the second column also has the lab's own change, below. Each of the first four rules had a reason, and each was wider than its reason.

## What changed

1. **A talker may await its player for its other calls.** Where the microphone's timer is the player's beat, that is no extra wake, so one packet is reason enough. Where it is not, the rule for a listener holds.
2. **A listener to several waits from 30 packets a second,** and not from 60. The old bound left out the pulses and timers between the packets. A listener to one still does not wait: it would save a few wakes, and ask for each repair later.
3. **While a call changes, only its vote and its links keep their timers.** Control wakes the peer at once, as ever. Voice is read as it comes only for 400 ms after a view that seats somebody, since hellos and keys are in that lane.
   A device that lags waits for the beat even then.
4. **Only a flood ends patience:** over 32 strays at once, or 400 a second. One had been enough, and those who were cut off send a few until they learn of their drop.

Whoever passes bundles on still reads each at once. A frame that waits for the beat would not have been mixed before it. The lab counts that wait, so its median `frame_delay_ms` rose from 53 to 58.

## Times

Builds without link-time optimisation, on a machine whose other cores were full. Each pair ran at the same time. The new builds also [rest](resting.md).

| µs a frame | Before | On the beat, and resting | And in [huge pages](huge-pages.md), with the lab's change |
| --- | --- | --- | --- |
| Steady talk, all on the same six cores | 110 | 86 | 73 |
| `fleet_heal`, seed 2, four cores each | 192 | 159, under `perf` | |
| `fleet_heal`, seed 5, four cores each | 168 | | 129 |

## The lab's own wakes

A lab peer holds each datagram until its delay is over. It watched its socket whenever it held none, which took a wake and four calls of `epoll_ctl` each time. It now looks on a timer while datagrams are frequent, and watches while they are rare.
No datagram comes at another time. That is no gain of the product's.

## What failed

**A shorter slice from the scheduler.** Since Linux 6.12 any thread may ask for one. With 500 µs for the peer and 100 for its disk, in place of 2,800, in turn:

| | As it is | Short slices |
| --- | --- | --- |
| The 33/27 heal on six cores: longest gap, ms | 340, 180 | 240, 180 |
| `fleet_heal` on four: longest gap | 320, 440 | 520, 600 |
| Its p99 of a return | 689, 765 | 748, 910 |

Where all ask, nobody is ahead, and there are nearly twice as many preemptions.

## What is left

- A third of a listener's beats find nothing, since bundles come every 40 or 60 ms. To sleep through one, it would have to watch its socket and keep its timers, which costs as many wakes.
- Control in calm calls is 11% of the wakes: bulletins, acknowledgements and probes. The timers of devices that are cut off are 9%.
- A real microphone and loudspeaker have a beat each, so such a device wakes twice in 20 ms while it talks in one call and hears several in others.
