# A vote to expel vanished, or stuck with enough yeses

**Found by** the tester of the core.

**How it showed.** After a closing the question was gone, with no word. And after the asker and the leader had restarted, three
members showed three yeses of three, and nothing happened.

**Cause.** Answers are signed for one call, and none went along. Each member repeats only its own answer, which a restart forgets,
so a new leader could lack one that the others held.

**Fix.** At a closing or a move each member signs its answers again. Whoever still holds a majority of yeses when its own answer
is next due sends them all to the leader.

**Tests.** `a_vote_to_expel_goes_on_after_a_closing`, `a_yes_that_only_its_giver_and_the_leader_have_forgotten_still_counts`.

**Cost.** One new message, which the last release ignores.

**Still open.** If everybody who has answered restarts, the question is lost (`a_vote_to_expel_goes_on_though_all_who_have_answered_restart`, marked).

**Undone.** For a while each member kept its answers in its record, and gave them again after a restart. The last tester then had two say yes and
lose power, and two say no. Five minutes later the yeses came back without the noes, and the subject was expelled for good when the other two hung up.
A wrong expulsion is worse than a question that must be asked again (`a_vote_to_expel_that_failed_while_its_askers_were_off_does_not_come_back_with_them`).
A saved answer has no age without a wall clock. To try next: save the noes and the outcome too, until a view that lists all who have answered.
