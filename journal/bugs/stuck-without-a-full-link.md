# What still leaves people stuck, where links have room

Area: testing. Status: partly fixed.

**Found by** the fault search and testers (models). Somebody who hung up in a frozen call and asked again was also refused a Regroup until their leave had been taken back. That is mended:
`one_who_hangs_up_in_a_frozen_call_and_asks_again_can_regroup_at_once`.

## Open

The seeds are those of 0.5.0. Marked tests are in `crates/lab/tests/stuck/open.rs`.

| How it shows | Cause | Seeds |
| --- | --- | --- |
| A join takes 10.5 s with syncs of 3 s | The trial write and the record's two syncs come one after another. In a call of two it now takes under 9.9 s, so there is no test | |
| Waits under one fault after another add up to just over 10 s | People regroup into several calls, which merge two at a time. On a slow radio no one kind of packet fills the air | 1000000500236, 1000000003940, 1000000004641, 1000000101980 |
| An old ticket takes somebody who had hung up away from the only record of a frozen call | A ticket for a relative is followed even if nobody answers there. It has a marked test | 700010976 |
| A call of two needs a Regroup | One hung up and asked again during a merge, and [lost its vote with its old key](ended-branch-kept-its-key.md) | 7730000003710 |
| Somebody is told that nobody answers, beside a member | Both have changed address, so the words seem true. The checker still objects | 1000000000041, 1000000000266, 1000000004657 |
| A closing on a channel waits for a revoked member | One that has its own notice stops, and signs nothing. It has a marked test | |
| Others | Not fully traced. In the first and the last, people have changed address | 510006709, 1000000101267, 1000000104297 |

Calling no call stalled until it has had its quorum for 2.5 s did not help `six_regroups_at_once`: 30 seeds of 60 broke `progress`, against 24.

## A fresh search

Of the 5,000 seeds from 1000000100000, the 3,652 with at most 12 peers were played on 0.5.0, and on a build with most of these fixes and others' of the same day.
`progress` was the first violation in 12 and in 9, and one more run of the second ended unchecked. **That is no more than luck.** Both broke `secrecy` on [one seed](left-call-regains-a-companion.md), whose cause has since been mended.

## The search of 0.6.0

Of the 20,000 seeds from 1000002000000, 36 with at most 12 peers broke `progress` first. They are named by their last digits, and sorted by their timelines.

| Kind | Seeds | State |
| --- | --- | --- |
| [Closings that led nowhere](closings-that-never-ended.md) | 1221, 10739 | Mended |
| [A seat that was thrown away](returner-threw-its-seat-away.md) | 2214, 3288 | Mended |
| [A sibling's knock](sibling-knocked-in-vain.md), and [an outsider's word](only-an-outsider-stayed-put.md) | 14569, 4914 | Mended |
| A signer misses the end of a closing, hangs up, and ends once it is shown the trail. The successor of two stays frozen | 13522 | Open, with a marked test |
| A scout that is a view behind seems to take an old vote for a refusal of its bar, and stays away | 14280 | The seed holds now. No test |
| A thief answers for an ancestor, and its word takes the turn of a real relative's | 193, 2321, 16606 | Open, with no test. Only 2321 still fails, by 1.1 s |
| Those who must meet have changed address | 290, 3976, 5555, 5890 | Probably a true limit |
| A text does not arrive | 114, 8482 | Not traced here |
| Others with no full link | 4028, 12588, 13634 | Not fully traced |
| A slow radio, a thin uplink or a backhaul | The other 16 | Open, and most are not traced |

A build with those mends and [one that was left out](mute-after-a-queue.md) still broke `progress` on 16 of the 36. Part of that gain is new luck.
On the first 1,500 of the range it broke `progress` on 5 seeds, against 7. **That is no more than luck.**

## Six seeds with guests that held on 0.6.0

They are named by their last digits, from 100000001000000. Each takes another course than on 0.6.0, and none showed a new kind of fault.

| Seeds | By their timelines |
| --- | --- |
| 986, 1423 | A card holder is told `no_call` beside a live call of guests: [a known issue](guests-alone-are-not-found.md). On 0.6.0 the first was told `cut_off` by chance, and opened a call, and the second had a seat before its host was revoked |
| 461 | The only call that has a quorum is of one revoked device, which invites nobody |
| 740 | After a blackout everybody changes address twice, and most hang up. Not fully traced |
| 1076 | A wait of 10.2 s. Not traced |
| 840 | It holds now |

## 0.6.0 against builds on the way to 0.7.0

| Seeds, up to 12 peers | Played | `progress` | `time` | Alarms of safety |
| --- | --- | --- | --- | --- |
| 1,500 from 1000002000000 | 1,107 | 7 and 6 | 14 and 17 | 0 and 0 |
| 500 from 100000001000000 | 360 | 13 and 12 | 8 and 8 | 6 and 0 |

The figures of 0.6.0 count each seed's first violation, and the others count every promise that a seed broke. **For `progress` and `time` that is no more than luck.** No larger search was made, and none of calls of over 12.

## Not mended, and why

The signer who has hung up would have to enter a successor in which it has no key, only to leave it. The revoked device would have to stay in a call after it knows that it is revoked.
Each is a new path through a closing, for a wait that one Regroup ends. Neither was tried.

## True limits

| Limit | Why no design does better |
| --- | --- |
| One crash freezes a call of two, until that member is back | The other cannot tell it from a split, in which both would go on |
| Half of a call lose their disks, or come back as spares | Those who held the seats may still run elsewhere, and only one successor may go on |
| Most of a call's last list never come back | The same as a split. Promise 4 forbids the rest to admit anybody unasked |
| All who must meet have changed address, with no LAN or introducer in common | No packet can reach any of them |
| A member was dead through a merge, and all who kept its vote have gone | Nothing proves where the call went, and a former member could claim it |

Each ends with one Regroup, ticket or `muster via`. A full disk that cannot vote is no such limit, only this design's: a closing trusts what was saved.
