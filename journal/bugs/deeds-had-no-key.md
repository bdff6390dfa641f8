# Deputies' changes were logged twice, out of order, or not at all

Area: log. Status: fixed.

**Found by** testers (models), with real processes.

**How it showed.** A device that came on shift logged a period's closing before its moves. A revocation stood twice after a restart. A power cut took a confirmed move from the log for good. With syncs of 1 s, a sheet of 6,000 lost 1,904 rows.

**Cause.** A deed's row had no key, so it could be neither recovered nor told from a copy. Each was one message in a queue of 4,096. And a deed said nothing of when it was signed.

**Fix.** One function makes the row, under the deed's id, for a new deed and a recovered one alike. A batch is one message. Four of a move's random bytes are now its signer's count, so no layout changed, and a reader puts each deed before those that its deputy signed later.

**What lost.** A cursor into the file of deeds would need no list of keys, but would break once that file is ever trimmed. So only the deeds in force are recovered, and their keys join those of the notes.
That list is rewritten at each sync that adds to it: 150 KB more for 6,000 moves.

**Limits.** Moves that 0.8.0 signed have no count, and stand as they came. So do revocations and enrolments.

**Tests.** `a_deed_that_the_log_has_lost_gets_its_row_once`, and the two in `crates/log/src/deeds.rs`.
