# Memory and work under churn

Area: speed. Status: decided.

## The problem

Six real processes stayed in a call while five others came and went, at about 300 views and a text a second. A stayer grew by 1 MB a minute, and its CPU for each view rose from 9 to 59 ms in 25 minutes.

## What a heap profile and `perf` showed

After 12 minutes only 12 MB were live, and a process of that age held 31. So the first guess, a leak in the notes, was wrong.

| Where | How much | Bound | Change |
| --- | --- | --- | --- |
| Freed, and kept by the GNU allocator. The log's turnover takes a buffer of 8 MB, and the allocator then keeps anything smaller | Half of all | The largest that each thread has needed | Its threshold is fixed at 128 KB |
| The archive of steps | 3.1 MB | 8 MB, and the slack of each page | Pages keep no slack |
| Notes and lore | About 2 MB. `Courier::work` took 41% of the CPU | 1,000 of each | One walk finds the open notes. Those that are owed only to people who have gone are not. Lore is compared only when it has grown |
| Multicast DNS | 1.3 MB, and 12% of the CPU | 75 minutes of visitors | Its records last 2 minutes |

## Figures

One run each, on a machine whose load was three to eight times its cores. The first is a release build and the others are not, so the CPU figures compare only roughly.

| A stayer's MB, and ms for each view | At 1,700 to 1,800 views | At 4,100 to 4,200 | At 5,800 to 5,900 |
| --- | --- | --- | --- |
| 0.7.0 | 15; 15 | 27; 28 | 31; 33 |
| Only open notes are worked on | 15; 21 | 27; 35 | |
| The same run, in a process with the fixed threshold | 10 | 17 | |
| All of the above but the lore's | 10; 20 | 16; 31 | 20; 35 |

**Neither has been seen to level off.** Memory grows at a little over half the rate. Each part that was found has a bound, but the archive's is reached only after some 14,000 views, and the last run ended at 5,900.
The cost of a view is no better in these runs: `Courier::work` still took 39% there, 8 points of it in the walk that is left, and the roll call's lore 9%. The last two changes to that, of the lore and of three more walks, were not measured.
An index of open notes that the board keeps up would end the walk.

## A longer soak

A tester (a model) ran the same churn for 80 minutes, on a build of 0.8.0 with stays that was no release build, and a machine with two to four times as much load as cores. A release build from before stays had the same shape for 45.

| Minute | 1 | 10 | 22 | 32 | 42 | 52 | 62 | 72 | 80 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Views | 363 | 3,318 | 7,058 | 9,777 | 12,439 | 15,827 | 18,540 | 21,154 | 23,709 |
| A stayer's MB | 6 | 15 | 23 | 34 | 39 | 46 | 49 | 52 | 56 |
| Its ms for each view | 12 | 24 | 33 | 37 | 43 | 49 | 55 | 55 | 55 |
| `calls/`, MB | 1 | 4 | 9 | 12 | 15 | 18 | 19 | 25 | 27 |

- **The cost of a view levels off, but only after an hour, at over four times its first.** At minute 10 of the shorter run `Courier::work` took 40%, half of that in `open_notes`. Roll calls' lore took 10%, and multicast DNS 11%.
- **Memory has not levelled off.** It grows by 0.4 MB a minute at the end, and by 10 MB at the log's first turnover. Between minutes 62 and 67 the largest arena stood at 24 MB, and three smaller ones grew.
  The log's file of kept rows is read whole at each turnover, and grows with the texts, up to its limit. That it is the cause is a guess.
- The file of notes was 6 to 11 MB by then, and that of bars 0.6 MB and growing, with nobody barred. Neither is traced.
- All 13,106 joins succeeded, and all six got each of 4,010 texts once. The two logs that were looked at had them all, and verified.

## An index of changed notes

A heap profile of a stayer after 22 minutes had 17 MB live, where such a process held 32.

| Where | MB | Bound | Change |
| --- | --- | --- | --- |
| The archive | 4.4 | 8 MB, at about 14,000 views | None |
| Notes | About 4 | 1,000 that nobody needs | None |
| Multicast DNS | 1.9, growing steadily | **None.** The library keeps the name of each peer that has gone | It is begun again after 1,024 have gone. No test covers that |
| Freed after the log's first turnover, and kept by the allocator | 10 | | The process trims its heap then. Called from a debugger, that took one from 33.6 to 23.0 MB. The built-in call was not measured |

