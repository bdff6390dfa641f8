# A merge was declined for a vote that had been lost before it

Area: merging. Status: fixed.

**Found by** the third tester of the core.

**How it showed.** Somebody out of range gave the third yes of four to a vote that the others had lost without her. She regrouped,
which barred its subject. After the heal she stayed alone, and nobody was asked anything.

**Cause.** Her device learnt of the lost vote, and took that for the people's answer to her bar.

**Fix.** Only a question that upholds a bar counts as that answer, so the people are asked. It was considered to keep such a
verdict out of a regroup's bars, and off the disk. But her device holds a majority's signed yeses and cannot tell this case from a
frozen call's true verdict, where the subject must not hear. So after a restart she is still withheld until the people have
answered again.

**Test.** `traps/lost_votes.rs`.

**Cost.** People who have just spared somebody can be asked once more, by a merge.

## The bar itself is no bug

A replay objected that such a voter, who had restarted and whose call then froze with the question open again, barred the subject from her regroup.
[The manual](../../docs/design/membership.md#the-vote) demands that. Three of the five in her list had signed a yes, which is all that an expulsion takes, and a device keeps such a verdict as a bar
until a call can act on it. Had the others died with the vote open, she would have seen the same, and the subject would have to be kept from hearing her.
The people can lift it by saying no again.

**Tests.** `a_majority_s_yeses_bar_whether_or_not_the_others_have_since_lost_the_vote` plays both histories.
`a_yes_that_came_too_late_bars_until_the_people_have_said_no_again` plays the replay, with and without their answer.

**Cost.** Somebody whom a smaller list has spared can be barred by the yeses of the larger one.
