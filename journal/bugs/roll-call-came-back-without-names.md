# A roll call came back to its caller without its names

Area: messages. Status: fixed.

**Found by** the fault search, once it called rolls: seeds 30000000000182, 30000000000413 and 30000000000464.

**How it showed.** The caller restarted on an empty disk, and a member gave it its roll call back. Whoever had no seat by then was off the roll, until the next view or for good.

**Cause.** A roll is saved beside its note, and was made only when that was signed.

**Fix.** It is made again from the note's readers and the present view.

**Test.** `a_roll_call_that_is_given_back_to_an_empty_disk_has_its_names`.

**Cost.** A reader whom no view names any more is listed by device.

**More.** The note did not name those who had dropped out before it, as in seed 30000000002773, nor those who came while it stood. If they had since hung up or been expelled, they were gone.
Now it names its missing among those from whom it is withheld, and each latecomer becomes a fact of the call's lore. That costs 32 bytes on each copy for each who is missing, and one fact for each latecomer.
`a_roll_call_that_is_given_back_names_somebody_who_was_missing_and_is_since_expelled` and `a_roll_call_that_is_given_back_names_somebody_who_came_and_went_while_it_stood` were seen to fail.
