# What still leaves people stuck, where links have room

**Found by** the fault search and testers (models). Somebody who hung up in a frozen call and asked again was also refused a Regroup until their leave had been taken back. That is mended:
`one_who_hangs_up_in_a_frozen_call_and_asks_again_can_regroup_at_once`.

## Open

The first two have marked tests in `stuck/open.rs`.

| How it shows | Cause | What would mend it |
| --- | --- | --- |
| A full disk joins a call of one, and nobody else can | It is seated so that the two can talk, and has no vote | A closing that withholds its seat until a third has one. It was not tried |
| A crowd that dies freezes a call that is under half a second old | [Its members count as part of the crowd](../crowds-that-vanish.md) | A wait of 100 ms for each doubling |
| A merge waits 15 s | The winner has itself voted for a move that came to nothing, and [one of those voters is still there](vote-to-move-outlives-its-voters.md) | A shorter wait, which slow moves would pay for. It was not tried |
| Seeds 1000000000041 and 1000000000266 tell somebody late | It is beside a member of another branch, and says `unreachable` | Not traced further |
| Seed 7730000020732 leaves somebody out after a Regroup | Tickets of two frozen branches lead people to and fro | Not traced further |
| Newcomers who had hung up and forgotten the call were seated, and froze it, on one seed with a thin uplink | Their requests outlived the time for which a leaver waits | Not traced further |
| Seed 7710000003528: a call of two needs a Regroup | One hung up on an old disk, caught up as far as a view of itself alone, and forgot the call as its last member | Asking once more for a later view. It was not tried |

## A fresh search

Of the 1,400 seeds from 1000000000000, the 1,021 with at most 12 peers were played on 0.4.0 and on a build with these fixes and others' of the same morning. Neither broke a promise of safety.
Each failed 4 for progress, and they failed 21 and 20 for time. **So the search shows no gain:** what was mended is rarer than it can see at that size.

Seeds ending in 041 and 266 tell somebody late in both. In the new build alone, 1252 waits 10.9 s for a seat, and 451 is said to wait for a drop that its timeline shows after 1.6 s. Neither was traced to a cause.

## True limits

| Limit | Why no design does better |
| --- | --- |
| One crash freezes a call of two, until that member is back | The other cannot tell it from a split, in which both would go on |
| Half of a call lose their disks, or come back as spares | Those who held the seats may still run elsewhere, and only one successor may go on |
| Most of a call's last list never come back | The same as a split. Promise 4 forbids the rest to admit anybody unasked |
| All who must meet have changed address, with no LAN or introducer in common | No packet can reach any of them |
| A member was dead through a merge, and all who kept its vote have gone | Nothing proves where the call went, and a former member could claim it |

Each ends with one Regroup, ticket or `muster via`. A full disk that cannot vote is no such limit, only this design's: a closing trusts what was saved.
