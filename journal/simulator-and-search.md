# The simulator and the fault search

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

## Cost

The simulator's own work is a few percent of a search. In one profile of small seeds, 47% of the time
went to the Noise handshakes of knocks and 22% to checking signatures; in large calls most goes to the
membership's survey of its links. Faking the cryptography would have been the way to a faster search,
and would have stopped it from testing the code that ships.
