# Five failing seeds that were the lab's own

Area: testing. Status: fixed.

Each had been read as the lab's fault by one model, and was replayed here by another. The product is unchanged for all five. [changed-tests.md](../changed-tests.md) has the sabotage for each.

| Seed or scenario | What the replay shows | The lab's mistake |
| --- | --- | --- |
| 1000900009252: a text reaches a newcomer | Its author sent it again while being led back into a call that had ended | The checker saw no view there until one was saved |
| Two who move, and restart on old disks | One gets back within 3 ms, presumably by a packet that its last life sent after the move. The other has only that one's old address, and nobody has its new one | The director judged who needs a ticket by members that the disk had never known |
| A leaver on an old disk | The disk lists it alone, so it ends the call in the instant of its start. One vote of three is left | The checker counted its vote, going by the newest view |
| 100000005000494: a bar that no majority voted | Two of three said yes. The second held the notice, and answered in the successor of a branch that it was only trying | Only a scout's yes was recorded |
| 100000002001248: a revoked device plays four frames | The speaker woke, installed the view that seats that device, sealed four frames, and then read the notice. The record has them in that order, which had only been inferred | All that is one instant of the clock, and the checker went by the clock |

The last seed still breaks `progress`: two guests wait 26 s for a seat. The call has only a revoked device left, which invites nobody. That is right of the product, and the checker still calls such a call healthy.

**Not taken, for the leaver.** It could linger after a restart, in case its disk is old. Any wait is beaten by a split, every lone caller would pay it, and one Regroup mends the call.
