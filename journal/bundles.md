# Several frames to a packet, in place of a shared clock

Area: transport. Status: decided.

## The problem

A radio charges by the packet. A frame of 80 bytes takes 46 µs of a 24 Mbit/s channel with all its headers, and its
packet 200 µs more. The release sent one frame to a packet, and saved processor time instead: talkers sent on
[a common grid](wakes.md), so that a listener woke once for all of them. On a shared channel that grid also
puts everybody's packets into the queue at the same instant.

## The choice

A bundle holds one to four frames. The speaker works out what the whole call would send if all talkers did as
it does, and takes the fewest frames that keep that under a budget. It says in each bundle when the next is due, so a
listener knows when one is late without a clock in common. The grid is gone.

Longer Opus frames would save the 23 bytes that each frame's seal costs. They were not tried. A bundle must
be able to change its length at any frame, to straddle a change of key, and to repeat part of the one before,
and separately sealed frames of 20 ms do all three.

| Where | Frames | Why |
| --- | --- | --- |
| A wire, few talking | 1 | Nothing is gained by waiting |
| Multicast that repeats | 2 | A frame that is lost once waits for two bundles. Its p99 is 93 ms |
| Other calls on a radio | 3 | They share the air with calls that they cannot hear |
| Everybody talking, or a standing queue | 4 | The first frame waits 60 ms |

Small calls on a radio began with two frames. The 13 talkers of `camp` then left too little air for a single death.

## What it cost

- With all 60 talking, `full_call` has a frame delay of 60.1 ms at p99 in the simulator, and misses its bound.
  `rekey_storm` has gaps of 80 ms at p99, and misses that bound.
- A newcomer would wait for the next bundle, so it is sent the newest frame at once.
- The jitter buffer began to play at a talk's first frame, and then made up 20 to 40 ms of sound while it waited for
  the first full bundle. Only a run with real sound showed that. It now starts at the second frame.

## Bundles off the radio

A packet also costs its listener a wake, which is most of what a peer costs its machine. Two rules came with
`b11a66a`. Figures are from the simulator, on each file's own seed, unless they say otherwise.

| Rule | Scenario | Before | After |
| --- | --- | --- | --- |
| Two frames, not one, where every round trip is 40 ms or more and the call sends over 200 packets a second | `fleet_600`, cut to 30 s: packets a frame | 1.12 | 0.73 |
| | its median frame delay, and wait to be on the air, ms | 31, 194 | 45, 192 |
| | `small_calls`: packets a second | 21,600 | 13,800 |
| | its wait to be on the air, p50 and p99 | 178, 996 | 186, 926 |
| Three, not four, where even four would fill any radio and there is no queue | `full_call`, real processes: frame delay p99 | 79 | 55 |
| | its packets a frame | 0.26 | 0.345 |
| | `rekey_storm`: gap p99 | 80 | 60 |

The second rule at first held on any path. `satellite` then had gaps of 160 to 220 ms on three seeds of four, against
one before, so it stops at round trips of 200 ms, where nobody would notice the wait. The cause of those gaps was not traced.

`busy_call` keeps its bundles, and a frame delay of about 110 ms at p99 where the release had 65. Its bound is 120. Its
talkers send as many packets as those of `no_multicast`, and nothing tells them that they are on a wire.
