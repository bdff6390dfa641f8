# Three more ways for a few to decide for the rest at a merge

Area: merging. Status: fixed.

Each test is in `crates/lab/tests/secrecy/answers/merges.rs`, and was seen to fail without its fix. None changes a format.

## Newcomers counted toward their own admission

**Found by** a tester (a model), with real processes. With `--ask`, one person regrouped and admitted two. Three others were merged into that call, and never asked.

**Cause.** A call fetches a relative that has admitted somebody, if that is the smaller. Its size included the newcomers.
**Fix.** Only those whom both calls list are counted. `one_persons_newcomers_do_not_count_toward_their_own_admission`.
**Cost.** If most of a successor's people are new, it goes into a smaller relative, whose people are asked about each.

## A founder brought in the bar of a few

**Found by** a developer (a model), by reading. One of three expelled another in a regroup. After the merge the question was open, and its device regrouped again. The next merge took the others into that bar.

**Cause.** A call starts with all the bars that its founder remembers, and no view said who had voted those.
**Fix.** If the call that is left still lists the subject, and has not voted it out, the bar is recorded as that of one. It then stands as it did there: the device shuts the subject out, and the people are asked. `one_person_expels_nobody_by_regrouping_a_second_time`.
**Cost.** A majority's bar from a relative is put to the people once more, if it was still being asked about at the regroup.

## Silence in a rump became a yes

**Found by** a tester (a model), with real processes. Two newcomers saw a rump expel somebody, and did not answer. After the merge their devices said yes for them, which made a majority.

**Cause.** A device that saw a vote win without its no upholds that bar unasked. That is right only if the vote was the whole call's.
**Fix.** For a rump's bar, only a yes will do. `no_device_says_yes_for_a_person_who_only_saw_a_few_decide`. Its first version merged the calls, and passed for the wrong reason: newcomers who know nobody there do not scout.
