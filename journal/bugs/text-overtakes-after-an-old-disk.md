# A sender on an old disk put its texts out of order

Area: messages. Status: fixed.

**Found by.** A tester (a model).

**How it showed.** "Go in" and "Stay out" reached a returner the other way round.

**Cause.** A text follows only those that its author still holds.

**Fix.** A holder gives a restarted author each of its texts that a member still lacks. A reader who is told not to wait for a text no longer refuses it later, or counts as having it.

**Test.** `a_sender_on_an_old_disk_lets_no_text_overtake_the_one_that_it_has_lost`, in crates/lab/tests/traps/notes/lost.rs.

**Cost.** A copy or an offer of each unsettled text at a restart. A text that is written before any holder is in touch can still overtake: its author has no way to know.
