# What kept people outside after the redesign

Area: merging. Status: measured.

The search at `3bc08f2a` played 2,606 seeds of up to 7 peers from 500000000. Three broke `progress`. They, the marked tests, `six_regroups_at_once` and `teams_adrift` were traced one by one.

## Mended

| Sign | Cause | Mend | What it gains by itself |
| --- | --- | --- | --- |
| [An upgrader stayed alone](bugs/upgrader-left-alone.md) | A relative's knock was seldom returned | Calls by ticket use the channels' lookout | See there |
| Seeds 500003686 and 500003485: a Regroup every 3 to 5 s, without end | Each lone regrouper seated one follower with a full disk, and froze with the rest outside | Such a seat waits up to 1.5 s for the others, and its view takes all who wait | The first passes. In the second a gap of 9.5 s became 1.0 s |
| A member that was killed in mid-merge needed a Regroup | Nobody kept the view that voted for the merge | Movers keep their old branch's last views, as one more stretch of the trail | With seven real processes it was back unasked in 3 runs of 3, and in none before |
| Five closings cost a dropped member a Regroup, and in a call of two each restart is one | A trail had as many stretches as a view has ancestors | It is limited by bytes, and a member keeps a gate for each stretch | Ten closings are followed unasked |
| In `six_regroups_at_once` one branch made ten views in 5 s, as scouts came and left | It had voted to go to a branch that then froze. That vote stood for 15 s, and each scout gave up its seat on seeing it | A guide that gives up withdraws the vote, and a scout keeps its seat meanwhile | That seed passes. On 32 seeds nothing beyond luck |
| Two regroupers took 0.6 s to find each other | By reading: an abandoned trial took every other knock at the shared gate, and answered none | It hands them to the person's own branch | 0.3 s in that one case |
| A Regroup went for 0.7 s to a branch that had merged away | The trial saw its people answer from elsewhere, and that was thrown away | Our own branch asks them at once | Not measured |

[A returner who hears only a third](bugs/returner-deaf-to-the-leader.md) and [an expulsion beside a hung disk](bugs/disk-that-hangs.md) have their own entries.

A check with real processes found that this missed two calls of a channel that were opened apart, since the winner has never listed the loser's dead. A mover now also remembers, in memory, whom the loser listed, and shows
the vote to those of them who have a pass. One without would be turned away, and holding the vote would hide the offer that does get it in.

Only one merge is followed. The vote names a view of the winner, and a mover need not hold the winner's chain from there, so no second stretch could be checked.

The same seeds, with all but the fourth and the last row and with the second try below, had 16 failures against 12. Three broke `progress`, and none safety.
In two of the three, those who had to meet changed address together. In the third nobody held the call any more.

## Tried, and left out

| Try | Result |
| --- | --- |
| [A Regroup that always founds](regroup-always-founds.patch), and then merges | On four seeds of `teams_adrift` the p99 of silences was 2,340, 4,600, 3,980 and 2,380 ms, against 2,240, 3,800, 3,780 and 2,420. It made 176 branches against 89, and 996 views against 821. A press and a full disk must still follow, so no code would go |
| Founding as soon as the branch on offer says that it is frozen | Both sides of the row above have it. It saved a quarter of a second where it applied. With it the search made 1,244 branches against 1,186 |
| Asking nobody again for 2 s after an answer, where a queue has been full | Knocks and answers take 40% of the air in `six_regroups_at_once`. Yet `progress` broke on 23 seeds of 32, against 25 |
| A floor under a link's round trip, at the least of its last four samples | [The shift on slow links](bugs/shift-hangs-up-in-order.md) stalled as before |
| An heir from the middle as soon as two leaders leave in a row | Its first leaves were recorded after 2.1 s, which still fails that test |

## Why `teams_adrift` missed its bounds

Two of four seeds met them, until [members were told sooner](why-progress-broke.md#teams_adrift). Each silence of over 3.5 s that was traced has two faults in a row: somebody comes back, is offered a branch of two, and one of those two is lost within the second that a person takes to act.
The other needs 2.2 s to be sure of that, and a second to act. One such event is six of about 430 silences, so it sets the p99. Only acting unasked, or calling a member lost much sooner, would shorten it.

## Why there are more Regroups than in 0.3.0

They are the price of [owners and strangers](owners.md). An old or empty disk in a call of two cannot be told from a spare tablet across a split. Nothing was tried.

## What is left

At `2dc236cc`, 6,103 fresh seeds of up to 7 peers, from 600000000, had 47 failures. Nine broke `progress`. Seven of those were also played at `3bc08f2a`, and six failed there too.

| Seeds, less 600000000 | By their timelines |
| --- | --- |
| 2253, 3875, 11167 | Those who must meet have all changed address |
| 159, 7269, 10261 | Newcomers hold tickets for branches that have gone or are frozen. In two, each old ticket leads them away from the branch that they had found |
| 4634 | No closing comes, probably because an old disk has lost a life that an unfinished vote would seat |
| 4621 | A bare quorum of four drops nobody for 14 s. The guess is that a thief with a seated member's old disk keeps restarting the witnesses' clocks |
| 4160 | A merge comes 6 s late, probably because the first to try it is barred there |

Seed 600011567 raised `minority`, which reads as false. A peer restarted with three records, and followed the closing of the one that it was shown. The checker took another for the one that it held.

Seed 31000002374 raised a true one. A signer had closed a past view, and its person then founded a branch by Regroup. In the instant before that had a quorum, the peer set out back to the closed call, and moved there alone with no vote.
Founding now ends that wish to return.

## Parts with private fields

`Trail`, `Tracker`, `Offers`, `Finder`, `Merger`, `Acts` and `Disk` now live outside `Membership`, and take what they need as arguments. After each step `Membership` asserts seven things that its parts take for granted.
Every packet was the same before and after, on 152 seeds of the search and in three scenarios.

The seeker, catching up, the round and the closings stayed open to all of `Membership`, and the code for finding and moving did not shrink. [The next sorting](why-progress-broke.md) and [one lookout](one-lookout.md) go on from here.
