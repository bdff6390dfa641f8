# Half the manual

Area: testing. Status: decided.

## The problem

The README and `docs/` had 51,000 words by `wc -w`, or 46,400 without the bars of tables. Known issues in private words filled most of the README.
`transport.md` was the code's thresholds as prose, and `protocol.md` listed rules with no reasons. The changelog had 10,900 words, nearly all of them fixes.
The old pages are at `33818465`.

## The options

| Option | Words | Verdict |
| --- | --- | --- |
| 20,000, as planned before there were deputies, orders and a board | Not written | [The list of promises](../checks/outside/PROMISES.md) has 477 rows that cite the manual, and each must still be said by a page. Getting there meant dropping rows, or writing riddles again |
| Move the exact rules into comments | Not written | A promise may not move into a comment |
| Keep every promise, limit, format and reason, and drop the rest | 24,700, or 27,200 by `wc -w` | Taken. **It misses the aim by a quarter.** The test's limit is 26,000, to leave room for figures |

A wrong guess was that many thresholds would need new doc comments. Of 862 constants in `link`, `media`, `membership` and `notes`, 751 have a comment
on the line above, and most of the rest share their neighbour's. None was added. The diagram of a call's states went to `crates/node/src/peer/call.rs`, as a table.

## What went where

| From | To |
| --- | --- |
| `installing`, and the steps that every upgrade repeats | `guide/install` |
| `page`, `channels` | `guide/calls` |
| `alerts` | `guide/messages` |
| `orders`, `board` | `guide/orders` |
| `devices`, `gateway`, `voice` | `guide/equipment`. The levels of speech are in `design/transport`, and `Peer::speak` in `ARCHITECTURE.md` |
| `log`, `record` | `guide/records`. The rows' fields are in `reference/interface` |
| `commands` | `reference/interface`, less the tables that `--help` has. The home is in `reference/formats` |
| Sizes and rates, from a dozen pages | `reference/limits` |
| `protocol` | `design/membership`, `design/messages` |
| `transport`, `crowds` | `design/transport` |
| `threat-model` | `design/security` |
| `architecture`, `testing` | `ARCHITECTURE.md`, `CONTRIBUTING.md` |
| `lab`, `scenarios`, `report`, and the longer checks | `crates/lab/README.md`, almost unchanged |
| `performance` | The README's table, `reference/performance` and `bench/RESULTS.md` |
| `glossary` | `reference/glossary`, and `crates/README.md` for the code's words |

## What was checked

A script took each distinct number with a unit, and each span in backticks, from each old page, and looked for it in the new pages and in `muster manual`.
It matches text, so it shows that a number stands somewhere, and not that its sentence is right.

| Of the old pages | Found | The rest |
| --- | --- | --- |
| 351 numbers | 294 | 57, read one by one. About 15 are figures that now stand in a table with their unit in its head. Nearly all the others are thresholds, 25 of them from `transport.md` |
| 1,513 spans | 1,489 | The board's metrics, now given by their prefix; the tools that `.ci/run` installs; examples; two paths; `--vfo`; and the old name of `muster-legacy` |

Most of those thresholds were then found as constants. Three were not found as literals: 2.4 s until a long round trip is put down to the route, 210 ms without repairs
after a common loss, and the 25 s of `doctor`'s `uplink`. The sentences with *because* or *since* were listed and read. Those that are gone explain a threshold or a rule for one bug.

Each of the 477 rows has a new source, and the 41 that had no such column have one now. No statement changed. A second script looked for each row's numbers and words in backticks on the pages that it cites.
It misses three: M126's `muster7` (the page says the digit after `muster`), M128's two release numbers, and N15's 129 (the page says over 128).
That the pages say the rest of each row was judged by their writer alone.

Two rows already disagreed with the old manual, and have since been brought up to date. M144 said that a merge takes along whoever used a ticket before its cancel, which since 0.8.0 needs a *Let in*.
N263 said 33 MB of kept rows, and the deputies' 4 MB make that 37.

## What was dropped

- The changelog's lists of fixes, which [bugs/](bugs) has, and steps that a later release undid: `withheld`, side calls, and upgrading one device at a time.
- Rules that exist for one bug and are no promise: chiefly how a question survives each kind of regroup, the ranking of a few who regrouped, the timers of a message's holders, and when a relay is sought.
- The terminal's second keys for replay, the card for unread texts, the sizes of text on a phone, and the audio band of each level.
- What releases before 0.5.0 wrote in the log, beyond what its reader must know.
- The figures of 0.3.0 with real processes, and the table of large calls, which is now prose.
