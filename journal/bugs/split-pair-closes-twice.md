# A split call of two closed on both sides

Area: membership. Status: fixed.

**Mended since: its test passes with no mark. Found by** the check from outside, in the record of two replays that passed.

**How it showed.** A call of two was split, and beside each member a spare tablet came on with the other's card. Each side closed the call
unasked, into a successor of its own, and admitted a newcomer. One spare is enough if its partner then hangs up and crosses over. No view number had two lists,
and the calls merged after the heal.

**Cause.** A closing needs every member's signature, and lets half of the signers have no record. A spare signs with the member's own key, and sends
just what that member would after losing its disk. So each side holds both cards, and cannot tell that the other side does too.

**Tried.** `Closing::is_valid` was made to demand a record of more than half. That is one line, and the marked test then passes. Four other `traps` fail:
in a call of two, a member with an empty disk, or the spare for a lost tablet, no longer gets back until somebody regroups. Closings that devices have
saved would also no longer verify. The rule cannot be narrower, since the two cases send the same packets. It was taken out: an empty disk is an ordinary fault,
while this needs one card on two running tablets and a split, and ends in a merge.

**Test.** `a_split_call_of_two_with_a_spare_on_each_side_admits_on_one_side_at_most` in `traps`, marked.