The board now keeps a list of the notes that have changed, and an index of those that stand. A courier tests again only what has changed or was open, and all notes when somebody new is listed.
A development build checks that against the whole walk each time. Thirty seeds with notes and roll calls played as before, byte for byte.

One run each, of release builds, on a machine with three to eight times as much load as cores. The second lacks the trim, and two later savings in the courier's walks.

| A stayer's MB, and ms for each view | At 400 views | 2,300 | 4,500 | 7,400 | 10,000 | 13,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 7; 13 | 14; 23 | 17; 29 | 31; 40 | | |
| With the index | 6; 11 | 12; 17 | 19; 26 | 32; 25 | 34; 29 | 39; 40 |

**Neither is shown to level off.** A view costs 10 to 35% less, and memory grew by 0.3 MB a minute over the last twenty.
We had guessed that few notes are open. After 14 minutes the courier still took 30%, much of it for open ones. Most likely those are owed to card holders who have come back, and may not be given them.
Other walks of all notes remain, in saving a page, in `carry_cancels` and in `note_carried`, and `People::follow` goes through up to 1,024 people at each review.

## What each part comes to

The same churn ran for 50 minutes on a release build of `33818465`, with one stayer under heaptrack and another under `perf`. The machine had two to eight times as much load as cores.

| Minute | 1 | 10 | 20 | 40 | 49 |
| --- | --- | --- | --- | --- | --- |
| Views | 372 | 3,389 | 6,877 | 12,633 | 15,248 |
| A stayer's MB | 6 | 16 | 23 | 30 | 33 to 38 |
| Its ms for each view | 8 | 11 | 12 | 18 | 18 |
| `calls/`, and the log, MB | 1; 3 | 5; 31 | 7; 64 | 17; 65 | 15; 66 |
| Median ms to join: a newcomer; a card holder who comes back | 192; 223 | 191; 285 | 146; 252 | 250; 573 | 222; 547 |

All six got each of 2,713 texts once, and the three logs that were looked at had them all.

| What grows | At minute 28 | Its bound | Change |
| --- | --- | --- | --- |
| The archive in memory | 5.7 MB, and 0.2 a minute | 8 MB, near view 14,500 | None. It is most of the slope, and no leak. A lower limit would shorten the life of tickets |
| Its file | | Twice that, after 29,000 views | It is written afresh once 2 MB are outdated, so it stays under 11 MB. That costs a write of 8 MB four times as often |
| Cancels | About 3.5 MB, and most of the file of notes | Half of the 1,000 spare notes | See below |
| The file of bars | 48 bytes at a stayer. 128 KB, after 50 minutes, at one who kept hanging up | **None** | Only the last hang-up of each branch is kept |
| The log's turnover | 12 to 20 MB for some seconds, about once a minute | The file of kept rows, of up to 37 MB, and one other | None. The memory comes back |
| Multicast DNS | 10 to 16% of the CPU | Two minutes of visitors | None |

**Cancels.** One names everybody who was given the alert, which here was 80 guests who never came back. A note that anybody was owed went last, so cancels slowly took the older half of the board.
Now only a text and our own cancel are kept longer for somebody who has gone. The rest go in their turn, unless somebody who is still listed lacks them. The lore still tells a returner what is over.
A bound on the bytes of the spare notes was weighed and not built: in a call of 500 it would keep far fewer than 1,000.

**The time to join** grew only for those with an old home. Of such a start's 120 ms of CPU, 45% went to reading its files, chiefly 5.4 MB of notes. Another 12% went to ranking 512 remembered addresses, once for each of them. They are now ranked once.

**Bars.** Of the two copies of a list the longer was taken for the later, so simply dropping entries would have let an old copy hide a new bar. A condensed list says how many it has left out, and those count.
Our guess that a stayer's file grows was wrong for this commit.

