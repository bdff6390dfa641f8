# Three yeses of six expelled after a regroup

Area: membership. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A vote stood at three yeses of the four that it needed. The three were cut off and regrouped, a fourth followed, and it carried 11 s into the split with no further act.

**Cause.** A vote that moved awaited all of its old list but its subject, so the list was one short. After 30 s it awaited nobody who had not answered, and after half of a merge only those whom the new list knew.

**Fix.** [The question takes its whole list along](../whose-answers-count.md), and that never shrinks by an outage.

**Tests.** `three_yeses_of_six_do_not_carry_in_a_regroup`, `nor_when_only_part_of_a_merge_gets_through` and `a_no_outlasts_a_hang_up`, in `crates/lab/tests/secrecy/answers/electorates.rs`.

**Cost.** To go on without the absent, somebody must expel again.
