# A second deputy's old assignment gets past guests who are alone

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes. It is a hole in [the tips that last](guests-alone-let-the-excluded-in.md).

**How it shows.** Two deputies who are apart both assign somebody to a channel, and their plans meet. That device goes flat, and a deputy takes it off the channel. The last card holder leaves two guests.
The device comes back with no word of the change, and hears them.

**Cause,** by reading. A tip names the assignment that the device came by. It now shows the other, if that one has won, and the guests take it for a new one.

**Fix.** A card holder now gives one tip for each pass that it would refuse: the seat's, the card's, and every assignment to that channel in its plan. No type has changed.
Guests also judge the pass of a device that still has a seat, so it cannot change to one of those.

**What stays.** Guests cannot tell an assignment's age. One of a deputy and period that their teller had never heard of passes for new, even if the whole plan overrules it. That takes two deputies who were apart until the teller went.
It was found by reading, and has no test. To close it, the door must be shown the deed, which names the moves that it lifts, and a tip must name those that bind.

**Cost.** About 110 bytes for each further tip, in a list and in a guest's record. A list keeps its limit, and the further tips are the first to be cut.

**Test.** `guests_who_are_left_alone_keep_out_whom_two_deputies_had_assigned` in `crates/lab/tests/channels/deputies.rs` failed without the fix.
Which assignment wins is luck, so it plays up to 16 seeds. Six of eight showed it, and none with one deputy.
`guests_who_are_left_alone_refuse_an_assignment_that_was_overruled` guards the same for a channel on the card.
