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

## The last search

The release build of `48778463`, by a searcher (a model) that wrote none of it. A seed counts under each promise that it breaks. Each kind has a second range, since more cores came free on the way.

| Kind | Peers | Seeds | Played | Failed | `time` | `progress` | Unchecked | Other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Plain | Up to 12 | 3,000 from 1151000000, 1,700 from 1151100000 | 3,483 | 60 | 55 | 5 | 0 | **1 hang** |
| Alerts and texts in half | Up to 12 | 2,900 from 1000151000000, 1,100 from 1000151100000 | 2,965 | 40 | 38 | 2 | 0 | 0 |
| Roll calls | Up to 12 | 800 from 30000151000000 | 574 | 15 | 15 | 0 | 0 | 0 |
| Guests and revocations | Up to 12 | 4,600 from 100000151000000, 2,300 from 100000151100000 | 5,033 | 154 | 68 | 75 | 13 | 1 `secrecy` |
| Those and orders | Up to 12 | 2,100 from 7000000151000000, 800 from 7000000151100000 | 2,142 | 87 | 30 | 60 | 0 | 1 `secrecy` |
| `--deputies` | 6 to 12 | 2,940 from 151000000, 1,080 from 151020000 | 4,020 | 0 | Not judged | 0 | 0 | 0 |
| Larger | 13 to 30 | 1,920 from 1000151500000, 1,480 from 1000151540000 | 628 | 83 | 74 | 24 | 0 | 0 |
| Larger | 31 to 60 | 1,340 from 1000151700000, 780 from 1000151720000 | 138 | 36 | 33 | 21 | 1 | **1 `integrity`** |

**The aim was missed:** 10,000 each of the plain, guests' and deputies' kinds, and 1,000 larger. Time ran out at 7,022, 7,175, 4,020 and 766. No call of over 60 was played, and no larger one with guests.
No failure of `time` or `progress` was traced. Seed 1000151720204 is unchecked because its call did not form, and the others stopped while somebody waited to be dropped.

### Beside 0.7.0

`f05c4af6` played the first seeds of those ranges. Both builds invented the same scenario for all 160 seeds that were compared, but they play it differently, and each has its own checker and people.

| Kind | Played by both | 0.7.0 failed | `48778463` failed | Both failed |
| --- | --- | --- | --- | --- |
| Plain, and with alerts and texts | 1,322 | 21 | 21 | 14 |
| Guests and revocations | 1,099 | 66 | 40 | 25 |
| 13 to 30 peers | 198 | 37 | 34 | 24 |
| 31 to 60 peers | 53 | 16 | 16 | 14 |

Only the guests' row differs by more than chance, with `progress` down from 40 to 19. Some of that is [the checker's](#with-stays-and-lines), and some [the product's](stuck-with-guests.md). 0.7.0 raised no alarm of safety in these.

### The alarms

| Seed | Alarm | Verdict |
| --- | --- | --- |
| 1151002617 | Hang | **The product's, and open:** [a peer spins](bugs/spin-between-branches.md) |
| 1000151700598 | `integrity`: a count of 4 for 6 readers | **The product's, and open:** [a reader is struck](bugs/reader-struck-for-an-unsaved-seat.md). The sender is told |
| 7000000151000314 | `secrecy`: a revoked device got an order | The checker's. A paused sender resumes, and in one simulated instant first sends a cancel, and then reads the notice. The checker takes a tie for knowledge. With the cancel moved behind the notice, it goes to the others and not to that device |
| 100000151004259 | `secrecy`: the barred is heard after a move with no majority or press | The checker's, by reading the timeline, and 0.7.0 raises it too. The move was a recovery, which the checker excuses only for a listener whom the closed view seated. Peer 0 came afterwards, by an ordinary vote. It had been expelled 1.6 s before in the channel's other call, of guests alone, and neither voter knew. **So it does hear them,** as any second call of a channel can be heard until a bar reaches it |
| 7000000141000077, of [an earlier search](finishing-orders.md#the-search) | `minority`: a call opened beside a frozen guest | The known issue of guests who are not found. The one card holder who knew the guest's address had hung up and restarted, which forgets it, and nobody sent the guest a packet before the call opened. Without that restart it is found, and nothing opens. With intact disks the call opens all the same. The checker takes a whole disk to keep such an address |

The build from before this release's last changes shows all five too. The checker was not changed.

### Up to 10,000 of each

The same build then had the whole machine. These bring the plain kinds to 10,007 runs, the guests' to 10,104, and the deputies' to 10,020. They were run by one of its authors.

| Kind | Seeds | Played | Failed | `time` | `progress` | Unchecked | Other |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Alerts and texts in half | 4,100 from 1000152000000 | 2,985 | 37 | 28 | 9 | 0 | 0 |
| Guests and revocations | 6,900 from 100000152000000 | 5,071 | 151 | 70 | 67 | 20 | **1 `integrity`** |
| `--deputies` | 6,000 from 152000000 | 6,000 | 1 | Not judged | 1 | 0 | 0 |

**The alarm, seed 100000152005159, is open.** Peer 6 writes a text for three, and moves to a relative that lists all three as dropped. Its count then reads 0 of 2, and it is offered to send the text again to three.
That has the shape of [the struck reader](bugs/reader-struck-for-an-unsaved-seat.md), by a short look at the timeline, and was not traced further. The deputies' failure, seed 152000835, was not traced.
