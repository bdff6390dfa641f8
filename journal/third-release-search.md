# The fault search after the fixes

## At `d9e90357`

`muster lab search --from 160000000 --seeds 11000 --max-peers 12` played 8,103 fresh seeds: 116,400 views in 41 simulated hours. None broke `one_view`, `secrecy`, `disk`, `minority` or `integrity`,
ended unchecked or hung. 112 broke `time` and 27 `progress`, 133 in all. The checker now also holds bridged pairs to time (23 seeds) and demands that the left out are told within 3 s (17), so this is
not like for like with the run below. None of the failures was traced. Places to start: 160000546 (a gap of 1.9 s), 160003924 (a late key), 160000518 and 160003469 (slow heals), 160000127 (told late).

## At `c6e5d78`

`muster lab search --from 120000000 --seeds 27500 --max-peers 12` at `c6e5d78`, which played 20,228 fresh seeds: 290,471 views in 103 simulated hours.
It draws old disks, former members, radios and caps. The one later change of the source takes back
[the saving of answers](bugs/expulsions-forgotten.md).

| Promise | Seeds that broke it |
| --- | --- |
| `one_view`, `secrecy`, `disk`, `integrity` | 0 |
| `minority` | 1, [which reads as a false alarm](bugs/checker-and-an-unsaved-successor.md) |
| `time` | 321 |
| `progress` | 71 |
| Ended unchecked | 4 |
| Hung or crashed | 0 |
| Any | 365, or 1.8% |

At `b31411b`, 2.7% of such seeds failed. The two are not like for like: the checker is now stricter, and the search also draws lasting faults.
No seed with more than 12 peers was played, and of these failures only the one of `minority` was read.

Places to start:

| Seed | What happened |
| --- | --- |
| 120000001, 120000300 | A gap in audio. 272 seeds are like one of these |
| 120003387, 120000546 | A late key |
| 120001326, 120003038, 120004354 | A wait of 15 to 22 s for a seat, beside a quorum |
| 120003510, 120010558 | A pair that is unheard to the end |
| 120006283, 120022565 | Somebody is left out after the last regroup |
| 120023883 | A member in reach is dropped |

## At `2921384c`

`muster lab search --from 181000000 --seeds 30000 --max-peers 12` played 22,091 seeds, and 375 failed: `secrecy` 1 ([open](bugs/retired-call-seats-the-barred.md)), `time` 301, `progress` 95, and 4 ended
unchecked. None broke `one_view`, `disk`, `minority` or `integrity`. At least 54 of `progress` are late tellings, under a rule that has become stricter. Only the seed of `secrecy` was read.
Places to start: 181000060, 181000043 and 181000079 for gaps, 181000021 and 181000846 for tellings, 181006231 and 181003988 for waits.
