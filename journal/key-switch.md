# Switching keys without pausing audio

Area: secrecy. Status: decided.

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
- **Whoever lacks a key should ask at once.** Most laggards have only lost a proposal, and have the
  key 60 to 90 ms later. Asking kept the old key in use for that long and a round trip more, to
  deliver frames that were waiting in the listener's buffer anyway. With a wait of 90 ms, `rekey_ms`
  p99 in `busy_call` fell from about 200 to about 110. A companion that is hundreds of views behind
  must not wait, though: the test of an hour's split caught that.
- **One "I have caught up" is enough.** If it was lost, or overtook the last request, the speaker
  served on for 160 ms. That was the tail of `remove_ms`, at 425 ms. Every frame under an old key now
  asks whether it is still needed.
- **A working link means a listener.** A companion that had hung up, with its leave unrecorded, was
  still listed as dropped and still sent heartbeats. `remove_ms` in `split_33_27` was 2,468 ms. The
  scenario has no bound on that figure, so nothing failed. Companions now answer the same question.
- **Resending all recent frames to whoever asks is harmless.** It included frames from before the
  listener's seat, which a restarted listener played twice. The fault search found it.

## A newcomer's first frames

At 1% loss, one of 50 listeners loses a given frame 40% of the time, and a newcomer is on the air
only when the last has heard it. So frames from and to a new seat go twice for 60 ms. The slowest
samples of `busy_call` then spent 40 to 65 ms between saving their view and being on the air, of
which 55 can be the wait for the next frame and its trip. Sending the last frame again under the new
key would save some of that wait, and was not built: it hands a joiner speech from before its view.

## Smaller choices

- SFrame's counter is the frame's sequence number. That saves two or three bytes a frame, and a sealer
  enforces single use with the same replay window that the links have.
- The key id holds the whole view number. With the 4 bits that RFC 9605 suggests for MLS it would wrap
  in under two seconds, while keys are kept for three.
- A frame is never sealed again under a *newer* key, which would hand a joiner speech from before its
  view. Repairs send the same bytes.
