# Changes get where they are needed, for a fortnight

Area: organisation. Status: decided.

## The problem

Testers (models) found that [a change stopped at whoever it did not concern](bugs/changes-stop-short.md), while an order crossed at once.
At the size of 6,000, a move took up to 170 s to pass a carrier. Each sheet cost more than the last, until one silenced the deputy's call.

## Who holds what

| Who | Holds |
| --- | --- |
| Every card holder | All that is no move. Its own live moves, and those of whoever was taken off its channels |
| A *ferry* | All that is live |
| Deputies, cards with rights, and chosen introducers | Also the moves that are over, which they fetch last. The office needs them |

**Over** must be safe to say with part of the plan. A person's moves are over at the first closing that keeps no channel which any of them names. That asks nothing of the notices, and more moves can only make more of them live.
The exact test, whether a move still counts, lost: a notice can bring such a move back.

**A ferry.** Members of a call tell each other their *sources*: the introducers that answer them and keep all. If a member shares none with us, we look at our ways out, which are our sources and our other calls.
If no member says that it serves some way, we are its ferry after a second, or a little more the higher our id. Of two, the higher gives up. Where all consult one carrier there is none.

At first everybody left each way to the lowest id that had it. A tester (a model) broke that in two ways: the lowest consulted both sites' carriers, or had never spoken with the needy member of a large call. Either way it saw no gap.
**The wrong guess** was that those who share a way share a view. Now a device defers only to one that says it is a ferry.

| Lost, on paper | Why |
| --- | --- |
| Everybody on two channels holds all | With a channel for everybody, that is everybody: 90 MB on a radio of sixty |
| Each asks for what its partners have asked of it | Around any loop that grows to all, for everybody |
| Small changes flood, and sheets do not | A sheet would still stop at a bridge |
| A tree of distances to each deputy | It must count to infinity when a deputy goes, and what a carrier holds has no root |
| Ferry while two keepers' sums differ | They differ for as long as a sheet is on its way, so a whole LAN would set out |

Two carriers are still not joined by clients who consult both. A deputy, or one of the two, must consult the other. A ferry carries no moves that are over.

## What comes first

A device first compares its own part. If a whole scope differs in many places, it next asks for the moves of those who are in touch with it, 64 people at a time, and only then for the rest.
A giver answers those who want only their own part before it stirs more partners. So no question waits for long, however many clients there are. In 0.8.0, by reading, over 1,300 could starve each other for good.

The budget is still 100 kbit/s, but a message that is answered within 100 ms gets back 31 parts of 32. So a good link carries up to 3.2 Mbit/s, and a slow or lossy one what it did.
A rate that rises and falls with the measured delay lost: a client is heard three times, which gives no baseline.

**Receipts.** When a partner has had its own move, the giver says so to where that move came from, and so on back. That is sent once, so a loss leaves only "not known to have it yet".

## What a sheet costs

Each call holds a copy of the plan, so each batch of 64 copied all deeds ever signed, and the session then walked them. Now moves are filed by period and by person, behind shared pointers, and only the live are copied or walked.
News is filed by whom it concerns. Moves that concern neither this device nor its channels are handed to the calls four times a second. A write appends, and no longer reads both files.
The allowance of moves is for each period, and no honest revocation or closing reaches a limit. The price is that a lost deputy's altered code can sign more, until the office's notice has spread.

## Measured

`bench/fortnight.py`, with the tests' build, on loopback. The machine was shared with builds and searches, at a load of over 100 on 32 cores, so each figure is an upper bound. A cell is the median of the periods, and their range.

| Run | Deputy's CPU for a sheet, s | The last who runs has its move, s | The carrier has all, s | The last is back, s | Longest gap, ms |
| --- | --- | --- | --- | --- | --- |
| 0.8.0's release build: 1 period, 24 running, on 9 cores | 0.43 | 164 | 164 | 170 | 70 |
| 28 periods, 24 running, on 3 cores | 1.4 (0.8-2.7) | 2.1 (2.0-4.7) | 6.0 (4.7-9.2) | 0.22 (0.14-0.57) | 110 (up to 517) |
| 22 periods, 4 running, on 9 cores | 2.0 (0.9-2.9) | 1.6 (1.6-1.8) | 5.4 (4.9-6.2) | 0.10 (0.06-0.15) | 108 (70-152) |
| 28 periods, 24 running, on 9 cores, beside the CI | 2.2 (1.0-2.9) | 3.9 (2.2-7.2) | 7.8 (5.9-11.3) | 0.21 (0.08-0.50) | 179 (85-313) |

In the run on 3 cores the deputy's press timed out part-way, so its later gaps were not measured. Its gap of 517 ms and the last run's 7.2 s miss the aims. They were not traced, and want a run on an idle machine.
The last sheet takes about twice the CPU of the first. A third of a deputy's CPU is the log's thread, which by then rewrites its full files. A carrier grows from 50 MB to 160 or 180, since it holds all 168,000 moves in memory.

| Also | 0.8.0 | Now |
| --- | --- | --- |
| A sheet after 14 periods, by the tester's script: CPU, and the listener's gap | 7 s, and 0.8 to 1.1 s | 1.4 s, and 87 ms |
| 6,000 moves over 500 kbit/s in the simulator, one seed, and the longest gap | 169 s, and 47 ms | 120 s, and 64 ms |
| A carrier gives 3,000 clients a move each, in a unit test, at round trips of 20 and 600 ms | Not run | 4 s, and 168 s |

The second row was taken with 60 ms as the prompt answer. So thousands of clients behind a long path are still served at 100 kbit/s. One device takes a backlog at four deeds a round trip.

The search with deputies held on seeds 0 to 299, before ferries were elected as they are now.
