# Voice and the vote on a starved processor

Area: speed. Status: decided.

All of this is in the product but the first step, with which the figures were taken. That waits: see [thin-waits.md](thin-waits.md).

**The heal of a 33/27 split, with sixty talking on six cores, still breaks promise 5 in about one run of five.** It did in a third to three quarters, by the hour. CI's split keeps its sixteen cores.

## The problem

Sixty who talk use 2.5 cores, and a heal fills six for a second or two. I expected long wakes to be the cause, since a study had seen one of 48 ms.
A log of each wake showed otherwise. The longest took 18 ms of processor time and most long ones 8, but ten times that on the clock, and wakes came up to 150 ms late.
Nearly every violation was between two members of the *minority*, and began 0.2 to 0.4 s after the heal, as they learnt of their drop. So the gaps come from
exchanges that take a round trip or two, and from what lateness makes peers send. A census of one real heal had, in each quarter second, up to 2,500 offers of a bridge,
2,300 relayed bundles, 1,600 reports and 700 keys, beside 7,000 to 10,000 bundles.

## What was built

1. **Companions get a drawn key unasked,** with two bundles, and frames while they are heard. Before, 27 × 26 pairs each asked whether the other listened, and then for its key.
2. **Deadlines grow by the device's own *lag*:** its longest recent stall, while its wakes are late on average. A stall is reported that much later, and a search begins three times that later.
   Late frames are no pause in a talk, a report that crosses them is not answered, and no relay is taken on a guess. Nothing is switched off, so losses are still mended.
3. **Frames leave first, and the vote goes in stints.** After `speak` the core gives out only what is ready. Messages and the leader's next move are put off once 2 ms of
   priced work is done. Work is counted from the simulator's table, so there is no clock in the core, and only what could have come later anyway is put off.
4. **`--late-wakes`** has the simulator play all of this. Without it no simulated peer has a lag or a stint.

## Figures

Release builds on a machine of 32 cores, with five runs at once on six cores each, or two. That machine's speed varied from one hour to the next, so only rows of one table compare.

| Old and new in turn | Runs that broke promise 5 | Control datagrams | Slowest merge, median |
| --- | --- | --- | --- |
| Before | 7 of 21 | 35,000 to 72,000 | 0.93 s |
| As built | 4 of 21 | 31,000 to 60,000 | 1.02 s |

An earlier build had a switch for each change. It lacked the rule against guesses, and the longer wait before a search.

| | Broke it | Control datagrams, median |
| --- | --- | --- |
| Before | 18 of 25 | 67,000 |
| All changes | 3 of 10 | 46,000 |
| Without the lag | 3 of 5 | 87,000 |
| Without the unasked key | 2 of 5 | 51,000 |
| Without frames first and stints | 2 of 5 | 39,000 |
| Without stints | 1 of 5 | 51,000 |
| Without all three | 3 of 5 | 57,000 |

Five runs show little. The lag's gain in packets is plain. **No gain of the stints by themselves is shown.**

In the simulator, three of ten talk on clean links, on three seeds:

| Wakes late by up to | Reports and repairs, without the lag; with it | Searches and offers |
| --- | --- | --- |
| 30 ms | 350 to 470; 70 to 100 | 26 to 76; 4 to 13 |
| 100 ms | 1,100 to 1,350; 870 to 970 | 280 to 460; 31 to 84 |

With 10% loss and wakes up to 30 ms late, 95.5 to 96.4% of frames are played, against 94.4 to 95.5%. A new cap of 300 kbit/s is found as before.

## What is not done

- **Wakes still pass 5 ms.** A stint cannot cut one piece of work: a leader's commit for 27 (8 ms), a returner's check of several views (8), a Welcome (5), or a burst of knocks.
  In a debug build on five busy cores, 174 wakes took over 5 ms, and the longest 28. Jobs beside the loop would bound that. But each caller would need a state of waiting that
  the default simulator never plays, and the log says that the length of a wake is not what breaks the promise.
- **What still breaks it** is mostly one minority speaker whose frames never reach several listeners, for 0.5 to 0.9 s. It is not traced. It is not a wrong idea of who is on the speaker's side: that was 26 in nearly every failing run.
- Views were made no cheaper.

## What failed

- **Counting the lag as a queue** for the whole controller. It is one line, and it took a third off the control datagrams where only the readers saw it. But with every wake up to 100 ms late a simulated call of 60 never formed,
  and where it also paced control, that doubled.
- **Asking for a key less often while starved.** One question in a hundred is lost, and among 700 pairs a slow repeat is itself the gap.
- **Letting frames wait longer for the view's key:** 3 of 10 with it and without.
- **Reading the socket in slices of 1.5 ms** showed no gain in two runs.
- **Judging who is on our side by what is heard,** and not by presence: 9 of 20 against 10 of 20, in a build slowed by logging.
- **A new wait for a processor at every wake,** in the simulator, made each step of a vote cost 60 ms, which no scheduler does. A peer now keeps its processor for 3 ms.
  With wakes up to 120 ms late and sixty talking, a majority of 33 can still take over 10 s to choose a view. That is not traced either.

## The heal, traced

**It still breaks promise 5 on six cores, and wakes still pass 5 ms.** With [cheaper frames](cold-wakes.md) it broke in 5 runs of 15, and without them in 9 of 15. That is no proof of a gain:
the host stole more time from the second group. Where it stole under 1 s in a round of five runs, 3 of 15 broke, in a build slowed by logging.

[A log](log-of-the-heal.patch) of every frame, media packet and wake showed this, for pairs that had a gap:

- **The cores are full.** A member goes from 2 or 3% of a core to between 8 and 13 for about a second, and there are ten to a core.
- **So a wake of 15 to 30 ms of work lasts 100 to 390 on the clock.** It reads all that came during the last. The speaker then has only its card's last four frames, and each question takes two such wakes to answer.
  A member of the minority has 2 to 6 wakes of over 5 ms in a heal, and the longest take 12 to 22.
- **The key that is sent unasked is never sent here.** The majority takes a new leader in one view, and drops the minority in the next. So the companions' last common view is one whose key they never had, and nothing can be wrapped.
  The simulator's census shows the same. All 700 pairs ask.
- **A listener who is back first does not even ask.** It has forgotten that view, and takes the frames for some from before its seat. Its gap lasts until the speaker learns of its own seat.
- **One gap had none of these causes.** Two seconds after the heal, on idle cores, a pair's frames went through a relay and were lost for 720 ms. That was not traced.

The key looked like the cause. [Three mends](keys-at-the-heal.patch) ran at once on six cores each, in 18 rounds, while the host stole between 2 and 24% of the time:

| | Runs with a gap over 500 ms | |
| --- | --- | --- |
| None | 9 | |
| The listener asks for any drawn key that comes first hand | 9 | |
| And a key that is asked for again is not sealed again | 14 | |
| The first, and companions talk under the last view whose key they had | 12 | **Breaks `secrecy` in every run:** that is going back to an older list |
| All three | 13 | The same |

**None gained anything, and none is in the product.** With no key to wait for, the frames are simply late. In the simulator, with `--computing 3 --late-wakes 100`, the third did take the longest gap from 480 to 240 ms on one seed.
A safe form of it would name the newer view and wrap under the older key, which changes the wire.

What stands in the way is the work of that second. The next things to try are fewer reports and repairs while a device lags (86,000 and 39,000 datagrams in that simulated run, against 14,000 and 11,000 with prompt wakes), and
measuring on a host that steals nothing.
