# Several frames to a packet, in place of a shared clock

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
