# Somebody whom everybody had voted out heard on, beside a full disk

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

**Found by** the tester who tried to break the fixes of the session, for the lapse. The silence was left over from the fix above.

**How it showed.** The expulsion, or a healthy member's leave, waited with no word. After five minutes the vote was reported as lost with
two yeses of two, and the subject heard again.

**Cause.** A call that has its quorum had no refusal to give. And a question's time ran out whether or not it had been decided.

**Fix.** `Refusal::FullDisk` stands for as long as a full disk holds up the peer's own leave or an expulsion. An expulsion that has its majority does not lapse.

**Tests.** `whoever_asks_for_an_expulsion_that_a_full_disk_holds_up_is_told`, `whoever_hangs_up_and_is_held_up_by_a_full_disk_is_told`,
`an_expulsion_with_its_majority_waits_for_a_full_disk_longer_than_a_question_lasts`.

**Cost.** One more refusal, which never goes on the wire.

**Left.** A yes counts only while its giver has a seat. If the one with the full disk hangs up, the vote is reported as lost, and a call of two expels nobody.

**Still open,** as the last tester found, and worse than the last release: if both voters restart, their yeses are lost, and the closing seats the subject. The last release had a saved vote on the proposal, which a closing heeds. Saving the whole
mandate would mend a restart but not the closing, whose roll knows only votes. Not yet tried: to propose the expulsion though it
cannot win, so that the healthy member votes. The marked test is
`whoever_was_voted_out_beside_a_full_disk_hears_nothing_after_both_voters_restart`.
