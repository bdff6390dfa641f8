# The fault search after the fixes

Area: testing. Status: measured.

## At `a8331912`

Later commits change only rings, the disk's writer, sound, rosters and commands, which these runs do not play.

| `muster lab search` | Played | Views | Failed | `time` | `progress` | Other |
| --- | --- | --- | --- | --- | --- | --- |
| `--from 197000000 --seeds 69000 --max-peers 12` | 50,913 | 730,990 | 856: 1.7% | 653 | 226 | `minority` 1 |
| `--from 197500000 --seeds 2000` | 2,000 | 34,654 | 93, of which 72 have over 12 peers | 83 | 33 | Unchecked 1 (197500813) |

None broke `one_view`, `secrecy`, `disk` or `integrity`. The alarm of `minority` (197060413) reads as false. A returner with no voice was talking, and so followed an offer, as it may. Its own call closed 330 ms later,
and the seat came a second after that. It did not move there. The checker forgets a press from before a closing, and is unchanged.

## At `29b2d3d5`

`muster lab search --from 196000000 --seeds 69000 --max-peers 12` played 50,506 fresh seeds, with 721,668 views in 257 simulated hours. 845 failed: 670 broke `time`, 197 `progress`, and two ended unchecked.
Three raised an alarm of safety, and each was read:

| Seed | Alarm | Reading |
| --- | --- | --- |
| 196012245 | `one_view` | True. [A thief posed as a call that a member had left by a merge](bugs/remote-ancestor-on-trust.md). Fixed. On the first 16,839 seeds the fix changed no other verdict |
| 196034196 | `secrecy` | A member who was alone in its call barred somebody, and came back from an older disk. No other device had seen that view. [The threat model](../docs/design/security.md#what-no-design-can-do) excepts this, and the checker does not |
| 196002153 | `minority` | A member had asked for a seat in a regroup, and hung up before it heard that it had one. It later lent that call its vote, for a view that only renewed both seats. Its person did not move there. The checker counts that as a seat unasked, and is unchanged |

Two shorter searches came before it. One of 14,704 seeds from 194000000, at `1346fdac`, raised a `minority` alarm (194007429): a request that was made while the device held no call was granted late, by a leader that had been paused.
One from 193000000, at `43ec174a`, raised a false alarm of `secrecy` (193004643), for which the checker was mended.

## At `82d97c1e`

```sh
muster lab search --from 191000000 --seeds 5000                    # 45 minutes on five threads
muster lab search --from 191500000 --seeds 36000 --max-peers 12    # the same
```

These played 31,446 fresh seeds: 463,228 views in 162 simulated hours. None broke `one_view`, `secrecy`, `disk`, `minority` or `integrity`, panicked or ended unchecked.
582 failed: 465 broke `time` and 151 `progress`. One of them, with 60 peers, passed the limit of 120 s of CPU (191000618). Given 185 s it ends, and breaks both.

Each cell has the seeds that failed, of those played, and in brackets those that broke `progress`.

| Links | Up to 12 peers | 13 to 30 | Over 30 |
| --- | --- | --- | --- |
| No radio or cap | 139 of 19,411 (47) | 8 of 565 (2) | 15 of 253 (3) |
| Capped uplinks, at least for a time | 50 of 3,279 (8) | 8 of 77 (5) | 9 of 48 (4) |
| One Wi-Fi | 108 of 4,904 (23) | 18 of 174 (3) | 28 of 61 (13) |
| Wi-Fi with a thin backhaul | 89 of 2,245 (12) | 31 of 76 (10) | 15 of 23 (8) |
| HaLow | 64 of 329 (13) | 0 of 1 | |
| All | 450 of 30,168 (103): 1.5% | 65 of 893 (20): 7% | 67 of 385 (28): 17% |

**Large calls on radios fail often.** Over 30 peers, half of the seeds with a radio failed. The same faults hit more members there, and few of those runs were read.

### By kind

A script sorted these by the first thing that each seed broke, its links and its faults. Few were traced.

| `progress` | Seeds | Places to start |
| --- | --- | --- |
| [Told late](bugs/told-late.md), with a thief in the scenario | 49 | 191500610 |
| Told late with none. All but one were told within 4 s | 21 | 191000290; 191519667, after 27 s |
| Any other, over 12 peers, with a radio or cap. They wait 10 to 23 s for a seat or to be heard | 39 | 191004275, 191000269, 191000652 |
| The same with neither | 3 | 191001477, 191004384 |
| Any other, up to 12 peers, with a radio or cap | 24 | 191500949, 191500857 |
| The same with neither | 15 | 191509703, which [never merges](bugs/only-the-barred-is-found.md); 191526716 and 191516160, after 30 s; 191514824 |

In 191531384 a signer who had hung up and asked again was led to the successor 1 ms before the closing's end reached it. So it came without the seat that the closing gave it, and one death then froze the call.

| `time` | Seeds | Places to start |
| --- | --- | --- |
| A gap behind a cap or a backhaul, or on HaLow | 168 | 191502878, 191506485 |
| A gap between two whom a member could relay | 115 | 191507125, 191001791 |
| Any other gap, just after addresses changed | 54 | 191511225; 191514334, [marked](bugs/movers-lose-each-other.md) |
| Any other gap on Wi-Fi | 40 | 191503687, 191000410 |
| Any other gap, with no radio or cap | 29 | 191504333; 191000785, of 55 peers; 191533661, of 8.3 s |
| A late key | 23 | 191507321 |
| A member in reach is dropped | 2 | 191509317 |

The first gap of the median seed is 720 ms.

## Earlier searches

All had `--max-peers 12`. They are not like for like, since the checker grew stricter between them. None broke `one_view`, `disk` or `integrity`, or hung.

| Source | `--from`, `--seeds` | Played | Failed | `time` | `progress` | Unchecked | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `c6e5d78` | 120000000, 27500 | 20,228 | 365 | 321 | 71 | 4 | `minority` 1, [which reads as a false alarm](bugs/checker-and-an-unsaved-successor.md) |
| `d9e90357` | 160000000, 11000 | 8,103 | 133 | 112 | 27 | 0 | |
| `2921384c` | 181000000, 30000 | 22,091 | 375 | 301 | 95 | 4 | [`secrecy`](bugs/retired-call-seats-the-barred.md) 1 |

The last has the same protocol as `82d97c1e`. Its longest waits were read:

| Seed | What happened |
| --- | --- |
| 181026960 | [A device hung up by itself](bugs/hung-up-after-asking-back.md). Fixed since |
| 181008631 | [A queue that had gone](bugs/queue-that-has-gone.md) held up joins for 64 s |
| 181008278 | [A returner who could not hear the leader](bugs/returner-deaf-to-the-leader.md) waited 17 s |
| 181005192 | [Only a dropped member answered](bugs/only-the-dropped-answers.md), and a ticket's holder was not told for 104 s |
| 181003905, 181018848, 181024525 | Waits of 46, 41 and 21 s. No cause was found |
| 181021263 | Unchecked: the lab ended the run 0.5 s after a death, in the middle of a merge |
| 181002579, 181004669 | Unchecked: the lab's time ran out within a second of a regroup or a closing, while people still waited for seats |
| 181006231 | Unchecked, and breaks `progress` on a full HaLow radio |
