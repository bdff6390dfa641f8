# Why `progress` broke, by cause

Area: testing. Status: measured.

At `9a6fb81d`, 12,447 seeds of up to 6 peers, from 700000000, had 40 failures. Eleven broke `progress`, and none safety. Another 5,919 seeds of up to 12 peers, from 43000000000, broke it 16 times.
Those and [the earlier ones](unsticking.md#what-is-left) were sorted by their timelines. The tables name the seeds whose cause was found.

## Mended

| Cause | Seeds | The rule now |
| --- | --- | --- |
| Somebody with no seat asks at one branch, and those who need them are in another. Each old ticket led them away again | 600010261, 700002899, 43000000453, 43000002792 | Whoever hangs up and asks again is led back to the seat that they still hold. A ticket that was given before leads nobody away, but its gate is still knocked at. A refusal is told again with the branch that it belongs to |
| A list has a seat that nobody answers for, though its device is up | 700003649, 700015228, 700021406 | A restart closes a parent that its record shows as closed, and keeps its addresses. A hang-up lets go of a resumed branch too. One who has signed a roll as having left does not take that back |
| A thief with a running member's old disk passes for its restart. The seat lost its vote each time that the thief spoke last, so a bare quorum dropped nobody | 600004621 | A copy is no restart while the seated life still speaks |
| A change of phase wipes a refusal from the screen, and it is not told again | 43000000205 | A reason that outlasts a phase is told anew |

`traps/astray.rs` has the directed tests. Four of its six were seen to fail on the old code, and two were not run there. `thief_passes_for_a_restart` failed there on seven seeds of eight.

Three scenarios with a thief lost their marks, and pass on 60 seeds each. Part of that gain is the lab's: a trace now tells its people which relative needs a ticket. A real person is still told only that one does.
The checker is unchanged.

## Not mended

| Cause | Seeds | Why not |
| --- | --- | --- |
| All who must meet have changed address, so nobody has one that works | 600002253, 600003875, 600011167, 700001680, 700021755, and 43000000000 plus 3482, 5507, 6146, 7048 | No packet can reach them. It takes a person and a fresh address, which the README's limits say |
| The call is frozen by design, and the checker thinks that it could close | 600004634, 700025129, and probably 700009680, 700033386 | This is by reading. A Regroup ends it |
| The lab's people give one stale ticket after another | 600000159, 600007269, 700010976 | [The one mend that was tried](one-lookout.md#tried-and-left-out) founded needless branches |
| A radio or a cap is full, or the checker adds up several waits | 700025956, and 43000000000 plus 743, 1243, 2103, 2530, 3161, 6601, 7588 | [One lookout](one-lookout.md) bounds the knocks, but the rest of the traffic still fills the air |

So the aim of no failure in 20,000 fresh seeds is not met, and no search of that size was played after these mends.

## `teams_adrift`

[Its tail](unsticking.md#why-teams_adrift-missed-its-bounds) came from a member who took 2.2 s to be sure that its partner was lost, while somebody waited for a seat. The earlier guess was that only acting unasked would shorten that.
But telling needs no certainty. The member is now told as soon as a vote that the seat needs has fallen silent. By the time that a person acts, the quorum is back or known to be gone. Large calls and full radios do not do this.

| Seed | p99 and longest silence before, ms | After |
| --- | --- | --- |
| 1 | 2,200, 2,240 | 2,180, 2,240 |
| 2 | 3,760, 4,580 | 2,660, 2,940 |
| 3 | 3,920, 5,360 | 2,620, 4,320 |
| 4 | 2,460, 3,220 | 2,220, 2,240 |
| 5 to 8, the worst | Not played | 2,240, 2,960 |

All eight meet the file's bounds, which its test no longer raises. They were played before the lookouts became one. At `7a03f8d7` all eight still do, with a p99 of 2,180 to 2,800 ms, and a longest silence of 3,940.

## Parts with private fields

`Seeker`, `Invitation` and `Petition` were one struct, whose fields twenty files set. They now live outside `Membership`. On 150 seeds of the search, every packet was the same before and after.
Catching up, the round and two flags of the closings are still open to all of `Membership`, and a `Call`'s fields to all of its files.
