# `say` and `ring` exited with 0 when their reader went

Area: screens. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** `muster say FILE | head -1` gave 0, and nothing was heard. `ring` gave 0, which means answered, and was cancelled.

**Cause.** A broken pipe was success for every command, and a command that goes takes its work back.

**Fix.** Only `events` and `talk`, which are meant to be stopped, end with their reader. Any other goes on unprinted, and has its true status.

**Test.** `a_message_whose_reader_has_gone_is_still_said_whole`.

**Cost.** Such a pipeline now lasts as long as its command.
