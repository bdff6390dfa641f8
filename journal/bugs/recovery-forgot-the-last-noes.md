# A recovery forgot who had said no to the last question

Area: membership. Status: fixed.

**Found by** a tester (a model), with real processes, in [the new rule of votes](../whose-answers-count.md).

**How it showed.** A vote was lost two to two, the noes went out of range, and the call recovered. 35 s later the same two yeses expelled.

**Cause.** A new question took the earlier noes from closed tallies, which end with their branch.

**Fix.** The noes of a lost vote to expel move and are saved with it, for five minutes. A restart begins those again.

**Test.** `whoever_has_said_no_counts_in_the_next_question_too`, with restarts.

**Cost.** 64 bytes of the record for each no, and one write when they lapse.
