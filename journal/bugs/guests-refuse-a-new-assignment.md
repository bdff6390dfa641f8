# Guests who are alone refuse somebody who is assigned again

Area: organisation. Status: open.

**Found by** a tester (a model), with real processes, in 4 runs of 4. It is new with [the tips that last](guests-alone-let-the-excluded-in.md).

**How it shows.** A deputy takes somebody off a channel. Its last card holder leaves, and the deputy assigns the first again. For the 60 s watched, the guests refuse that device, which is told to ask a deputy. It gets in once another card holder comes.

**Cause,** by reading. `Tip::binds` compares only the deputy and the period, which a new assignment shares with the old. And for a channel on its card a device shows the card's pass, and never an assignment.
So the way out that was meant for after a closing does not work either.

**No fix was tried.** A pass would have to show that it is newer than the tip.

**Test.** `guests_who_are_left_alone_let_in_whom_a_deputy_has_assigned_again` in `crates/lab/tests/channels/deputies.rs` is expected to fail.
