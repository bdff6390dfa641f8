# Open: some seeds of the search leave somebody outside

**Found by** the search, on seeds with up to 12 peers and no radio or cap.

**How it shows.** A join, a return or a leave waits for longer than `progress` allows, though a view has its quorum.

| Marked in `found` | From seed | Cause | Tried |
| --- | --- | --- | --- |
| `blank_beside_a_thief` | 120003038 | A member with an empty disk has only old tickets. A thief answers as their issuer, and the one member with a record is not believed. Traced only so far | The lab's people kept to each old ticket for 1.5 s, not 0.5. It did not help, and would hide that each ticket starts a peer's search afresh. Undone |
| `no_chain_beside_a_thief` | 130031676 | By reading: a closing needs a member whose disk is 22 views old, and nobody has the chain. That takes a Regroup, and the checker counts the wait for it | |
| `strangers_beside_a_thief` | 130005667 | The person is told that a relative needs a ticket, but not which. The lab's people look for one from the original, for which only a thief answers | A ticket from any other call. People then hung up healthy calls, and `lab_hangs_up` failed. Undone |

**With no test of their own.**

| Seed | What is known |
| --- | --- |
| 130019129 | Two vote a third out, and one of them dies. The other rightly shuts it out, and the checker demands that it be heard |
| 130030404, 130032016 | People hung up for another old ticket every 500 ms, and none had time to work. Both pass on new luck |
| 130101027 | Three of a list of five come back with old disks as they are seated. It takes a Regroup. Not traced |
| 120001326, 120004354, 120010558 | They have radios or caps. Not traced |

[Being told late](told-late.md) now counts under `progress` too.

**The share.** Each row has its own fresh seeds from 130000000 on, with no radio or cap. No search of 20,000 was played on the last source.

| Source | Peers | Seeds | Stuck or unchecked | Told late |
| --- | --- | --- | --- | --- |
| `45e6006` | Up to 12 | 9,792 | 10 | Not checked |
| After the first fixes, with a change of the lab's people that was undone | Up to 12 | 7,683 | 10 | Not checked |
| `6099ab8`, with [more help from the lab's people](lab-demanded-too-much.md), who also kept to an old ticket for 1.5 s | Up to 12 | 4,451 | 0 | 8 |
| The same | 13 to 30 | 186 | 1 | 0 |
