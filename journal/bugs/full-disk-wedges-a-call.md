# A seat that could not vote counted toward the quorum

Area: membership. Status: fixed.

**Found by** the review of closings, regroups and merges.

**How it showed.** One full disk in a call of two left newcomers joining for ever, with no refusal, while
`regroup` said that the call had its majority. On a channel that kept everybody off. Likewise a restarted member that alone
reached a majority told the others that it had a quorum, so they stopped looking for each other.

**Cause.** A voter, the survey and the door each had their own idea of who can vote.

**Fix.** `Reach::can_vote` is the one answer: in touch, not closed, and its last write did not fail. A failed write has its own flag, apart from a
slow disk, which still votes. A peer is quorate only if it reaches a quorum, and so does somebody who can
propose: itself, or a member that has not restarted. The door, the phase and `regroup` all go by that.
A device that cannot save is refused `regroup`, since it would freeze the successor too.

**Tests.** `one_full_disk_in_a_call_of_two_leaves_a_way_to_let_somebody_in`, `a_full_disk_that_comes_second_to_a_channel_does_not_keep_everybody_else_off_it`
and `a_majority_that_only_a_restarted_member_connects_is_not_left_waiting_for_it`. The last is also mended by
[relays to the absent](no-relay-to-the-absent.md), since a restarted member can relay.

**Cost.** A new status flag. A call that needs the vote of a full disk now shows as cut off, until the disk is freed or people regroup.

**Not taken.** A grace of some seconds before the flag. A peer is told that it is cut off only after it has knocked in vain, which is grace enough.
