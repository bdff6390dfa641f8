# Random loss was taken for an overflowing uplink

Area: transport. Status: partly fixed.

**Found by** `jitter_loss_and_a_longer_route_are_not_taken_for_a_cap`, when [a change of timing](../late-is-not-lost.md) dealt it anew.

**How it showed.** After 8 s of 30% loss and 80 ms of jitter, a talker with no cap assumed one of half its rate.

**Cause.** Three trains in a row whose heads come and whose ends do not are taken for a short queue that stays full, unless the weather is rough. That is judged by trains that come whole, and such loss leaves few.

**Fix.** An overflow spares the heads. So it is not believed while five of the last 16 have been lost.

**Test.** That one.

**Cost.** A short queue is found later on paths that also lose a third of their round trips. That was not measured.

**What remains.** In the first 700 ms of such weather there are too few trains to tell. On 60 other seeds a false cap came on 25 before both changes, on 19 before this one, and on 17 after it, all within that time.
`nor_is_heavy_loss_in_its_first_second` in `crates/link/tests/links/uplink.rs` is expected to fail. It stops at the first of 60 seeds that shows a cap, and 20 of them did.
