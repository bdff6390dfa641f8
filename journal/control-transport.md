# Control messages: our own transport, with parity

Area: transport. Status: decided.

## The problem

A view is in use only when *every* member has its proposal and its certificate. A proposal of 9 KB to
59 members is over 500 datagrams, so at 1% loss somebody loses one nearly every time. The tail of one
link is the median of the call.

All times below are simulated, in ms, until the last of 59 has the message, as p50 / p90 / p99 of
300 broadcasts (100 on thin uplinks and for cold starts). Delay is 25 to 35 ms each way. Commit
`04d471c` has every design: `cargo bench -p muster-link`, the same with `--features
plain-resend,plain-fan-out`, and `cargo run --release` in `crates/link/experiments/quic`.

## QUIC, resending, or parity

| 1% loss | QUIC | own, resending | own, parity |
| --- | --- | --- | --- |
| 150 B | 35 / 199 / 219 | 35 / 120 / 126 | 34 / 35 / 35 |
| 2,300 B | 120 / 195 / 282 | 109 / 116 / 195 | 34 / 35 / 35 |
| 9,000 B | 190 / 262 / 331 | 115 / 119 / 201 | 35 / 35 / 35 |
| 2,300 B, cold connections | 391 / 579 / 643 | no handshake | no handshake |
| one link, after an outage of 1 to 2.5 s | 1,039 / 1,646 / 1,834 | 127 / 175 / 269 | 120 / 172 / 180 |
| sender's KB for 150 / 2,300 / 9,000 B | not measured | 16 / 153 / 574 | 33 / 251 / 743 |

QUIC is `quinn-proto` 0.11 with one stream a message, its defaults, and the right initial round trip.
It was not tuned further, and 0-RTT was not tried. Warm, it is not far behind plain resending, so
resending alone would hardly justify a transport of our own. The other rows do: a takeover talks to
59 peers that it may never have written to, a healed link must not sit out a back-off, and streams
have no place for parity.

Parity takes the round trip out of the tail for 30% to 110% more bytes. At 5% loss it still gives
35 ms at p99, against 207 for 2,300 B and 351 for 9,000 B. We kept it.

It does little against **runs of loss**. With 1% loss in runs of 3, 2,300 B takes 35 / 116 / 263,
against 35 / 196 / 348. The number of spares follows the rate of loss, not the length of its runs.

XOR parity was set aside on paper: two interleaved parities over 8 fragments fail for about one
listener in 500, so for one view in nine, and two of Reed-Solomon for one in 8,000.
`reed-solomon-simd` was the first choice, but builds tables for a 16-bit field at run time, and a
peer in a small call should fit in 3 MB. `reed-solomon-erasure` works in GF(256).

## Thin uplinks

| 1 Mbit/s, 1% loss | paced fan-out | tree of members |
| --- | --- | --- |
| 2,300 B | 1,989 / 1,995 / 2,004 | 439 / 454 / 467 |
| 9,000 B | never: copies expire in the queue | 1,002 / 1,052 / 1,790 |

The tree was used for thin uplinks only, since with no cap its extra hops would be pure delay.
[Shards](thin-links.md) have since replaced it.

Finding the cap took the most wrong guesses.

- **Three growing delays in a row** seemed proof of a queue. With 80 ms of jitter it "found"
  1.6 Mbit/s, which was just the rate at which the speaker was sending. A sample now counts only if
  its rate depends on its wait.
- **A route that got 125 ms longer** passed for a cap of 137 kbit/s. Pulses with nothing ahead of
  them now measure the noise and move the base.
- **A millisecond stamp does not name a packet.** A heartbeat that arrived was credited with the
  85 KB sent after it in the same millisecond, most of it dropped, which "proved" 46 Mbit/s on a
  1 Mbit/s link. Reports now carry a byte of the counter.
- **Dropped bytes inflate every later sample.** Only the filling of the queue gives a true rate.
- **Members of the tree don't know their own cap**, having never sent much, and would overflow their
  queues. A parcel now carries its sender's capacity, which they borrow for a second.