**Indexes.** The lore keeps its order, counts and sum. The board knows its unsaved notes, its uncounted receipts and its own cancels. A new member reopens only the notes that it is owed. Development builds check the last two, and the sum, against the whole walk.
Sixty seeds, half with notes and roll calls, and four scenarios played as before, byte for byte.

### Afterwards

One soak, stopped after 20 minutes and so not audited. Its build had frame pointers and no LTO, and lacked the change to the addresses. Its load was different too, so its CPU does not compare with the above.

| Minute | 1 | 10 | 20 |
| --- | --- | --- | --- |
| Views | 367 | 3,495 | 7,088 |
| A stayer's MB | 7 | 15 to 18 | 20 to 22 |
| Its ms for each view | 9 | 13 | 20 |
| `calls/`, MB | 1 | 5 | 9 |

**It shows no levelling off, and could not:** the board is first full at about minute 14, and the archive at minute 42. **Nor is a view shown to be cheaper.**

| % of a stayer's samples | Before: minute 8 | 17 | After: minute 9 | 17 |
| --- | --- | --- | --- | --- |
| `Courier::work` | 14 | 19 | 9 | **25** |
| `open_notes`, within it | 1.5 | 3.6 | 1.2 | 1.2 |
| `carry_cancels` | 0.7 | 1.6 | 0.3 | Under 0.5 |
| `People::follow` | 1.5 | 2.1 | 1.5 | 1.2 |

We had taken the sorting of the lore for the courier's main cost, since the compiler had folded its parts into one. Without LTO, `on_their_way` stands out, with 9.6%.
By reading: a member who got a cancel as a note is never told that fact, so it never counts as knowing all. At each wake its neighbour in the ring then goes through all the lore, and all the notes.
The courier now remembers that outcome, and which cancels it rests on. A development build checks that against the whole walk.
A new note still walks the board, in `make_room` (1.3%) and `put_in_order`.

## The survey

A view at a member of 60 was to take 5 ms in place of 12, by keeping counts in place of surveys. **That was not reached, and no count is kept.**
Nearly all that a survey finds is an age, which changes with no event. Fewer surveys would change when members act, and so every seeded run.

Instead a survey now reads only seven figures of each link, looks up the hub's word of a seat twice and not three times, and uses its list again. Ids are hashed as four words. These were measured only together.

| `busy_call` for 20 s in the simulator, s of CPU | Before | After |
| --- | --- | --- |
| Side by side: in all; the survey | 58.1; 13.5 | 50.6; 10.5 |
| Both on one core | 55.3; 12.2 | 52.7; 10.9 |
| The same on another | 49.9; 11.0 | 47.6; 9.9 |

So the survey is 10 to 22% cheaper, and the whole 5 to 13%. The simulator shares the checks of signatures among its peers, so a real member gains less. That was not measured.

## The soak of the release

One run of 68 minutes at `48778463`, with 29,497 views and 7,143 texts. Six stay on a channel, while three card holders and some guests come and go. The machine ran two full CIs and other checks meanwhile.

| The five minutes up to | 5 | 15 | 25 | 35 | 45 | 55 | 65 | 68 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A stayer's memory at its lowest, MB | 8 | 20 | 25 | 28 | 28 | 31 | 32 | 29 |
| Its processor time for each view, ms | 11 | 13 | 17 | 17 | 18 | 17 | 17 | 17 |
| Its saved calls at their largest, MB | 3 | 8 | 11 | 15 | 17 | 15 | 16 | 17 |
| Its log, MB | 20 | 62 | 65 | 66 | 68 | 72 | 74 | 75 |
| A newcomer's join, median ms | 51 | 50 | 54 | 55 | 56 | 55 | 49 | 48 |
| A rejoin | 112 | 129 | 150 | 153 | 157 | 170 | 158 | 140 |

**The cost of a view and the time to join are level from minute 25, and memory stays within 28 to 32 MB from minute 35,** when the archive is full. Twice a sample of 53 MB was seen, most likely at a turnover of the log.
Half an hour of that is too short to rule out a slow rise. **The log has not levelled off:** it keeps every text up to a limit that this run did not reach, and grew by 0.2 MB a minute.
The courier's last change was not measured by itself.

No gap passed 125 ms, and no join 1.1 s. The three stayers whose logs were read had each text once, and their logs verified.
