# A hang-up names a stay

Area: membership. Status: decided.

This is the second of the six steps of [the book](the-book.md). It waited a while as a patch, for [three red tests](#the-three-red-tests).

## The problem

A merge had to say whether a hang-up in one branch came before or after a seat in another. The two have no order. Up to 0.7.0 a scout
[guessed it](bugs/hang-ups-across-a-closing-and-a-merge.md) from view numbers, from notes that a successor's signers had saved, and from asking four members.
Once those signers had lost their disks it guessed wrongly: somebody who had joined again was off the roll call, and needed a ticket.

Who was missing after a merge was kept in a third place, the notes' lore, beside which of the dropped were recorders. Those facts named a seat by its branch and
view, so each move had to find them again, by rules of its own. A scout sent one more message to say that its leave was no hang-up, and lost that at a restart.

## What was built

| Part | Where |
| --- | --- |
| Each seat and absentee names its stay, in 4 bytes or [none](#what-is-usual-takes-no-bytes). A request brings one, or says "the one that you list" | `consensus/src/view.rs`, `step.rs` |
| A leave signs its stay, and so is evidence in any branch. A signer who has hung up puts one into a closing's roll | `consensus/src/learning.rs`, `closing.rs` |
| `Learn` takes such hang-ups, and names for the roll. A view lists those names as `elsewhere` | `consensus/src/learning.rs` |
| Each device keeps 512 hang-ups in its record, and takes them along | `membership/src/own_book.rs` |
| A view counts its hang-ups, and the first eight members fetch what they lack | `own_book/fetching.rs` |

`striking.rs`, the `Strike` act, two messages, a record's fates and the lore's facts about seats are gone.

## Where it differs from the design, and why

None of these rivals was built. Each lost on paper, for the reason given.

| The design | What was built | Why |
| --- | --- | --- |
| A view holds the hash of the rest | It holds a count | A step must be valid or not by the view alone, or one that half accept can block the call. So no voter may need the rest to compute the next view, and a hash that nobody checks says no more than a count. Each row is signed anyway. A count also says *which* rows a returner lacks |
| `sat` and the roll are in the rest | They are in the view | The door reads `sat`, which is the seats and the dropped, as before. Learnt names exist only after a merge that lost somebody |
| Every entrant fetches the rest | The first eight do | A row is 122 bytes, so a full book is 62 KB. At one join a second on a shared radio that is all its air. The rest hold what they have seen themselves |
| `Learn` takes all of an entrant's cuts | Only those that end a listed stay | 512 rows are 32 views. The movers keep the others in their own books, and serve them |
| `Learn` unseats a stay that is cut | It takes no seat | A person who is there and talking would be thrown out for an old disk, or by a former member who replays a leave that was taken back. Once a call has had its quorum for 6 s and still seats that stay, members forget the hang-up |
| A learnt name needs a ticket | Not if its device is dropped here under the stay that has ended | Until grants admit it, that device would lose a right that it had. `nor_somebody_who_has_rejoined_the_few_since_their_recovery` demands it |
| A hang-up ends one stay | Also the one before, if that had none | A device that loses its disk begins a new stay, and a relative still lists the old. 0.7.0 got this case right |
| An old home's leavers become cuts | They do not | They signed no stay. All old members have the same one, so an unsigned cut would also hit those who had joined again |

**A wrong guess.** At first a member forgot any hang-up whose stay its view still seated. Then the fixture `tests/saved/8-merged` was written, with 0.7.0 and a paused majority. There a
leaver is still seated when the calls meet, and is dropped two seconds later. 0.7.0 lists him as missing for good, and so would that rule have.
The same happens whenever the winner was frozen. `a_hang_up_holds_in_a_call_that_was_frozen_meanwhile` plays it.

**Another.** A restarted scout signed a leave before its call had told it that it was only a scout. That had been a wrong row in the log. With stays it would have ended the stay
of somebody who was still in their own branch, so the record now says which it is.

## What is usual takes no bytes

The first layout was the plain one: 4 more bytes for each seat, 4 for each view, and up to 5 for a request. That is 3% of a view. Of about 800 of the lab's tests that were run on it, two failed that had passed:

| Test | How |
| --- | --- |
| `a_rush_with_an_old_ticket_does_not_queue_for_its_busy_issuer` | On 1 Mbit/s, one seed took over 1.6 s. The parent's three take 0.6, 0.7 and 1.3 s |
| `a_call_goes_on_when_the_only_bridge_between_its_halves_restarts` | Seed 2 took over 10 s. The two builds' timelines part where a newcomer's download first needs one more datagram |

So a stay that began in the seated incarnation is now that incarnation's first four bytes, and is not sent. Its flag shares the byte of the seat's kind, a request's shares that of its purpose, and a view's empty lists share one.
A call in which people have only joined has views and requests of the same length as before, and both tests pass again. `consensus/src/layout.rs` is the price.

**That mends neither fault.** The second test fails on 2 of seeds 0 to 199 in the parent (67 and 162), and on 4 with the plain layout. In seed 2, proposers outbid each other for 4 s on a bare quorum. The far side is then dropped, and stays cut off for 5 s
with the bridge in range. That is not traced further.

**Splits and merges are rolled again all the same,** since the stay of somebody who has dropped, restarted or moved needs its 4 bytes. These then broke `time` or a bound, and nothing else:

| Scenario | Seed | What broke | The parent |
| --- | --- | --- | --- |
| `split_and_restart`, in two tests | 1 | Mute for 3,120 ms, where 3,000 is the bound. One view of the regroup takes 296 ms and not 104 | 2,940 ms |
| `bar_while_frames_wait` | 2 | A gap of 620 ms, for a speaker whose own call closes as it enters another | Holds |
| `left_call_gains_a_companion` | 8 | A gap of 2,540 ms behind 624 kbit/s, where 1,500 is excused | Holds |
| `lab_dropped_follow_a_closing` | 193004643 | 880 ms lost as a split begins | Holds |

In the three small ones the timelines first differ from the parent's by a moment, long before the fault, and no view learns anything near it. Another 1,222 tests passed on that build.

| Scenario | Cause | Mend |
| --- | --- | --- |
| `split_and_restart` | The third member of the regroup served its probation, or did not, by a race of 3 ms | Followers of a regroup wait for no probation. Both tests pass |
| `lab_dropped_follow_a_closing` | After a split, a late envoy was left to a relayed way that had failed too | It is asked again |
| `bar_while_frames_wait` | A closing ended a crossing whose seat was on the way | The successor knocks at that branch at once |
| `left_call_gains_a_companion` | Its backhaul is full, and its faults overlap | **None** |

The last [fails on one seed in eight](fixes-that-were-taken-back.md) in earlier releases too, and plays nine. Each build of this step failed it:

| Build | Seeds | What broke |
| --- | --- | --- |
| Before the mends | 8 | A gap of 2,540 ms |
| With them, two builds | 4, 6 | Gaps of 1,540 and 620 ms |
| Fetching only once the view has rested | 6 | One member unheard for 12,471 ms |
| Nor fetching into a jam | 6 | A wait of 10,645 ms for a seat, through a kill, a move and a second split. The limit is 10,000 |

Those two changes are right in themselves, but each only rolled the dice again. More rolls would find a pass, and show nothing.

## The three red tests

With the step ported, and [texts by stays](who-had-a-seat.md) on top, each was traced.

| Test | Cause | Mend |
| --- | --- | --- |
| `lab_all_moved_since_a_closing`, seed 2 | A branch that is being left stops sending to whoever has moved on. That list was cleared only on the way back by a merge. Somebody who hung up and joined the old branch again stayed silent to those members for good | The list is empty in any branch that is not being left |
| `site_misses_views`, seed 5 | After a block, ten of a site waited at doubling gaps for two seniors, whose fetch was stuck on a stale relay. Two neighbours had had the views for 0.5 s | Whoever has waited 300 ms asks a neighbour whose multicast it cannot open |
| The same | Eight then asked one neighbour. It took itself for congested, and sent the last across the backhaul | A neighbour is not sent on |
| `left_call_gains_a_companion` | See below | **None** |

**The report's guess misled.** It blamed the first on a change of address, which came 7 ms before the gap ended. The speaker had sent that listener nothing at all.

| `site_misses_views` | Seed 5: worst gap | Seeds 200 to 239: over 500 ms | Their worst gap, and slowest key |
| --- | --- | --- | --- |
| Before | 660 ms | 2 | 800 and 1,035 ms |
| Asking the neighbour | 620 ms | 0 | 480 and 688 ms |
| And not sent on | 440 ms | 0 | The same |

**`left_call_gains_a_companion` passes by luck.** The texts' new bytes dealt it again. On its seed 6, the way out of 624 kbit/s is offered this for ten seconds:

| What | kbit/s |
| --- | --- |
| Sound: for each listener, in the old branch and the new, and repairs | 400 to 885 |
| Downloads. One mover had its Welcome from three members, five copies at a time | 110 to 200 |
| Tests of the path, of 1,232 bytes, since a full queue looks like a narrow path | 107 to 150 |
| Challenges, answers to knocks, and searches for a bridge | About 170 |

A scout's download then takes 3 to 5 s. Its crossing gives up after 2.5 s, and starts again. So the cure is to send less into a full backhaul, and is no part of this step.
The neighbour's rule was first tried in calls of any size. This scenario then failed on seed 6, and on 3 of seeds 100 to 139. It is kept to calls of over 16, where its gain was measured, and smaller ones have a rule of their own.

**It was dealt again by [lines](own-tickets.md),** and failed on seed 8: a key came 2,071 ms late. An entrant with an early view waited out a dead sponsor for 2 s, while its neighbours wrote to its seat and needed its vote. Only an entrant with no view gave such a sponsor up.

| Who else gives it up | The test's nine seeds |
| --- | --- |
| Anybody without a seat | Seed 8 holds. Seed 4 is dealt again, and waits 10,028 ms |
| Anybody without a record | Seed 8 holds. Seed 4 has a gap of 1,620 ms |
| The same, if it holds a message for a later view | Seed 8 is unchanged |
| The same, if it has seen a sign of a later view. **This was taken** | All hold |

So the trigger was narrowed until it left seed 4 alone. It mends that one wait, and **not the scenario:** 15 of seeds 100 to 199 fail with it, and 13 on a build from just before it.

A later change to a channel's regroup dealt it once more. Then seed 7 failed with this mend, and seed 4 without it. With no tests of a path's width behind a queue as well, seed 6 had a gap of 520 ms. All three were the full backhaul. That change was [taken back](inherited-ticket.patch). It had a channel's regroup give out its inherited ticket, to save a view in `dishes`, whose late key this mend cures too.

The mend also fired in a healthy rush of sixty, where `split_and_restart` then left somebody mute for 3,100 ms. Its bound is 3,000, and it had 2,940 before. Three more triggers were tried:

| Narrowed by | Result |
| --- | --- |
| Waiting for one more repeated request | The rush holds. Seed 8's key is as late as with no mend, and seed 7 fails |
| The company that a request names | No change. That counts a cut-off side, and not a rush: a wrong guess |
| No more than 16 others being in sight at the channel's gate. **This was taken** | Both tests hold, and `dishes` |

**So seven triggers were tried against these same seeds, and their passing is no evidence of a gain.** The wait for a dead sponsor is real, but its mend has no directed test. A rule that tells a dead sponsor from a busy one would be better than both conditions.

**The neighbour's rule has limits.** On a build with cheaper links, `site_misses_views` had a gap of 700 ms on seed 1. A busy leader's referral began the 300 ms anew, and so did each view for one who lacked only keys. Mending both gave 540 ms, and changed none of seeds 200 to 229.
Four then asked one neighbour, which paced their commits at about 500 kbit/s. [The patch](borrow-next-door.patch) has both mends, and also borrows that neighbour's key. All of it gave 580 ms, and [another rule](relays-that-lead-nowhere.md) did better.

## Against the parent

`bench/versus.py` played the last build beside the parent's, both unoptimised: 300 seeds of up to 8 peers from 100,000,058,000,000, and three runs of two scenarios. It marked no difference as more than luck. That is too few seeds to show a change in a rate of failure.

| | Parent | This step |
| --- | --- | --- |
| Alarms of safety | 0 | 0 |
| Seeds that break `time`, `progress` | 2, 12 | 1, 13 |
| On the air in the search: p99, and a run's median | 3,423 and 191 ms | 3,585 and 186 ms |
| The same on its wide links alone, and on its capped | 2,493 and 3,884 ms at p99 | 3,585 and 5,340 ms |
| `two_people`, p99 | 164 ms | 164 ms |
| `restart_on_500_kbit`: p99, and a run's median | 3,831 and 3,071 ms | 3,544 and 3,361 ms |

## Saved homes

Views and steps have new layouts, so `muster-legacy` reads a third format, and saved calls go on as successors, as at [the last such upgrade](second-upgrade.md).
The other way was to hide the new fields behind new variants, as 0.7.0 did for a rump. Then old records would have been read by live code, and no field could have gone.

The conversion keeps members, bars, which of those a few had voted, open and cancelled tickets, vouchers, callsigns and the wait for a press. From the notes it takes who was left behind, and
which of the dropped were recorders. The first try read only the record, and the fixture's recorder came up as a missing person.

It costs a vote that had no majority, and a device that upgrades alone has a call of its own. If somebody hung up before the upgrade, and only the home of a laggard still lists them, they may be missing on the roll call.

## Limits

- A hang-up is lost if all who hold it go before a senior member has fetched it. That takes a second with no new view and no jam, and 0.2 s for each eight.
- A device that loses its disk twice between two meetings of the branches leaves a stay that no hang-up ends. It is then listed as missing.
- A member who hangs up while frozen records nothing, as before.
