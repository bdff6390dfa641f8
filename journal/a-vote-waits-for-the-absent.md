# A vote waits for those who drop out of it

Area: membership. Status: replaced by [whose answers count](whose-answers-count.md).

**The problem.** In a call of five, a vote to expel showed two yeses and three needed. The two who had not answered went out of reach, were dropped, and the subject was expelled for good 2 s into the outage.
A tester (a model) showed it with real processes. `needed` counted the seats and the dropped noes, and nobody else.

**The rule.** Whoever had a seat while a person's question was open, has given no answer, and has been dropped, counts as a seat for 30 s. The vote names them.
Each device times an absence by itself (`polls/absences.rs`). One that it has not timed counts as new, so a restart, a move or a missed view can only make the wait longer.
A dropped yes is not waited for: without it fewer are needed, but never so few that the yeses of the whole list would not have done.

The same mistake was in two more places.

| Where | How it showed | Now |
| --- | --- | --- |
| The subject drops out | Two yeses of four expelled it during its own outage | It counts as a seat for 30 s too. It cannot hear meanwhile, so the wait costs little |
| A regroup after a blackout | Those who had yet to follow counted for nothing, by reading: three yeses of seven would carry among five | A vote takes along all who were asked in the list that it leaves |

| Option | Why not |
| --- | --- |
| Count the absent until the question lapses | Two dead tablets would keep a call of five from expelling a thief for five minutes |
| Put the question into the view | Each answer would be a rekey |
| Count a subject that has not followed a regroup | `the_yeses_count_in_a_regroup_that_most_have_followed` demands that three of six expel it there within 10 s. That takes four people's taps, and is no outage |

**Not covered.** A question that is put after the drop is put to those who are left, and says truly how many it needs. Two of five can then expel 3 s into an outage, as a tester (a model) showed.
To count whoever was dropped in the 30 s before would mend that, and was not tried.

The 30 s are a guess, and no other length was tried.

**Cost.** With `--ask`, a newcomer can wait 30 s longer if the undecided drop out. An answer carries 32 bytes for each who is awaited.

## Two votes that were lost

- **Four of seven regroup after a blackout.** A question opens again if a majority of the old list recall it. The founder of a regroup only shelved its votes, and recalled none, so it took five. It now recalls them as its followers do.
- **A yes to a newcomer, and a restart in a call of two.** The restart closes the call, the newcomer knocks anew, and that is a new question. The other member had already handed the answer back, 12 ms before the closing.
  A signer now keeps its answers about newcomers for 10 s, and gives them to the same device under the same name. If all restart, or the hand-back is lost, the person is asked again, and nobody is let in meanwhile.
  Saving the answer was not tried: it would have no age, and could admit somebody on yesterday's yes.

## Tests

The nine of `crates/lab/tests/secrecy/answers/outages.rs`, and `an_answer_about_a_newcomer_outlasts_a_restart_in_a_call_of_two`. Each failed before. No older test changed.
On 368 fresh seeds with guests and revocations, from 100000081000000, the same 23 failed with and without the change, and none on safety.

At first the names came from the view that the person had been shown, so a vote's first events after a blackout had none. They now come with the count (`a_vote_names_those_whom_it_waits_for_and_does_so_after_a_blackout`).
