# A text from a dead spot went to an old list

Area: messages. Status: fixed.

**Found by.** A tester (a model).

**How it showed.** It missed a newcomer who had a seat as it was written, and reached somebody who had hung up and later rejoined.

**Cause.** Its readers came from its author's own newest view, however old.

**Fix.** Back from a drop, the author tells a senior member the text's age, and learns who then had a seat and who had hung up. It adds the first and strikes the second, and each copy names the struck. Signing it afresh would have changed the id that the command had printed.

The first try believed that member outright, and the fault search showed a leak in seeds 84700000433 and 84700000675: a member who was itself behind named a leaver as seated. Now its view must have been newer than the author's, and a seat counts only if it has lasted since.

**Test.** `a_text_from_a_dead_spot_is_for_those_who_had_a_seat_as_it_was_written` and `a_member_who_was_behind_adds_no_leaver_to_a_texts_readers`, in crates/lab/tests/traps/notes/lost.rs.

**Cost.** Such a text waits a round trip, and 3 s at most, if a reader may have left. If its author restarts first, or the call moves, its age is unknown and it goes as it was signed.
