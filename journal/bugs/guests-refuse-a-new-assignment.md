# Guests who are alone refuse somebody who is assigned again

Area: organisation. Status: partly fixed.

**Found by** a tester (a model), with real processes, in 4 runs of 4. It is new with [the tips that last](guests-alone-let-the-excluded-in.md).

**How it shows.** A deputy takes somebody off a channel. Its last card holder leaves, and the deputy assigns the first again. For the 60 s watched, the guests refuse that device, which is told to ask a deputy. It gets in once another card holder comes.

**Cause,** by reading. `Tip::binds` compares only the deputy and the period, which a new assignment shares with the old. And for a channel on its card a device shows the card's pass, and never an assignment.
So the way out that was meant for after a closing does not work either.

**Fix.** A device that is refused as unassigned now shows the assignment that has put it back, if its own plan has a move off that channel. Guests take that as they take any assignment that [no tip names](second-assignment-gets-past-guests.md).

**What stays.** If the same deputy had assigned it there before, in the same period, the guests still refuse it until a card holder comes. A seat's line holds only the deputy and the period, and the guests who did not see the pass judge by that.

| Option, weighed by reading | Why not |
| --- | --- |
| Always show the assignment, and not the card | The seat would then end with the period, in every call, and need a new pass |
| Show any assignment | One by a deputy who had not seen the move off would get past |
| Take any new seat as lifting a tip | A late guest who leads would lift it for those who were told |
| A print of the pass in each line and tip | It would mend the rest, and is the one to try. It changes the view of every call with an assignment |

**Cost.** One refused knock. The seat then rests on the assignment, so the device shows its card again when the period ends.

**Test.** `guests_who_are_left_alone_let_in_whom_a_deputy_has_assigned_again` in `crates/lab/tests/channels/deputies.rs` failed without the fix. Its case with an earlier assignment is expected to fail.
