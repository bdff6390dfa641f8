# A second deputy's old assignment gets past guests who are alone

Area: secrecy. Status: open.

**Found by** a tester (a model), with real processes. It is a hole in [the tips that last](guests-alone-let-the-excluded-in.md).

**How it shows.** Two deputies who are apart both assign somebody to a channel, and their plans meet. That device goes flat, and a deputy takes it off the channel. The last card holder leaves two guests.
The device comes back with no word of the change, and hears them.

**Cause,** by reading. A tip names the assignment that the device came by. It now shows the other, if that one has won, and the guests take it for a new one.

**No fix was tried.** A pass would have to show that it is newer than the tip, as it must for [somebody who is assigned again](guests-refuse-a-new-assignment.md).

**Test.** `guests_who_are_left_alone_keep_out_whom_two_deputies_had_assigned` in `crates/lab/tests/channels/deputies.rs` is expected to fail.
Which assignment wins is luck, so it plays up to 16 seeds. Six of eight showed it, and none with one deputy.
