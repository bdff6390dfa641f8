# The search of 0.8.0

Area: testing. Status: measured.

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

## With stays and lines

Fresh seeds of up to 12 peers, after [stays](stays.md) and [lines](own-tickets.md). A seed counts under each promise that it breaks.

| Seeds from | Played | Failed | `time` | `progress` | Unchecked | Safety |
| --- | --- | --- | --- | --- | --- | --- |
| 1000093000000 | 1,090 | 18 | 16 | 2 | 0 | 0 |
| 30000093000000, with roll calls | 511 | 5 | 5 | 1 | 0 | 0 |
| 100000093000000, with guests, revocations and noes | 1,084 | 39 | 16 | 24 | 1 | 1 |

Without guests 1.4% fail, which is within chance of the figure above. With guests 3.6% do, and 2.2% are stuck. That fall is the checker's, which now owes no seat in a call of only revoked devices.

The alarm is of `minority`, on seed 100000093000304, and 0.7.0 raises it at the same moment. Two card holders open a channel's call beside a guest who is cut off from the rest.
Neither had its address, so that is [the checker's fault](stuck-with-guests.md#alarms-of-safety).

## With deputies and orders

The release build of `f8d61bbc`, on fresh seeds of up to 12 peers. None had deputies.

| Seeds from | Played | Failed | `time` | `progress` | Unchecked | Safety |
| --- | --- | --- | --- | --- | --- | --- |
| 1000111000000 | 2,908 | 49 | 45 | 3 | 0 | **1** |
| 100000111000000, with guests, revocations and noes | 1,847 | 58 | 28 | 25 | 5 | 0 |
| 7000000111000000, with those and orders, on a channel | 886 | 48 | 17 | 31 | 0 | 0 |

Each failure is counted once, under the promise that the search names for it. None but the alarm was traced.

**The alarm has [since been mended](bugs/holder-waives-a-text.md):** `integrity`, on seed 1000111001288. Peers 2 and 6 hang up and at once ask back, during splits. They are shown texts that peer 3 wrote at 14.2 s only after a later one of its texts.
The author had left them out of its count for a while. `9bde6b0d` plays that seed otherwise, and holds, so it is not known whether the fault is new.

## Two checks that fail now and then

Each failed once in a whole run of CI on that build. Neither check was changed, and neither fault is mended.

| Check | What failed | Played again |
| --- | --- | --- |
| `lone_talker_on_thin_uplink` | 94% of frames came, where 97% must | This build 0 failures of 4, and `7b1bfd6c` 1 of 4, also with 94%. It has [a thin margin](bugs/token-bucket.md). [One waiting mend](two-caps-found-late.md) is for such a bucket |
| `carriers` | A carrier's death changed the leader, 230 ms later. The members stayed, and the gap was 180 ms | This build 0 of 27, and `7b1bfd6c` 0 of 24. Both have gaps of 160 to 200 ms, so the next carrier races with the leader's successor |

## Time to be on the air

`bench/on_air.py --seed 8101 busy_call,leader_lost`, with real processes on 32 cores, in three alternate runs of each commit. The figures are p99, in ms.

| | `f05c4af6` | `a872a455` |
| --- | --- | --- |
| `busy_call` | 322, 346, 711 | 306, 430, 289 |
| `leader_lost` | 277, 328, 285 | 302, 309, 334 |

The ranges overlap, and no promise broke. The run of 711 ms waited longest for the host's processors. `leader_lost` missed its bound in all three new runs, and in one old one.
