# A regroup reopened a vote that the rest had voted down

Area: merging. Status: fixed.

**Found by** two testers (models), with real processes. The asker was cut off and regrouped alone. The rest said no, and had a blackout. After the merge the question was open at all of them, without its noes, and could expel.

**Cause.** [An earlier fix](a-question-had-no-identity.md) had the founder of a regroup open its questions in the new call. A move brought open questions along, unless the other call descended from the very one that was left.
A rump and the successor of its parent are siblings, so that check did not see them. For two or more who regroup, the code of 0.6.0 reads the same.

**Fix.** A question's occasion now names its call, in the same four bytes, so a device can tell what a rump has taken away from what it has asked by itself.
A rump brings the former back only where a member has kept its seat since the parting, and would tell of a loss. Otherwise it waits on the shelf for somebody who has it open.
A founder opens nothing. Its shelf waits for as long as the list is too short to count its answers.

**Tests,** in `crates/lab/tests/secrecy/answers/regroups.rs`. `a_lost_vote_is_not_reopened_…` and `nor_by_a_few_who_come_back_…` failed before.
Two more hold that a live vote keeps its yes in either direction of the merge. One of them caught a first version, which lost a question that only the founder had answered.

**Cost.** A question that only a rump has heard, from before it regrouped, ends if the rest have had a blackout meanwhile. Its people are told.

## The other direction

That left the question open in the rump if a follower had answered it, and so at all if the rest moved *into* the rump. `nor_by_a_merge_into_the_call_of_those_few` was marked for a while, and so was seen to fail.
To have followers shelve it too would have lost the answers of two halves, until [those could ask each other](a-move-made-fewer-yeses-do.md).

Now nobody opens a question in a regroup on their own word. An entrant asks for 5 s whether a member has kept it too, and that opens it only once the call is no rump.
So a rump's people do not see the old question. They can ask anew. A question that none but one follower has heard ends, and that person is told.
