# Members disagreed on whether a question had ended

Area: membership. Status: fixed.

**Found by** a tester (a model), with real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Yeses to a question that had lapsed expelled somebody half a minute later | Each device counted five minutes from when it first heard the question, so a restart began them again | Each answer says how long is left, and the earliest end holds |
| All 58 said no. The asker was never told, and its device asked them again without end | An asker who had missed the noes was told only "lost", and took that for an earlier vote's id | The word says how long ago. Only a person who has asked since then asks anew. It also brings the noes against a bar, which in a large call only the leader has |
| A vote vanished in a closing that one member signed on a spare | Every member had to recall it | Only those in their own homes must |

**A bug in that fix,** found by its developer on reading it again. A member who had slept for ten minutes dated the lapse from its waking, and so ended a later question with the same id.
A lapse now has its true time: `whoever_has_slept_through_a_lapse_ends_no_later_question`.

**Tests.** `a_restart_does_not_prolong_a_question`, `an_asker_who_missed_the_noes_is_told_and_asks_nobody_again` and `a_vote_outlasts_a_recovery_that_somebody_signs_on_a_spare`, in `crates/lab/tests/secrecy`.

**Cost.** A change of the wire format. If everybody restarts, the five minutes do begin again, since no clock outlasts that. Whoever is on the spare is asked again.
