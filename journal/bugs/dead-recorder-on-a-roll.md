# A dead recorder was listed as a missing person

Area: screens. Status: fixed.

**Found by** a tester (a model).

**How it shows.** A recorder is dropped. Somebody who joins afterwards calls the roll, and it is never complete.

**Cause.** A view does not say what kind of device its dropped were. A member knows only those that it has seen seated.

**Fix.** Whoever has seen such a device dropped saves that, and it is handed on like [a cancel](cancelled-alert-outlived-its-cancel.md). It names one seat, since the device may come back with a person.
It is not signed, so it counts only of a seat that the receiver has not seen for itself. Putting the kind in the view would change every log's chain, and was not tried.

**A regression.** A returner took any absentee of a successor for the seat that it had known, and spread that. A tester so had a missing person struck from every roll.
Now only a member who knows the view from which the successor went on says so: `a_recorder_stays_one_through_a_blackout_unless_a_person_has_had_its_device`.

**Cost.** A newcomer can list the recorder until the first such envelope has come. One that was dropped before the upgrade is still listed.

**Test.** `a_newcomers_roll_call_lists_no_recorder_that_had_dropped_out`.
