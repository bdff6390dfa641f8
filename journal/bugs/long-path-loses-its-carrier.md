# Over a satellite a healthy carrier is taken for dead

Area: networks. Status: open.

**Found by** a tester (a model), with real processes on a delayed link that lost nothing.

**How it shows.** Through a carrier, at a round trip of 0.6 or 0.8 s, a message of 4 s loses 0.6 to 2.1 s (6 runs of 7). At 0.9 s a whole one was lost, and the call was cut off three times. Nothing is lost at 0.35 s, or at 1.2 s on a direct path.
With UDP blocked and a round trip of 1.6 s, each of 36 connections in 40 s was closed before TLS was done, and `doctor` blamed the network.

**Cause.** `introducing/client.rs` measures the round trip only from a reply to its last request. Beyond 400 ms a repeat has always left by then, so the figure stays zero. The carrier then seems silent, and the session is replaced.
`host/ways/fallback.rs` allows 2.9 s for two round trips. Every wait on that path should come from the measured round trip.

**Test.** `a_carrier_is_kept_over_a_round_trip_of_most_of_a_second` in `crates/node/tests/ringing/open.rs` is expected to fail. It shows that the carrier is taken for silent: no speech was lost in that simulated network. TCP's wait has none.
