# A pipe's whole message was lost if somebody joined in the pause before it

Area: voice. Status: fixed.

**Found by** the tester of the clients.

**How it showed.** A source wrote a message of 3 s at once, five seconds after a join. Nobody heard it. The next one was whole.
The second tester of the clients met it too: a join cut off the last 12.5 s of a message that had been written in ten lumps.

**Cause.** A lump is dated from the one before the pause, so it counts as said before the join. Such sound went under the old key, which serves for only 1.5 s.

**Fix.** Sound that is too late for the old key goes under a drawn one, which is handed only to those who were there and still are. That also ends
the loss of a long lump at a join together with a departure. No key is drawn within 300 ms of a fresh frame, or every sound card's last three frames would
cost a hand-over to each listener.

**Test.** `sound_that_comes_long_after_a_join_reaches_those_alone_who_were_there_and_stay`.

**Cost.** One request and one key for each listener of such a message. The wire is unchanged.

**What that missed,** as the tester who tried to break it found. The 300 ms first ran from each view, so eight joins in a row left a hole of 2 s. No key was drawn
by a speaker who had itself been reseated. And only 32 joins were remembered; now one is forgotten only when its seats have gone.
A gateway's first message also stayed in the encoder that began before its own seat, because a refusal gave only the newest mark. It now gives the first too.
The tests are `a_gateway_s_first_message_is_heard_…`, `joins_in_quick_succession_…` and `old_sound_reaches_those_who_stay_after_many_joins_…`.

**Still open: the newcomer misses it.** `a_message_that_is_written_long_after_a_join_does_not_count_as_said_before_it` is marked. No fix is possible without
the source's word. A source that [held sound back](../the-past-and-pipes.md#how-old-is-a-pipes-sound) through its pause writes the same bytes at the same times,
and a newcomer must not hear that. A limit on what may be held back would lose that much of each message all the same, and leak what a source held beyond it.
