# A failed change of card had already deleted the calls, and a failed End shift kept the card

Area: storage. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** `init --replace` could not write the new card and exited with 23. The home was still the old holder's, but her call and her standing alert were gone.
On a full disk End shift stopped the peer and left the card for the next person.

**Cause.** Each was a row of steps, of which the deletions came before a write that could fail.

**Fix.** One rename decides the change: the new card to `card.after-…`, or the old one to `card.ended`. The name says what is left to delete,
and whoever next opens the home does that first. Settings are deleted, where they were written empty, so End shift needs no room.

**Test.** Three in `tests/commands/handover.rs`.

**Cost.** Format 6 has these files. A home whose old calls cannot be deleted does not open until they can.

Writing the card first would have left the old holder's texts to the new one after a crash.

`init` also took a card of another name for a laptop that had handsets, which only the page refused (`a_laptop_that_has_a_handset_takes_no_card_of_another_name`).
