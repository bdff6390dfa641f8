# A ring by name misses its person, or takes the nearer of two

Area: organisation. Status: open.

**Found by** two testers (models), with real processes. Each showed in 3 runs of 3. The causes are by reading.

**Words that fit.** Mary Jane Watson is in reach, and `ring "Watson, Mary Jane"` gives 12. So does `maria garcia` for María Elena García López, and `Mary-Jane` gives 34. A device answers only to some runs and pairs of its name's words, in their order (`peer/ringing/naming.rs`).

**The nearer namesake.** Two Sam Lees are in the caller's own call, one over a round trip of 0.7 s. Each can be rung by callsign. `ring Sam Lee` should give 34, and rings the near one. At 0.1 s it is right.
The search waits a fixed 400 ms after its third knock (`peer/ringing/search.rs`), and does not consult the names of fellow members.

**Tests,** expected to fail: `words_of_a_name_ring_its_bearer_in_any_order` in `tests/commands/open/answers.rs`, and `a_shared_name_rings_nobody_though_one_of_its_bearers_is_far` in `crates/node/tests/ringing/open.rs`.
