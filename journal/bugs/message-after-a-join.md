# Open: a pipe's whole message is lost if somebody joined in the pause before it

**Found by** the tester of the clients.

**How it shows.** A source writes a message of 3 s at once, five seconds after a join. Nobody hears it, and the gateway is not told. The next one is whole.

**Cause.** A lump is dated from the one before the pause, so it counts as said before the join. The old key serves for only 1.5 s.

**Test.** `a_message_that_is_written_long_after_a_join_does_not_count_as_said_before_it`, marked. It shows the date, not the loss.

**Why it is open.** The same bytes at the same times come from a source that [held sound back](../the-past-and-pipes.md#how-old-is-a-pipes-sound) through its pause,
and a newcomer must not hear that. A fix needs the source's word that it holds nothing back, or a limit on how much it may.
