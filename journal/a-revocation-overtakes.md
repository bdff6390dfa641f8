# A new notice overtakes the old ones

Area: organisation. Status: decided.

## The problem

A tester (a model) gave everybody 120 old notices, and a carrier three new ones. [Two minutes later a revoked tablet still heard its team](bugs/old-notices-hold-up-a-new-one.md). With no old notices it took 13 to 44 s.

An introducer gave one notice a turn of 10 s or more: its last, or one drawn from all. In a call, only the very last went at once. The rest were found by comparing all notices in order of device, 128 to a round trip, so 8,000 took 63 trips.

## Options

All but the last lost on paper.

| Option | Why not |
| --- | --- |
| Ask again at once while the sums differ | A draw finds a given one of 8,000 once in 16,000 tries |
| A tree of sums, as deeds have | It finds a few among many in three trips, but cannot tell new from old. A device with an empty disk would get the new one somewhere among 8,000 |
| 256 sums in one datagram, and find a lone difference by its exclusive or | One trip, and the same fault |
| Number the notices at the office | An office restored from a backup would use a number twice, and the old ones have none |
| **Go back through the giver's own order of arrival, until the sums agree** | Chosen. What is new to the giver is nearly always what the other lacks |

## The design

`Notices` keeps the order in which it got them. The giver sends its newest three at most, and lists the stretch before those, 8 bytes each. The asker says which it lacks. That ends when their summaries agree. Whatever the giver gets meanwhile goes first.
Each message bears the place, so calls, guests and introducers share this code, and the first two kept their own ways of asking.

Between an introducer and a client, whoever holds what the other may lack sends at once, and repeats until it is answered. The request of each turn now bears only a summary.

- The newest 256 go at up to 8 Mbit/s, or a quarter of a known uplink. By count, three notices for 6,000 clients take 3 s. That was not run.
- Older ones are a backlog, and share 250 kbit/s, or a tenth.
- A device takes a backlog from one partner at a time. Otherwise a carrier with an empty disk would be sent the same stretch by all its clients.
- One who is out still gets notices. A walk-in must learn that its deputy is revoked.

## Measured

| What | Before | Now |
| --- | --- | --- |
| Real processes, 120 old and 3 new at the carrier, until all three tablets are out. One run, looked at every 2 s | Over 120 s | 2 s |
| Simulated, 25 ms a hop: 3 or 40 new, from a client through its introducer to 10 others, with 8,000 old or none | | Under 1 s |
| The same with 5% loss, 10 new, to a client that lacks all 8,000 | | Under 5 s, and the rest follow |
| A call at 100 ms, 8,000 old and 10 new | 63 round trips, by count | Under 3 s |

## The cost

If what the other lacks is old to the giver, all that is newer is listed first: 64 kB for 8,000. A carrier that is given all its notices in one file knows no order among them.
A fresh client's backlog of 8,000 takes about a minute of that lane, where it never arrived before. A deputy's revocation travels with the plan, at that one's rate.
