# A text was lost to a returner once its sender was expelled

Area: messages. Status: fixed.

**Found by.** A tester (a model).

**How it showed.** Three saved a text while a fourth was away. Its sender was expelled, and the fourth never got it.

**Cause.** No note of an author who was shut out was passed or taken, whenever it had been written.

**Fix.** A member that held the note when the bar came, and has kept its seat, passes it to the readers that it names, and says so. The first try asked only that the author had no seat, and [leaked](notes-mends-that-broke.md). Nothing is taken from the author itself.
The second try forgot that with the seat, so a tester (a model) lost the text by restarting its holders. It is now saved, once the holder is seen to have been with the majority.

**Test.** `a_text_outlives_its_senders_expulsion` and `an_expelled_senders_text_outlives_a_restart_of_all_who_hold_it`, in crates/lab/tests/traps/notes/lost.rs, and the checker.

**Cost.** A returner may be shown what a revoked device wrote to members who had no notice yet. It is marked `revoked`.
