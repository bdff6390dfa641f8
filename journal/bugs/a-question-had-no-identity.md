# Restarts erased an answer, or the noes that held a vote back

Area: merging. Status: fixed.

**Found by** testers (models), with real processes. The first was made by [an earlier fix](restarts-and-outages-decided-votes.md).

| How it showed | Test, in `crates/lab/tests/secrecy/answers/restarts.rs` |
| --- | --- |
| A confirmed answer was erased, if all the others restarted while its giver was out of range | `an_answer_outlasts_the_restart_of_all_the_others_…` |
| If nobody else had answered, the question went too | `so_does_that_of_the_asker_…` |
| Three of seven expelled while two noes were away, once the rest had restarted | `the_noes_that_are_away_still_count_…` |
| A yes was lost by a regroup of two of five, and the merge after it | `a_yes_outlasts_a_regroup_…` |

Each failed before its fix.

**Cause.** A question's id is its subject and a count that a restart forgets. So a returner could not tell its own question from a later one, and had to choose between reviving lost votes and erasing live ones.
And a member saved only its own answer.

**Fix.** A question has an *occasion*: the view in which it was put, or the earliest if several asked at once. That is saved, and travels with each answer, along with the names of the noes and of those who are waited for.
After a restart, a move or such an absence, a vote goes on a shelf. Its answer is given again once a member shows that the question is open from the same occasion. If none does in 14 s, the person is told that it is over.
An answer keeps the length of the list that it counted in, so no restart or second move makes it count among a few.

| Other rule | Why not |
| --- | --- |
| Put the occasion into the id | Two who ask on either side of a change of view would split the answers |
| Save the lost votes | They have no age, and an empty disk would still give their ids out again |
| Save the others' signed answers | They are signed for one call, and a closing makes another |

**The other direction.** `but_it_is_no_answer_to_a_later_question` fails if the occasion is not compared. An older trap for the same thing had stopped losing its first vote, and passed on an empty list. It now loses it.

**Cost.** Some ten more bytes in each answer, and 32 for each voter who is away. A write for each no. Two new messages.
