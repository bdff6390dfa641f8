# One stuck note held up all behind it

Area: messages. Status: fixed.

**Found by.** Testers (models).

**How it showed.** In a healthy call of two, Dee got none of Ben's texts, because he also held a text of Ana's whose forerunner had left with Ana. A member whose syncs hung was shown no alert after the fifth, and no text either way, and was told nothing.

**Cause.** Each reader had one queue for all authors, of which only the first 1,000 bytes were sent. No receipt left before the disk had answered, and a write of notes had no time limit.

**Fix.** There is a queue for each author. A reader who is given a note again after 500 ms says that it has it, unsaved. A write that hangs for 10 s counts as failed, and is reported. A word for "I decline this" was weighed, but with a chain of texts it loops.

**Test.** `a_text_that_waits_for_its_lost_sender_holds_up_nobody_elses` and `a_hung_disk_is_shown_every_alert_and_passes_texts_both_ways`, in crates/lab/tests/traps/notes/lost.rs.

**Cost.** Texts of several lost authors no longer share a packet. The first text on a hung disk waits 10 s.
