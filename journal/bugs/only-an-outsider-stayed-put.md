# Members who had all moved did not meet, though each reached one who waited outside

Area: networks. Status: fixed.

**Found by** the fault search: seed 1000002004914.

**How it showed.** After a blackout every member had a new address. Somebody who had hung up and asked again was in touch with them all, and the call did not close.

**Causes.** That device told each member where the leader was, but such word counted only from a member. And in a call with two leavers at most, chance chose whether to knock at one, which could take many seconds.

**Fix.** Such word from [anybody with no quorum](stale-referrals-drew-knocks.md) earns one knock, as a stray datagram does. A peer that nobody answers tries the leavers by turns, however few they are.

**Test.** `a_call_closes_though_its_members_meet_only_somebody_who_waits_for_a_seat` in `stuck`. On the one seed whose timeline was read, the old code never closed.

**Cost.** A few more knocks from a peer that nobody answers.
