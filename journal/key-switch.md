# Switching keys without pausing audio

## The problem

A busy call makes about ten views a second, each with its own key, and about five of its listed
members are dead at any moment. A switch must not silence anybody, and the old key must go out of use
quickly, because whoever has just left still holds it.

## Options

| Option | Cost | Built |
| --- | --- | --- |
| A barrier: switch when all have acknowledged | waits for the dead, who are dropped only after 2 s | no |
| Acknowledgements per listener, and the old key for 150 ms to the rest | 3,540 messages a view at 60 members, and some listener is always dead, so every rekey takes the full 150 ms | no |
| Switch at once, and serve the old key to those who ask | nothing in the usual case, and a round trip of buffered frames for a laggard | yes |

The first two were ruled out by that arithmetic, not by a run. The third works because members stage
the key when the proposal arrives, a round trip before anyone can use it.

## What the simulator showed

`muster lab sim scenarios/busy_call.toml`, seed 1, in ms:

| Version | `rekey_ms` p50 / p99 | `remove_ms` p50 / p99 | `gap_ms` max |
| --- | --- | --- | --- |
| first | 62 / 939 | 1,555 / 8,438 | 60 |
| with the first two corrections below | 62 / 253 | 143 / 332 | 60 |

Other parts of the protocol changed between the two runs too.

## Wrong guesses

- **"Listed as dropped" does not mean "on our side".** A member that came back kept its old key for
  everybody who was dropped and alive. In a busy call that is always somebody, so one returning talker
  kept a stale key in use for 10 s. A companion now needs a link that never broke.
- **Not every laggard is worth serving.** A listener that woke from a pause asked for a key that was
  nearly a second old, and got it, although it would catch up within a round trip or two. A first
  request must now come soon after the switch.
- **A companion could come back.** One that left and joined again looked as if it had been reseated,
  and got a frame under the old key. The fault search found it. The set of companions now only shrinks.

## Smaller choices

- SFrame's counter is the frame's sequence number. That saves two or three bytes a frame, and a sealer
  enforces single use with the same replay window that the links have.
- The key id holds the whole view number. With the 4 bits that RFC 9605 suggests for MLS it would wrap
  in under two seconds, while keys are kept for three.
- A frame is never sealed again under a *newer* key, which would hand a joiner speech from before its
  view. Repairs send the same bytes.
