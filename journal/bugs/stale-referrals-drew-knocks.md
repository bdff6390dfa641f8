# A crowd's newcomers knocked at every referral, however stale

Area: membership. Status: fixed.

**Found by** `busload`, which had a gap of 520 ms after its mark. It was a regression from [an earlier fix](only-an-outsider-stayed-put.md).

**Cause.** That fix let any contact's word of an address earn a knock. A crowd's members refer each newcomer to its host, often after it has asked somebody else, and those words had been ignored.

**Fix.** The word counts from a member, as before, and from anybody who says that it has no quorum either.

**Test.** `busload` was seen to fail. Its slowest newcomer is on the air in 6.9 s again, as on 0.6.0, and not in 8.1 s. That is one seed, so part of it may be luck.
`a_call_closes_though_its_members_meet_only_somebody_who_waits_for_a_seat` is the other direction.

**Wrong guess.** That a message had grown by a byte. The run was the same without it.

**Cost.** None.
