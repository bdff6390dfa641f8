# The search and the checks after the first fixes of 0.9.0

Area: testing. Status: measured.

All is of `c31a6682`, unless it says otherwise. After it, some methods moved to another file, and [one rule for CAP](bugs/late-update-ended-its-successor.md) changed.

## The search

`muster lab search --from N`, on fresh seeds. The first four kinds have `--max-peers 12`, so no larger call was searched.

| Kind | From | Runs | Failed | `time` | `progress` | `integrity` | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Guests and revocations | 100000271100000 | 2,523 | 68 | 29 | 37 | 1 | 5 `unchecked` |
| Those, with orders | 7000000271100000 | 2,573 | 112 | 58 | 58 | 0 | |
| Notes | 30000271100000 | 2,577 | 44 | 37 | 5 | 3 | |
| Leavers | 95000271100000 | 2,596 | 51 | 46 | 7 | 2 | |
| `--deputies` | 271100000 | 3,500 | 4 | | | 0 | 4 `stranded` |
| `--deputies`, with orders | 7000000271200000 | 3,000 | 13 | | | 9 | 3 `stranded`, 1 `orders` |

None broke `one_view`, `secrecy`, `disk` or `minority`, and none hung or crashed. No failure of `time` or `progress`, and no `unchecked` run, was traced. The parent was not played on these seeds.

Two tracers who did not write the code (models) took ten alarms:

| Seeds | Whose fault |
| --- | --- |
| 30000271100471, 95000271100270 | [The product's, and new](bugs/revived-stay-is-struck.md) |
| 7000000271201340 | [The product's](bugs/answers-go-to-a-dead-session.md) |
| 30000271100049 | The checker's. The reader had hung up before its seat was proposed, and `outstayed` ignores such a hang-up |
| 7000000271200086, …172, …217, …859 | The judge's. A walk-in acknowledged, and was then enrolled again under a new key. The judge knows only present keys |
| 271100728, 271100954 | The judge's. The deputy was busy with a walk-in and refused the closing, which the judge ignores |

The last of those verdicts was wrong: a closing may never be refused, so that is [the product's fault](bugs/revocation-refused-behind-a-walk-in.md), and is mended. The judge of counts now knows a walk-in's earlier keys. `outstayed` is as it was.

The other alarms were looked at later:

- `stranded`: 271101829, 271103010, 7000000271201581, …201677 and …202456. Each has a refused step in its last seconds, as an unanswered walk-in is.
- A count has somebody who has not acknowledged: 7000000271201844, …202162, …202279 and …202740. In each that is the walk-in, just after a later enrolment. The fifth seed was not kept.
- All of those, and the seeds with deputies in the table, hold on `5b9a7b16`. Its timing differs too, so only the directed tests show the fixes.
- A text's count lacks readers. On 100000271103355 a member is live for 7 s in a seat that names an ended stay, which is [this fault](bugs/revived-stay-is-struck.md) in kind. 95000271101975 and 30000271103385 **are not traced, and count as bugs.**

## The testers' reproductions

Each was played once.

- The 115 of secrecy, orders, the plan and notes passed on `708564a6`. That is from before [one fix was taken back](bugs/leaver-on-an-old-disk-read-a-text.md), so that of a leaver on an old disk should now fail.
- Of the 146 of earlier rounds, 144 passed. Two cannot set their scene. One expels by two of four just after a drop, which a vote no longer allows, and one does not expect the question before *Pair again*. Their fixers' copies, with the missing step, passed.

## What the fixes cost

`muster lab run scenarios/busy_call.toml --seed 738291`, with real processes on 32 cores, in turns. Every promise held in all six runs.

| | `53cce0b4` | `c31a6682` |
| --- | --- | --- |
| On the air, p99, ms | 265, 323, 276 | 254, 309, 277 |
| p50, ms | 157, 163, 165 | 158, 174, 159 |
| Processor time for a frame, all peers, µs | 836, 802, 855 | 839, 932, 811 |
| Bytes for a frame | 900, 891, 878 | 881, 897, 878 |

The second run of each was kept waiting by its host. Three runs of one seed cannot show a small cost. A crowd of hang-ups on a slow radio [is measurably worse](pinned-seeds.md).
