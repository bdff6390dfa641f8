# After a blackout, a member was told only of the leader's old address

Area: networks. Status: fixed.

**Found by** a developer (a model), who played the lab's tests on fresh seeds. `a_call_closes_though_its_members_meet_only_somebody_who_waits_for_a_seat` failed on 9 of 64.

**How it showed.** Every member had a new address after a blackout, and each reached only somebody who waited outside. One member never found the leader, so the call did not close.

**Cause.** [That outsider tells each member where the leader is](only-an-outsider-stayed-put.md), once. If the leader had yet to reach it, the one word named the address from before the blackout.

**Fix.** It tells each member each address once.

**Test.** `and_though_the_leader_is_the_last_to_reach_that_one` in `stuck` failed on all its seeds without the fix. It and the older test now hold on 200 fresh seeds.

**Cost.** One more short message for each member, when a leader has moved in a call with no quorum.
