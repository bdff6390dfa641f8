# The log was wrong where a call had moved, or news came late

Area: log. Status: fixed.

**Found by** the last tester of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Somebody who regrouped a second before a heal had none of the views that she missed, and `--verify` gave 0 | The views of a call that had just been left were thrown away, though the merge led back there | They wait, as those of a trial do |
| An expulsion that a closing or regroup carried out was in no log | It enters through a first view, which has no votes | A row for each bar of a first view that the call before did not have. It names no yeses |
| After a closing, a lost tablet was expelled as a `guest` | Cards were looked up by call, and it had had no seat in this one | Relatives are asked about somebody who was never seated |
| A returner who had taken a notice first logged the people's vote as a revocation | A notice that stands before a view was taken for its cause | Not for a late view, whose question is not marked as a device's |

**Tests.** `whoever_regroups_just_before_a_heal_is_told_of_the_views_that_it_missed`, `an_expulsion_that_a_regroup_carries_out_…` and
`a_notice_that_a_returner_took_first_does_not_rewrite_the_vote_that_it_missed`.

**What that broke,** as the next tester found. The successor's row counted as an earlier expulsion, so the people's vote, which the merge back
brought later, passed for its upholding. A successor's row now counts against its own ancestors only if people were asked there
(`a_regroup_that_carries_out_a_vote_does_not_take_it_from_the_people_who_cast_it`).

**Cost.** If a device on the second release asked for a revoked card's expulsion, a returner's log gives the yeses as people's. `--call` with one id hides
the relatives, and so what they tell.

**Still open.** Somebody is expelled, let back, and voted out again. A log that has the first expulsion puts the second's yeses in `upheld_by`.
[That guess](approved-unasked.md) is for the second release, which does not mark a device's own question, and its signed yeses look the same. To
drop it would name people who were never asked. To end it where the bar was lifted needs a new kind of line, which no export could prove.
`a_second_vote_by_people_is_logged_as_theirs` is marked.

**As of 0.5.0,** the tests that are called marked above pass with no mark.
