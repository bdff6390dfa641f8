# A message that was written at once lost all but its first second

**Found by** the second tester of the clients.

**How it showed.** A source followed the manual's advice, and wrote silence before and after a message of 8 s. One second was
heard. Of two WAVs in one pipe only the first was sent, with the words *Sent all*.

**Cause.** The silence that went on arriving kept the queue level, so the message passed for a standing delay and was dropped. A
WAV's length ended the input.

**Fix.** Sound that gets over 500 ms ahead of real time is a recording, and nothing up to its end is dropped. A stall's backlog is
behind real time, never ahead. The silence behind the message is what goes. After a WAV, a pipe is read on for the next. Dropping
silence first was not enough: the message alone is a standing queue.

**Test.** `a_message_that_is_written_at_once_between_silences_…` and `wavs_that_follow_each_other_…`. Neither was run without the
fix; the tester's two scripts failed before it and pass.

**Cost.** A piped WAV no longer ends the input while the pipe is open.
