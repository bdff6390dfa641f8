# A branch that had ended came back with its old key

Area: secrecy. Status: fixed.

**Found by** the search, at seed 43000002745, on a build with other changes of timing. It broke `secrecy`.

**How it showed.** Peer 7 was in a frozen successor, and tried its parent again. It hung up, which ended the parent, asked again, and was led to the parent's door.
There it passed on two texts of the successor, to one member, under the parent's last view. No outsider's secret opened a frame in that run.

**Cause.** A branch that the peer has gone back to is kept after its end, since it may count on our vote. [A mend of `progress`](../why-progress-broke.md) had just made a hang-up do that too.
Whoever was put at its door got that branch back as it was, key and all.

**Fix.** Such a branch is closed first, and the person asks there as a newcomer.

**Test.** `whoever_is_back_at_the_door_of_a_branch_that_has_ended_has_lost_its_old_view_and_key` in `traps`.

**Cost.** That vote is lost, so a call of two may need a Regroup.

A crossing still takes such a branch as it is. It arrives only once that is live with a quorum, so the key is the present one. The checker would object if no new view came first, which no run has shown.
