# A vote to expel vanished, or stuck with enough yeses

**Found by** the tester of the core.

**How it showed.** After a closing the question was gone, with no word. And after the asker and the leader had restarted, three
members showed three yeses of three, and nothing happened.

**Cause.** Answers are signed for one call, and none went along. Each member repeats only its own answer, which a restart forgets,
so a new leader could lack one that the others held.

**Fix.** At a closing or a move each member signs its answers again. Whoever still holds a majority of yeses when its own answer
is next due sends them all to the leader.

**Test.** `a_vote_to_expel_goes_on_after_a_closing`, `a_yes_that_only_its_giver_and_the_leader_have_forgotten_still_counts`.

**Cost.** One new message, which the last release ignores. If everybody who has answered restarts, the question is still lost,
since answers are not saved.
