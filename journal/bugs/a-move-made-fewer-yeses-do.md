# A regroup or a merge made fewer yeses do, or lost them

Area: membership. Status: fixed.

**Found by** a tester (a model), with real processes. No release had the first two: they came with [keeping answers through a regroup](a-question-had-no-identity.md).

| How it showed | Test, in `crates/lab/tests/secrecy/answers/regroups.rs` |
| --- | --- |
| Two yeses of five regrouped. A newcomer joined them, and the vote carried with no act by anybody | `a_newcomer_does_not_make_the_yeses_of_a_few_count` |
| Three yeses of six carried in the middle of the merge of both halves, while the list had four or five | `half_expel_nobody_while_a_merge_has_seated_only_some` |
| Both halves regrouped, and the vote was lost at their merge | `a_vote_outlasts_the_regroup_of_both_halves` |

All three failed before. The second failed on the lost vote, in its first case, and so did not get as far as an expulsion.

**Cause.** An answer counted again in any list that was as long as a majority of the old one. Newcomers make such a list, and so does every merge on its way. And an answer that still waited opened no question at the next move.

**Fix.** An answer counts at once only in a list that needs as many yeses as the old one. A shorter list must be no rump, and have seated nobody for 5 s.
Whoever comes from a rump asks whether the other side has kept the same question, and if so it is open.

| Other rule | Why not |
| --- | --- |
| Never count them in a shorter list | People would be asked twice after most regroups |
| Let any two who have kept a question open it | Two in one rump would, and the rest may have voted it down |

**Cost.** After a regroup that leaves somebody behind, earlier answers count 5 s later. One more message, which only a merge with an open vote sends.

**Not covered.** If only some of a call reach the other for over 5 s, that looks like a shorter list, as it would after a drop. A merge that waits for an answer about a bar does not, in `half_expel_nobody_while_a_merge_waits_for_an_answer`: all scout.
