# A vote to expel vanished, or stuck with enough yeses

**Found by** the tester of the core.

**How it showed.** After a closing the question was gone, with no word. And after the asker and the leader had restarted, three
members showed three yeses of three, and nothing happened.

**Cause.** Answers are signed for one call, and none went along. Each member repeats only its own answer, which a restart forgets,
so a new leader could lack one that the others held.

**Fix.** At a closing or a move each member signs its answers again. Whoever still holds a majority of yeses when its own answer
is next due sends them all to the leader. And a member keeps its answers to open expulsions in its record, and gives them again after a restart.

**Tests.** `a_vote_to_expel_goes_on_after_a_closing`, `a_yes_that_only_its_giver_and_the_leader_have_forgotten_still_counts`,
`a_vote_to_expel_goes_on_though_all_who_have_answered_restart`, `a_vote_to_expel_that_has_failed_is_not_asked_again_after_a_restart`.

**Cost.** One new message, which the last release ignores, and one new item in the record. An answer and the end of its question each take a write,
which a vote may have to wait behind. A restart gives the question five more minutes, and can bring back one that ended while the device was off.
