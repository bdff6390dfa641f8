# The search after the faster heal

Area: testing. Status: measured.

`muster lab search --from N` on `d079adf4`, with fresh seeds. All but the last kind have `--max-peers 12`, so no larger call was searched. The parent was not played on these seeds: [that comparison](the-faster-heal-measured.md#under-random-faults) has its own.

| Kind | From | Runs | Failed | `time` | `progress` | `integrity` | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Plain | 281100000 | 4,409 | 31 | 27 | 4 | 0 | 1 `unchecked` |
| Guests and revocations | 100000281100000 | 4,360 | 126 | 52 | 63 | 3 | 1 `minority`, 12 `unchecked` |
| Those, with orders | 7000000281100000 | 4,414 | 231 | 93 | 140 | 5 | 1 `secrecy`, 2 `minority` |
| Notes | 30000281100000 | 4,359 | 79 | 62 | 12 | 8 | |
| Leavers | 95000281100000 | 4,383 | 97 | 88 | 10 | 0 | 2 `secrecy` |
| `--deputies`, with orders | 7000000281200000 | 5,800 | 1 | | | 1 | |

None broke `one_view` or `disk`, and none hung or crashed. No failure of `time` or `progress` was traced. With orders, `progress` broke in 3.2% of runs, where [the last search](ninth-release-search.md) had 2.3% on other seeds. That may be a real rise.

Two tracers who did not write the code (models) took 13 of the 23 graver alarms. Causes are by reading.

| Seeds | Whose fault |
| --- | --- |
| 95000281104713, …104992 | [The product's: a leaver reads a text](bugs/leaver-on-an-old-disk-read-a-text.md#still-open-a-reader-who-passed-for-present) |
| 30000281100763 | [The product's, and older](bugs/revived-alert-is-raised-again.md) |
| 100000281101679 | [The product's, and new](bugs/restarted-reader-declines-a-text.md). A guest on an intact disk misses a recovery, and declines two texts |
| 7000000281100765, …101565, 30000281101488, …101496 | The same decline, on an old disk. Each reader is named. The checker misses restarts from before the author's view |
| 7000000281100573 | The product's, and known: guests alone are not found. The guest had moved |
| 30000281100395 | The checker's. The count named the leaver, and a resend cleared that in the same instant |
| 7000000281103170 | The checker's. The only disk with the bar was emptied, and the speaker's person then joined by ticket, which `check/bars.rs` does not count |
| 7000000281103869 | The checker's. The alert had been cancelled before an old disk revived it and it was copied |
| 7000000281201379 | Probably the judge's, which samples the plan too seldom to see a move that was held for 79 ms. **Not proved** |

Those faults of the checks are not mended. **The other ten alarms are not traced, and count as bugs.** Eight are a text's count with too small a total, such as 100000281105420 and 7000000281104742. Two are a call opened unasked, such as 100000281102530.

## Changed tests, judged by reading

`unproved_moves` excuses a little more, and rightly. The marks for `quiet_81_no_multicast` and the camp on slow links are narrow, but had no new attempt at a mend, and the parent showed no drop in 200 seeds of the first. So **that mark does not meet the rule for an older fault.**
