# The simulator and the fault search

Area: testing. Status: decided.

A distributed protocol fails on schedules that nobody thought of, and real processes play one
schedule in real time and never the same one twice. The simulator exists to play thousands, and to
replay the one that fails.

## One director for both worlds

The obvious design is two labs that read one file format. Then "leader", "last", churn's rules and
the end of a run would each be written twice, and a pass in the simulator would say little about the
other. So all that decides is free of I/O: a director, an actor in each peer, and a network model. A
world only carries messages and owns sockets, disks and signals. Only this design was built.

- **`when` is a gate on datagrams, not a hook in the protocol.** The actor sees the trace of a
  proposal or a quorum, lets datagrams out to half the members or to none, and lets none in until
  the step has been applied. A test counts who knew: 3 voted and 0 were told, 6 and 0, 6 and 3.
- **A save is carried out when it ends.** The store is synchronous, so the simulator delays the whole
  call to it. A kill runs the pending save with a fuse that blows after 0 to 5 changes to the disk,
  which leaves the shipped code's own half-written states for a power loss to tear.
- **The director guesses when a newcomer is on the air**, from "I heard it" notices, since the
  newcomer must talk until then. A fixed second of talk would be simpler, but at seven returns a
  second it would add seven speakers to a call of two. The checker works out the true moment.
- **Roll calls go three at a time** where members take turns. Sixty talking at once is more than the
  thin links of a scenario may carry.

## Planted bugs

Each was put into a scratch copy of dea0c4e, alone, and searched for with
`muster lab search --max-peers 9` from seed 0. Each seed in the table passes without the bug.

| Bug | First seed to fail | Promise |
| --- | --- | --- |
| A plain majority is a quorum, however many have restarted | 0 | `one_view` |
| Half is a majority | 0 | `one_view` |
| A member never asks for views that it lacks | 0 | `progress` |
| An append is not synced | 1 | `disk` |
| A voter goes back on its promise | 2 | `one_view` |
| A frame that was played is played again | 2 | `integrity` |
| Any ticket admits | 10 | `minority` |
| Nobody is ever dropped | 10 | `progress` |
| The barred may join | 11 | `minority` |
| A replaced record is not synced before its rename | 16 | `disk` |
| A wiped device does not mark itself blank | 140 | `one_view` |
| A takeover adopts the lowest reported vote | 142 | `one_view` |
| A restarted peer votes as sure | 264 | `one_view` |
| Promises and votes are not saved | 354 | `one_view` |
| A takeover ignores reported votes | 457 | `one_view` |

The planted bugs changed the search twice.

- I had guessed that faults at random moments of ballots would be enough. "Adopts the lowest" and
  "votes as sure" were not found in 45 s each, a few hundred seeds: a fork takes four or five faults
  in the right order. Two episodes that line them up (`rival_ballots`, `shifting_majority`) now fill
  15% of seeds.
- "Nobody is ever dropped" was never reported as such. Every scenario ended by healing everything,
  within the 10 s that a drop may take, so no drop was ever owed. Now 15% end with a lasting death.

## What the first searches found

| Bug | Why it was missed |
| --- | --- |
| A peer spun for ever, in 9% of small seeds: a timer set under a microsecond ahead was rounded down to now | It needs a round trip with a fraction of a microsecond, and a silence that ends just there |
| A lone member that restarted counted as a quorum by "every member", and panicked on regrouping | The rule had been reasoned about for calls of two and up |
| Across a one-way cut no relay was taken. The challenge through the relay showed the peer that we lived, its report cleared our doubt, and the echo then found a link that seemed sound | It depends on the order of two replies on one path |
| A joiner whose contacts never answered was never told so, and never got a fresh ticket | Contacts had to vanish between the ticket and the knock |
| A takeover that was abandoned at once still outbid the leader, which yielded to it, for 12 s | It needs two restarts and a paused leader |

The lab had bugs of its own that looked like the protocol's. Two restarts in one instant made the
first life's "ready" pass for the second's. A peer forgot its `vote_no` when it restarted. An actor
spoke into a successor call that its peer had yet to enter. About half of the first failures were the
checker's, mostly about a peer that leaves and rejoins before its leave is recorded.

## Searches of 100,000 seeds

One search of seeds 0 to 99,999 takes about three minutes on 128 cores. That made a loop possible: search,
sort the failures by cause, mend the commonest, search again.

| Commit | Failed | What followed |
| --- | --- | --- |
| `6412516` | 217 | Borrowing keys, recounts, vouchers |
| `c1fe507` | 89 | Retiring and resuming |
| `db3d86c` | 95 | One bug about companions was 28 of them |
| `7ff77a7` | 35 | Caps in small calls |
| `c70c7ab` | 22 | Merges and fetches |
| `e375d1e` | 16 | And 33 in 100,000 seeds that nobody had seen |

The last row is the lesson. Mending the failures of one range halves its count against a fresh one, so
only a fresh range measures anything. And what is left has no commonest cause: each fix now buys one or two
seeds, and any change of timing deals the rest anew. [Keys and leaders](search-keys-and-leaders.md),
[regrouping](search-regrouping.md) and [thin links](thin-links.md) have most of the bugs. These are the others.

| Bug | Seeds | Why it was missed | Fix |
| --- | --- | --- | --- |
| A speaker who began in a tree just after a split kept its dead forwarders for up to 620 ms | 13233, 11843, 61025, 30722 | Repair begins with a listener's report of a stall, and one who has had no frame reports none. The tests killed forwarders in mid-talk, or long before | While a column has heard nothing, its members are tried in turn. That cured three; the fourth needed columns to take turns at the spare packets too. Over 24 seeds of `thin_links` the mean p99 was 1,214 ms with it and 1,156 without, which is within their spread |
| The leader proposed to drop members whose audio it was already playing again | 41873, 58778, 30560 | Being in touch takes word that they hear us, a round trip later | Who is heard again after a break gets that long |
| A thin leader repeated its proposal to everybody but itself | 134224, 171835 | It matters only if its own vote was lost to a full disk, and is needed | It asks itself too. Two tries at a scenario of its own did not make the leader thin, so the test replays the seeds |
| The checker took one finished write for another, and reported `disk` | 27556 | Two are under way only if a peer leaves and rejoins within one slow sync | It keeps a queue |

A sweep of `busy_call` under other conditions found what the search did not: with uplinks of 7 to 20 Mbit/s,
joins took longer than with 3, and one gap was 1.1 s. Its leader needs 35 Mbit/s, and was relieved only
under 6. [Thin links](thin-links.md) has the cure.

## Cost

The simulator's own work is a few percent of a search. In one profile of small seeds, 47% of the time
went to the Noise handshakes of knocks and 22% to checking signatures; in large calls most goes to the
membership's survey of its links. Faking the cryptography would have been the way to a faster search,
and would have stopped it from testing the code that ships.
