# A guest who comes late lets the excluded back in

Area: secrecy. Status: open.

**Found by** the model that made [guests keep the excluded out](guests-alone-let-the-excluded-in.md), by reading. The simulator shows it. A tester (a model) saw the same with real processes, in 3 runs of 3, when a guest who had been told hung up and rejoined.

**How it shows.** A deputy revokes a device, which does not heed that. The last card holder hangs up, and three guests keep the device out. A fourth then joins on their ticket.
The device gets a seat again, **though the three are still there.** They keep their sound from it, but hear it. It hears the fourth. If the three have hung up first, it is alone with the fourth.

**Cause.** Only card holders give tips, so the fourth has none. By reading, each guest judges a request only at its own door, and one door is enough.

**No fix was tried.** Guests could pass tips to later guests, but could not tell a stale one. A leader that holds a tip could also refuse a request that another has passed on, which would do while a told guest leads.

**Test.** `so_does_a_guest_who_came_after_the_last_card_holder_had_gone` in `crates/lab/tests/channels/deputies.rs` is expected to fail.
