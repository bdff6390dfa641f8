# A side returns in one view

Area: speed. Status: decided.

All figures are simulated, at `--computing 1`, on links of 25 to 35 ms that lose 1%, unless they are said to be real. "Seven of 50" is one call that is healed after 10 s, on twelve seeds.

## The problem

Seven returners took 4.5 views, and every member paid for each: a commit, two syncs, a certificate, and a copy of its vote to each entrant.
The leader waited for a side only while over an eighth of the call was missing, by a guess from its history. So it proposed the first knock at once, and each straggler ahead of that.

The side also learnt of the heal late. Its members knock in turn. The first was answered at 70 ms, told the rest at 100, and their knocks reached the leader at 130.

## The options

| Option | Verdict |
| --- | --- |
| Wait for as many as the knock's `company` counts | Tried as a switch: one view, but 20 ms more for everybody. A count cannot leave out one who has hung up |
| Each of a side knocks as often as a lone returner | Not built: seven times the knocks, for as long as the cut lasts |
| One knock carries all their requests | Not built: one request fills a datagram |
| Members lodge a request with the leader in advance | Not built. It is the only way to 160 ms for all, but costs a key package for each seat, and would seat those who are not back |
| **A knock names its side, whoever gets the first summons the rest, and the leader waits for those names** | Chosen |

A summons is a knock that wants no answer, so it needs no link and no new datagram. It names the leader's device and no address, so a forged one counts as any other sign: its source may get a knock.
It is not sent on thin or shared links, where the first tells the rest as before.

The leader waits two round trips, or while they keep coming, for 300 ms at most, and twice its own lag longer if it is short of processors. Any entrant who was not dropped ends the wait. Leaves and drops wait too, or a busy call would split most sides. [Nobody can prolong that.](bugs/a-replayed-knock-holds-a-view.md)

## What each part gains

| Seven of 50, for one heal | Before | After | By |
| --- | --- | --- | --- |
| Views; commits followed | 4.5; 201 | 1; 42 | The names, and the wait |
| Proposals; votes; certificates | 650; 194; 656 | 258; 42; 104 | The same |
| Copies of votes | 1,031 | 0 | Nobody counts a view that brings back over three. That costs them a trip |
| The last request reaches the leader, ms, in one run | 138 | 110 | The summons |
| Fetches; downloads' datagrams | 5; 65 | 0; 57 | One download, held until the proposal. One who has long been cut off no longer hurries to fetch |
| Syncs | 423 | 90 | One view. Of those, 7 by a returner's single write |
| Knocks and summonses; answers; wishes | 19; 20; 27 | 20; 14; 14 | One who gets its drop with its seating does not knock again |
| All datagrams but voice | 6,566 | 3,953 | |
| CPU, ms | 1,533 | 814 | |
| On the air: p50; the slowest of 84, ms | 282; 338 | 277; 324 | The summons pays for the copies |

In `split_33_27` the median went from 389 ms to 349, on six seeds. On 200 fresh seeds of the search, of up to 24 peers, 11 failed before and 10 after, none on safety.

## The syncs on a returner's path

One is needed at the voters, before their votes, and one at the returner, before it reports its seat. A restarted one has a third, before it uses its new life.
But it also wrote the views that it had missed, and its seat then queued behind that write. Nobody waits for those, so they now wait for the seat, for 400 ms at most.

## Wrong guesses

- **That the missed views could wait from the sponsor's answer on.** A call of one learns from that very write that a returner's disk hangs. It seated such a returner, and froze. They now wait only once the seat is proposed.
- **That any member should summon.** Three knocks get through before the first answer, so three did. Now only the leader does, unless the side does not know who that is.
- **That no view of many entrants should be counted.** A rush of newcomers is no heal, and keeps its trip.
- **That two round trips were enough.** With real processes on too few cores the last came 100 to 300 ms later, and then waited 230 ms for a second view. Hence the lag.

## What the slowest waits were for

About twenty of the slowest waits of the fleet's proxy were read packet by packet, in the simulator. Hardly any was a side's.

