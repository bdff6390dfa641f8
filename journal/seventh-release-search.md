# The search of 0.7.0

Area: testing. Status: measured.

## After the last fix

Fresh seeds on `6f284a47`, whose product is the release's, by first violation.

| Seeds from | Peers | Played | `time` | `progress` | Unchecked | Safety |
| --- | --- | --- | --- | --- | --- | --- |
| 1000005000000 | Up to 12 | 5,863 | 80 | 15 | 0 | 0 |
| 30000006000000, with roll calls | Up to 12 | 1,121 | 21 | 1 | 0 | 0 |
| 100000005000000, with guests, revocations and noes | Up to 12 | 1,104 | 9 | 34 | 2 | **1** |
| 1000006000000 | 13 to 30 | 96 | 5 | 4 | 0 | 0 |

0.6.0 broke `time` on 219, `progress` on 37 and secrecy on one of 14,655 other seeds of the first kind. That is 1.8%, against 1.6% here, so **no gain is shown.** These failures of `time` and `progress` are not traced, and no larger call was searched.

**The alarm stands, though it looks like the lab's.** On seed 100000005000494 a view bars a device "though no majority voted to", and 0.6.0 gives the same at the same instant. That device had been revoked, and another member counted two yeses of the two needed.
One voter answered in a branch that a closing had made and that was not yet its person's. By reading, such a branch tells of no poll and is no scout's, so the recorder has no word of its yes. Nobody else has checked that, and the recorder is unchanged.

## With guests and revocations, on the way

Seeds of up to 12 peers, by first violation. The first row is from before [the last fixes of tickets](bugs/cancels-slipped-through-a-merge.md), and the third has them all.

| Seeds from | Played | `time` | `progress` | Unchecked | Safety |
| --- | --- | --- | --- | --- | --- |
| 100000002000000 | 1,107 | 15 | 40 | 4 | 1 |
| 100000003000000 | 1,115 | 26 | 34 | 5 | 0 |
| The same, with [a seated guest's ticket](bugs/seated-guest-and-a-new-ticket.md) and the last rules of merging | 1,115 | 22 | 35 | 5 | 0 |

Most failures of `time` and `progress` are not traced. 100000002001357 and 1426 have [a call of guests alone](bugs/guests-alone-are-not-found.md), and fail on 0.6.0 too.

100000003000164, 1134 and 1370 fail only in the third row, by the rule for a seated guest's ticket, and six others hold only there. The second is not traced.
In the other two a guest is shut out whose line leads to a device that another branch barred after it had invited. Nothing orders the two events for the bar's holder, which takes the safe side.
`nor_one_from_between_the_split_and_the_bar` is marked. Ages, as cancels have, could order them until a restart, and were not tried.

## The alarms

| Seed | Alarm | Traced to |
| --- | --- | --- |
| 100000002001248 | `secrecy`: a revoked device played four frames | The checker, which is left as it is. A paused speaker resumed. In one instant of the simulator it installed the view that seats that device, sealed four frames, and only then learnt of the revocation and drew a new key. The record does not order what happens in one instant. The seed also has an untraced wait of 26.7 s for a seat, on 0.6.0 too |
| 100000001000132 | `minority`: a call is opened unasked | [A bug](bugs/call-opened-beside-a-guest.md), now mended |
| 30000000000224 | `secrecy`: a note under an older view | [The checker](bugs/note-sent-under-an-older-view.md), now mended |
| 100000001000573, 794 and 1040, and all the unchecked above | The run stopped before a drop | The lab. Each kills a device that has been revoked, 100 ms before the end, and the run ends before any drop is due. No promise is broken |
