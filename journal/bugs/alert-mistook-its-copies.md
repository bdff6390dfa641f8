# An alert mistook its copies

Area: messages. Status: fixed.

**Found by.** A tester (a model).

**How it showed.** 1. A cancel in one call ended a separate alert in another. 2. An alert that was raised again kept its old acknowledgement in another call. 3. After a restart, it no longer followed its sender out of a call.

**Cause.** All came with [the first mends](notes-mends-that-broke.md). 1. A copy had taken the separate alert's place. 2. Only a stranded alert was copied. 3. Any delivered alert from an earlier run counted as bygone.

**Fix.** 1. A copy ends with its twin only if all that it has replaced is cancelled too. 2. It is raised wherever the last one stands. 3. An alert is current once its call has been shown in this run.

**Test.** Three in tests/commands/notes/copies.rs.

**Cost.** A reader who never had the replaced alert keeps the copy until the cancel comes in that call itself.
