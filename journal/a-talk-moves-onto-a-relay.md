# A talk moves onto a relay

Area: transport. Status: decided.

## The problem

In `783b1573`, 16 of 300 fresh calls of 13 to 40 peers without thin caps broke a promise: 14 that of time, and 2 that of progress. About 35 failing seeds of all sizes were traced. Most had one of four causes.

- A search was a handshake of four to six crossings, and each guard against a needless search was also a case in which none began.
- Each offer drew a challenge, a copy of the audio and a race. So a search multiplied packets just when a radio could least afford it.
- A mover to whom everybody seemed absent asked nobody.
- A listener behind an envoy never searched.

## The rule

A talker takes the first offer as its route, as a guess, and only a challenge still goes the old way. A wrong guess costs a hop, not a copy, so a search needs few guards.
Guesses rotate where a cut is one-way. A bridge answers both ends, and gives two movers each other's address. Forwarders do not check streams.

Searching is bounded by count: one round for everybody in 110 ms, which names all who are missed. Fellows are not asked.
A site that a cut runs through has two envoys, and a bundle for catching up crosses once.

Spares, standby routes, races, [ways to a site](the-way-to-a-site.md), the count of a chorus and three buckets are gone. The crates did not shrink for it: `link` and `media` together went from 223 timer constants to 221, with other changes.

## The options

Each was played on 200 generated small calls with cuts. These were used for tuning, and their generator is not in the repository.

| Option | Calls that fail |
| --- | --- |
| `783b1573` | 36 |
| All guards off. The air used rose from 10% to 24% | 28 |
| Fewer guards, copies kept | 15 to 17 |
| The talk moves, and is not copied | 8 |
| The same, but listeners behind an envoy do not search | 15 |
| The same, but no repair on quick paths | 12 |
| The talk moves, rounds are paced, and fellows are not asked (chosen) | 4 to 7 |

## On fresh calls

The later build has other areas' changes too, and lacks the mends of the next section. This change was not compared with its parent by itself, and the search of 13 to 40 peers was not repeated.

| Calls that fail | `783b1573` | After |
| --- | --- | --- |
| 300 small, with cuts | 41 | 10 |
| 200 small, with moves | 16 | 8 |
| 60 of 14 to 26 peers, with cuts | 31 | 18 |
| 40 large, with moves | 7 | 8 |
| `co_movers_lose_their_third`, 9 seeds | 9 | 0 |
| `hidden_site`, 8 seeds | 7 | 0 (1 of 16 in an earlier build) |
| `far_hidden_site`, 8 seeds | 8 | about 2 |
| `radio_relay_search_move`, 8 seeds | 6 | 1 or 2 |

`farthest_hidden_site`, on links of 100 ms, fails on 8 seeds of 8, and `channel_collapse_halow` still on 7 of 8.

## What it broke, and wrong guesses

- With real processes `three_sites` broke the promise of time in 4 runs of 8. Waits were scaled by the quick round trips within a site, and mixed round trips passed for an erratic network.
  The simulator had shown neither. After the mend six runs of six held, with gaps of 424 ms at most.
- A bridge's stale slot crashed a peer on seed 43000000698.
- Every listener behind an envoy passed for an envoy, which collapsed `camp_and_rest`.
- A talker who asked everybody at once about a silent site filled the backhauls.
- An envoy that multicasts once, not twice, took `camp_and_rest` from 3 failures of 12 to none, but broke `text_tips_a_backhaul`. So the repeat goes by the frame's size, and full frames on a slow radio are still multicast twice.
- Repairing a far camp sooner did nothing. The cause was that no round trip to it had been measured, and 100 ms was assumed. A guest's round trips now tell.

## A one-way cut in which neither end searches

At `f4da0d53`, `bridged_returner` has a gap of 760 ms on its seed 2. It has none without `6c3d689f`, which touches no search. A one-way cut comes half a second after the listener has restarted, and both ends talk.
The listener reports its stall three times, and the talker answers each with a repair on the cut path. Neither names the other in a round. Why the listener does not is unknown.
It did not help to let listeners behind a forwarder search, nor to choose forwarders otherwise.

Any packet from a peer ends the search for it, so a talker never sought a listener who also talks. Now a second report of the same stall earns one round, and that seed holds.
The first try asked for room and no sites, and so never acted: the talker remembered a queue, and believed in sites that were not there.
The rule is kept to small calls that share no radio and remember a queue, so as to leave other runs alone. A wider one was not measured, and there is no directed test, so the kind may not be mended.
