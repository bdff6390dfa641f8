# A roll call came back to its caller without its names

**Found by** the fault search, once it called rolls: seeds 30000000000182, 30000000000413 and 30000000000464.

**How it showed.** The caller restarted on an empty disk, and a member gave it its roll call back. Whoever had no seat by then was off the roll, until the next view or for good.

**Cause.** A roll is saved beside its note, and was made only when that was signed.

**Fix.** It is made again from the note's readers and the present view.

**Test.** `a_roll_call_that_is_given_back_to_an_empty_disk_has_its_names`.

**Still open.** The note does not name those who had dropped out before it. If the present view no longer has them as dropped, they are gone, as in seed 30000000002773.
`a_roll_call_that_is_given_back_names_somebody_who_was_missing_and_is_since_expelled` is marked.

**Cost.** A reader whom no view names any more is listed by device.

Whoever came and went while it stood is lost too, as another marked test shows.

**A try that passed both tests.** The note names its missing among those from whom it is withheld, and each latecomer becomes a fact of the call's lore. It came too late to be searched or tried with real processes, and is not in this release.
