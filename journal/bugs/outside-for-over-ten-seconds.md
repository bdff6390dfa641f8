# Open: some seeds of the search leave somebody outside

Area: testing. Status: open.

**Found by** the search, on seeds with up to 12 peers and no radio or cap.

**How it shows.** A join, a return or a leave waits for longer than `progress` allows, though a view has its quorum.

| Marked in `found` | From seed | Cause | Tried |
| --- | --- | --- | --- |
| `seated_with_no_chain` | 160001803 | A newcomer has an old view from its ticket, and nobody has the chain from there. Told that its request is stale, it dates the next by the newest view, which hides that from the leader. Its silent seat keeps a call of three from growing, for 4 s each time | |
| `six_regroups_at_once` | 160003469 | It has a radio. Six calls merge two at a time, and movers enter one that is itself about to move | |
| `blank_beside_a_thief` | 120003038 | A closing needs a member with an empty disk. Its newest ticket names only its own address. The older ones lead to the other member, who has lost the views that they name | The lab's people kept to each old ticket for 1.5 s, not 0.5. It did not help. Undone |
| `no_chain_beside_a_thief` | 130031676 | By reading: a closing needs a member whose disk is 22 views old, and nobody has the chain. That takes a Regroup, and the checker counts the wait for it | |
| `strangers_beside_a_thief` | 130005667 | The person is told that a relative needs a ticket, but not which. The lab's people look for one from the original, for which only a thief answers | A ticket from any other call. People then hung up healthy calls, and `lab_hangs_up` failed. So it did when they took one only if nobody held the call that was tried last. Both undone |

The three with a thief have since lost their marks. [A later sorting by cause](../why-progress-broke.md) says why, and what is left.

**With no test of their own.**

| Seed | What is known |
| --- | --- |
| 130030404, 130032016 | People hung up for another old ticket every 500 ms, and none had time to work. Both pass on new luck |
| 130101027 | Three of a list of five come back with old disks as they are seated. It takes a Regroup. The seed passes on new luck, and its scenario fails on one other seed of eight: the closing needs a member who has no chain, and the way back is offered only after 6 s |
| 171106537, 171112859, 171113236 | Everybody changes address, and those who must meet have none that works. The lab gives no ticket on a channel, to a leaver, or to one who was live for a moment since |
| 171105638, 171112229 | Disks stay full, and [each follower freezes the regroup that it follows](full-disk-cannot-move.md#a-follower-freezes-a-lone-regrouper). 171201429 has full disks too, and is not traced |
| 171008463, 171105356, 171109534 | One blackout follows another within 4 s, with old or empty disks. The checker adds up the waits |
| 171002309 | A closing lacks the chain for one old disk. Being told, the person's 3 s and a rival regroup come to 11.5 s |
| 172000856 | Two saw a majority vote a member out, and kept that as a bar. The leader died, and the people then spared that member, so the two stay silent |
| 172002706 | [A follower's ticket was cancelled](regrouper-needs-a-ticket.md) as it came |
| 171008451, 171013744, 171107499, 172002443 | Not traced. The first and third have a thief |
| 120001326, 120004354, 120010558 | They have radios or caps. Not traced |

[Being told late](told-late.md) now counts under `progress` too.

**The share.** Each row has its own fresh seeds from 130000000 on, with no radio or cap. No search of 20,000 was played on the last source.

| Source | Peers | Seeds | Stuck or unchecked | Told late |
| --- | --- | --- | --- | --- |
| `45e6006` | Up to 12 | 9,792 | 10 | Not checked |
| After the first fixes, with a change of the lab's people that was undone | Up to 12 | 7,683 | 10 | Not checked |
| `6099ab8`, with [more help from the lab's people](lab-demanded-too-much.md), who also kept to an old ticket for 1.5 s | Up to 12 | 4,451 | 0 | 8 |
| The same | 13 to 30 | 186 | 1 | 0 |
| `9401114c`, from 171000000 | Up to 12 | 8,857 | 10 | 22 |
| With most of the next fixes, from 171100000. All eight fail on `9401114c` too | Up to 12 | 6,700 | 8 | 13 |

So those fixes have not lowered the share by a measurable amount: about one seed in 850 fails, and few for the same cause.

Since [the fix for twins](twins-break-ties.md), two rows above no longer break `progress`. `seated_with_no_chain` did so on 11 of 200 seeds, and now on none of 1,401, so it has lost its mark.
`no_chain_beside_a_thief` did on six of its nine, and is now marked only for a gap of 1.9 s on seed 8, while a member waits to move. The likely reason, which was not traced, is that a seat
whose holder has no record now counts for no vote, so that the call closes or says that it is frozen.
