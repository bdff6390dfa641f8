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
   A device that lags waits for the beat even then. A branch also keeps its timers while it has no majority, or is knocked at: its knocks are what finds a heal. That came after the figures here, and costs some wakes during a split.
4. **Only a flood ends patience:** over 32 strays at once, or 400 a second. One had been enough, and those who were cut off send a few until they learn of their drop.

Whoever passes bundles on still reads each at once. A frame that waits for the beat would not have been mixed before it. The lab counts that wait, so its median `frame_delay_ms` rose from 53 to 58.

## Times

Builds without link-time optimisation, on a machine whose other cores were full. Each pair ran at the same time. The new builds also [rest](resting.md).

| µs a frame | Before | On the beat, and resting | With the lab's change, and [huge pages](huge-pages.md), which were not kept |
| --- | --- | --- | --- |
| Steady talk, all on the same six cores | 110 | 86 | 73 |
| `fleet_heal`, seed 2, four cores each | 192 | 159, under `perf` | |
| `fleet_heal`, seed 5, four cores each | 168 | | 129 |

## The lab's own wakes

A lab peer holds each datagram until its delay is over. It watched its socket whenever it held none, which took a wake and four calls of `epoll_ctl` each time. It now looks on a timer while datagrams are frequent, and watches while they are rare.
No datagram comes at another time. That is no gain of the product's.

## What a starved peer does first

A log of each wake's phases, in the 33/27 heal on six cores. These are the means of the 47 wakes of one run in which a frame was spoken over 80 ms late, and so lost. A second run had 9 such, and the same shape.

| Before the frame was spoken | ms on the clock | ms of processor time |
| --- | --- | --- |
| The rest of the wake before | 62 | |
| Waiting for a core, after the sleep | 1.5 | |
| Reading 145 datagrams | 5 | 1.0 |
| Tasks: a finished write, and the vote's work after it | 44 | 3.5 |

**The wrong guess was that voice waits behind the reading of control.** That is short, and must come first, or the links would judge a silence by what lies unread.
A process that has slept gets its core at once. It waits only once it has used its share, in the middle of a wake. So [the application's timer was run before the tasks](speak-before-the-tasks.patch).

| Four pairs of runs, in turn | Tasks first | Timer first |
| --- | --- | --- |
| Timers that ran over 80 ms late | 7, 5, 16, 144 | 4, 14, 3, 3 |
| Over 20 ms late | 140, 74, 125, 605 | 161, 144, 157, 116 |
| Longest gap, ms | 80, 120, 100, 460 | 80, 120, 100, 160 |

One bad run makes most of that difference, so **no gain is proven.** A real microphone's frames are tasks themselves, and keep their place in that queue. It would help only the lab's speakers, so it was taken back.

## What failed

**A timer slack of 500 µs,** so that one interrupt serves several peers, took 2 and 6% off two runs' processor time. It does nothing for a device with one peer, and is not kept.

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
