# The search of 0.8.0

Fresh seeds, by first violation, on the commit that [took back the rule for texts](who-had-a-seat.md#why-it-was-taken-back).

| Seeds from | Peers | Played | `time` | `progress` | Unchecked | Safety |
| --- | --- | --- | --- | --- | --- | --- |
| 1000081000000 | Up to 12 | 1,767 | 26 | 5 | 0 | 0 |
| 30000081000000, with roll calls | Up to 12 | 804 | 7 | 1 | 0 | 0 |
| 100000081000000 and 100000082000000, with guests, revocations and noes | Up to 12 | 2,171 | 43 | 66 | 7 | 0 |
| 1000082000000 | 13 to 30 | 122 | 9 | 7 | 0 | 0 |

**No gain is shown.** Without guests 1.8% fail, against 1.6% in [0.7.0](seventh-release-search.md). With guests 3.0% are stuck, as before, and 2.0% break `time`, against 0.8 to 2.3% in that release's four searches.
The lab's people now [hand out tickets in more runs](bugs/five-alarms-of-the-lab.md), which can only flatter these figures. The two builds did not play the same seeds.

No failure here is traced, and no call of over 30 was searched. Each unchecked run stopped while somebody waited to be dropped.

## Time to be on the air

`bench/on_air.py --seed 8101 busy_call,leader_lost`, with real processes on 32 cores, in three alternate runs of each commit. The figures are p99, in ms.

| | `f05c4af6` | `a872a455` |
| --- | --- | --- |
| `busy_call` | 322, 346, 711 | 306, 430, 289 |
| `leader_lost` | 277, 328, 285 | 302, 309, 334 |

The ranges overlap, and no promise broke. The run of 711 ms waited longest for the host's processors. `leader_lost` missed its bound in all three new runs, and in one old one.