| It waited for | Cost, ms | Mend |
| --- | --- | --- |
| A lone returner waited for a side that had been dropped at about the same time, and was still away | 120 | Its knock says that it was alone. Others like it knock by themselves, so it waits 35 ms: proposed after 78, not 163. **Only if a view has followed its drop:** see below |
| A lone returner to a large call watched a leader who had gone, and tried another door in one turn of six | 150 on average | That share grows with the cut, to one turn of two after 6 s |
| A restarted member of a small call tried one door a turn, and half of those were the cut-off leader's | Up to 1,700 | With room, its second and third turns try one more, as in a large call |
| A device that has lost all its calls [taps first](a-knock-crosses-once.md) | 60 | **Not mended.** It cannot know that its link is wide |
| A fourth seat beside three needs all three to be heard after the request | 60, in half of all crews | **Not mended.** The vote would hear them, but a proposal must be finished even if one is dead |
| Two return to a call of two, and the second waits out the first's [probation](crowds-that-vanish.md) | 250 | **Not mended.** A returner too can die of its seat |
| A seat beside a member who has just fallen silent waits for that one's drop | 400 to 1,100 | **Not mended.** It keeps the call able to vote |

Four kinds of datagram were waste.

- **Slices.** After 400 ms with no answer every other knock was sliced, in case the path was narrow, and the first answer then had that path tested. Any cut did that.
  Now slices come ever more rarely, down to one a second for each door, and a path is tested only if one has just left. A path that narrows during a cut costs up to that second.
  The first form went by the count of repeats. But a knock is renewed every 4 s, so a cut of 6 or 10 s healed just as slices were dense again.
- **Enquiries.** Each member looks for the dropped now and then, when something wakes it. A returner's knock did, so it was asked where it was by those who were seating it.
- **Second downloads.** In a large side each knocks at two doors. The eight whom the leader guides fetched from the other too, if its answer came first.
- **Wishes.** Each door also copied the request to the leader's heir. A side's are now copied only if the leader is late.

| What these gain, summed over a run | Before | After |
| --- | --- | --- |
| A crew of five, one cut off for 6 s, twelve seeds: knocks; slices and tests of width | 129; 198 | 200; 44 |
| The same: all datagrams but voice | 827 | 741 |
| The same: answers checked in the heal, by the enquiries alone | 4.2 | 3.5 |
| 14 of 36 with their leader, four seeds: wishes; datagrams of downloads | 53; 187 | 22; 156 |
| `split_33_27`, three seeds: datagrams of downloads | 673 | 632 |

The other doors for a lone or restarted returner were not measured by themselves.

| On the air: p50, p90, p99, ms | Before | After |
| --- | --- | --- |
| The fleet's proxy, six seeds, for these mends. Three of them had been traced | 215, 300, 499 | 213, 291, 474 |
| A hundred crews, two seeds, likewise | 205, 245, 276 | 202, 249, 282 |
| 22 s of `busy_call`, six seeds, likewise | 151, 182, 211 | 151, 182, 221 |
| The same on twelve more | 152, 190, 246 | 151, 187, 248 |
| The same on six, for the side's one view | 153, 186, 234 | 153, 190, 243 |

So they show in counts, and hardly in time. The p99 of `busy_call` is 2 to 10 ms higher in all three, where two sets of seeds differ by 35.
On 150 fresh seeds of the search none failed before. None did with the first of these mends, and one broke `time` with all of them and with other work, on a radio with a cap. That one is not traced.

## What is left

- **A lone returner still waits 120 ms** if its drop is the newest view and an eighth of the call went with it. The exception for those who healed as they were dropped asks only whether any view has followed, and should ask how long ago that was.
  The first test of this rule passed without it, which is how that was found.
- **A view that seats seven of 50 is about 400 datagrams, and not 150.** Its proposal is five shards for each member, since each request and key package travels whole.
  Naming an unchanged claim by its old seat would change the layout of a step.
- **Three or four members summon a side that took the leader with it,** so each of it gets as many summonses.
- **A side is on the air after 250 to 280 ms, against 160.** The summons is a round trip, and the certificate one trip.
