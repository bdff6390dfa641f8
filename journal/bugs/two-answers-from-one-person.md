# After a restart, a confirmed no counted as the deciding yes

Area: membership. Status: fixed.

**Found by** two testers (models), one with commands and one at the page.

**How it showed.** Bob says yes, restarts, is asked again and says no. That exits with 0. One more yes expels Xan "on the word of" Bob. The other way round, he alone saw a majority.

**Cause.** Each device kept a member's first answer, and nobody showed a member its own. Answers to admissions were never saved, and a hang-up deleted the others.

**Fix.** Members hand an answer back to each life of its giver, ahead of the question, until that life repeats it. If somebody has signed both answers all the same, everybody counts the no.
Saving every answer would not have been enough: an empty or old disk forgets it too.

**Tests.** `whoever_has_lost_its_answer_gets_it_back_before_its_person_is_asked` and `all_count_the_no_of_somebody_who_has_given_both_answers`, in `crates/lab/tests/secrecy`.

**Cost.** A change of the wire format, and a few packets for each restart during a vote.

**What is left.** If all who hold a forgotten yes are out of its giver's reach, the person is asked again, and that yes can decide before their no arrives. [That is open](votes-that-ended-wrongly.md#still-open).
