# Somebody whom everybody had voted out heard on, beside a full disk

Area: secrecy. Status: fixed.

**Found by** the tester who tried to break the fixes of secrecy.

**How it showed.** In a call of three with one full disk, both others said yes. The subject played 50 frames a second until the
disk was freed. Under the last release it played none.

**Cause.** Since [a full disk counts toward no quorum](full-disk-wedges-a-call.md), the expulsion is not even proposed. It had
been the members' votes on that proposal that shut the subject out.

**Fix.** The people's majority is enough to shut somebody out.

**Test.** `whoever_the_people_have_voted_out_hears_nothing_while_a_full_disk_holds_that_up`.

**Cost.** In a healthy call the subject loses its unicast one round trip sooner. The expulsion itself still waits for the disk,
and meanwhile the subject can open multicast.

## Nobody was told why, and the decision lapsed

**Found by** a tester of the fixes at `df054db`, for the lapse. The silence was left over from the fix above.

**How it showed.** The expulsion, or a healthy member's leave, waited with no word. After five minutes the vote was reported as lost with
two yeses of two, and the subject heard again.

**Cause.** A call that has its quorum had no refusal to give. And a question's time ran out whether or not it had been decided.

**Fix.** `Refusal::FullDisk` stands for as long as a full disk holds up the peer's own leave or an expulsion. An expulsion that has its majority does not lapse.

**Tests.** `whoever_asks_for_an_expulsion_that_a_full_disk_holds_up_is_told`, `whoever_hangs_up_and_is_held_up_by_a_full_disk_is_told`,
`an_expulsion_with_its_majority_waits_for_a_full_disk_longer_than_a_question_lasts`.

**Cost.** One more refusal, which never goes on the wire.

## A restart, a hang-up or a newcomer undid the decision

**Found by** the last tester, for the restart, which was worse than the last release. The hang-up was left over, and its test showed the newcomer.

**How it showed.** Both voters restarted, the closing seated the subject, and it heard again. So it did if the voter with the full disk
hung up, or if somebody joined.

**Cause.** The decision was only a count of yeses in memory, made afresh for each list. The last release had a saved vote on the proposal, which a closing heeds.

**Fix.** A majority's yes that the call has no quorum to act on is a *verdict*, which stands though the list changes.

- The device keeps it as a bar, for which a full disk has room set aside. If the question ends for want of members, that bar closes the
  microphone while the subject has a seat, and is put to whoever comes. Only newcomers' noes end the question, and lift the bar.
- A small call shows its yeses to all, so a voter that could save nothing learns them again. They also go into the record, for the closing of that view.
- A signer of a closing names the expulsion as its unfinished vote, if it has no other. The closing then bars the subject, whoever founds it,
  by a rule that the last release has too. To name a vote too many is safe: it only adds conditions to the roll, and its step needs the yeses.

**A wrong first try** kept the microphone open beside any bar whose subject was voted out, even one from an earlier call. `bar_known_to_one` in `found` caught it.

**What that fix broke,** as the tester who tried to break it found. A no that had been outvoted ended the question once a voter hung up
(`a_no_that_was_outvoted_…`). And saved yeses were counted in later views, after the people had undone the verdict (`a_voter_that_was_off_…`).

The fault search found two who voted each other out (seed 130028791). One was expelled, and its yes kept the other unheard for good. A verdict that needs
the yes of somebody who has been barred is now void (`of_two_who_vote_each_other_out_…`).

The tester then had a dropped member say yes to a vote that had been lost meanwhile. Its verdict never ended, and five minutes later expelled the subject.
Whoever finds that it was dropped now forgets the others' answers, and a verdict that it reached while stranded. A verdict also falls if one of its
own voters says that the vote was lost (`a_yes_given_out_of_range_…`).

**Not taken.** To propose the expulsion though it cannot win. Every later ballot would have to finish it first, so nobody could join or leave.
To let any majority stand, held up or not: a member of a large call sees only some answers, and could keep a bar for a vote that was lost.

**Tests.** `whoever_was_voted_out_beside_a_full_disk_hears_nothing_after_both_voters_restart`, `a_closing_bars_whoever_was_voted_out_…`,
`whoever_was_voted_out_stays_shut_out_when_the_voter_with_the_full_disk_hangs_up`, `a_newcomer_does_not_undo_an_expulsion_…`.

**Cost.** Whoever is left alone with the subject is not heard, nor is a voter that restarts while the subject has its seat. A newcomer is heard by the subject until it answers.
