# A vote to expel vanished, or stuck with enough yeses

Area: membership. Status: fixed.

**Found by** the tester of the core.

**How it showed.** After a closing the question was gone, with no word. And after the asker and the leader had restarted, three
members showed three yeses of three, and nothing happened.

**Cause.** Answers are signed for one call, and none went along. Each member repeats only its own answer, which a restart forgets,
so a new leader could lack one that the others held.

**Fix.** At a closing or a move each member signs its answers again. Whoever still holds a majority of yeses when its own answer
is next due sends them all to the leader.

**Tests.** `a_vote_to_expel_goes_on_after_a_recovery`, `a_yes_that_only_its_giver_and_the_leader_have_forgotten_still_counts`.

**Cost.** One new message, which the last release ignores.

## Everybody who had answered restarted

**Found by** the same tester. After a blackout, or restarts in turn, the question was gone.

**A failed try.** Each member kept its answers in its record, and gave them again after a restart. The last tester then had two say yes and
lose power, and two say no. Five minutes later the yeses came back without the noes, and the subject was expelled for good when the other two hung up.
A saved answer has no age without a wall clock.

**Fix.** The record has the open questions, answered or not, and a restarted member asks the leader about each. It answers again only
if the leader still counts that very answer, or if every member but the subject recalls the question as open. So whoever has seen a vote
end, has lost its disk, has hung up or runs an earlier release stops it by saying nothing.

**What that fix broke,** as the tester who tried to break it found. A question's id is only its subject and a count that a restart forgets. So the
yeses of a lost vote were counted in a later one, after a blackout. A recall now names the view in which the question was open, and counts only
among those who name the same (`the_yeses_of_a_lost_vote_do_not_count_in_a_later_one_that_a_blackout_cuts_short`). A blackout in the middle of a change
of view can therefore still end a vote, which is then asked again by hand.

**Not taken.** To save the noes and the outcome, and let them answer the yeses. That is safe only if they arrive, and a newcomer sees the yeses first.

**Tests.** `a_vote_to_expel_goes_on_though_all_who_have_answered_restart`, `a_vote_to_expel_goes_on_while_everybody_restarts_in_turn`,
`a_no_outlasts_a_blackout_as_a_yes_does`. Against a revival: `the_yeses_of_a_lost_vote_expel_nobody_however_their_givers_come_back`.

**Cost.** Two messages, which the last release ignores, and a write when a question opens, is answered or ends. The home's format is 4. A
blackout's length is unknown, so its questions get five fresh minutes, with their answers.

## A newcomer was shown the yeses of a lost vote

**Found by** the fault search, as gaps of up to 4.3 s (seeds 131000402, 131000573 and 131001136).

**Cause.** For 5 s after a vote was lost, everybody repeated their answers, so that the last no would arrive. A newcomer saw an open
question, added its own yes, and sent the subject no more audio, while the leader knew better.

**Fix.** Only the noes are repeated then. The search next found newcomers who answered those (seed 131009250), so a no opens no question.

**Tests.** `a_newcomer_is_not_asked_about_an_expulsion_that_has_just_failed`, `the_last_no_of_a_lost_vote_opens_no_question_for_a_newcomer`.

## A drop of three seconds ended the vote

**Found by** the tester of the core.

**Cause.** A list of two can never expel, so the question failed with no noes. It did the same in the first list of a regroup.

**Fix.** While nobody has said no, it waits for the dropped.

**Test.** `a_vote_to_expel_waits_for_a_voter_who_is_out_of_range_for_a_moment`.

## The subject regrouped first

**Found by** the same tester. The last yes came in a frozen call, the voters followed the subject's regroup, and it heard them again.

**Fix.** Such a majority is [a verdict](voted-out-beside-a-full-disk.md#a-restart-a-hang-up-or-a-newcomer-undid-the-decision) too.

**Test.** `whoever_was_voted_out_of_a_frozen_call_gains_nothing_by_regrouping_first`.
