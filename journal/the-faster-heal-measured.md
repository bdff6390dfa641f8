# The faster heal, measured

Area: speed. Status: measured.

Old is 0.8.0 with the two changes to the lab's measure that the new build has too, such as [this one](bugs/returner-told-to-stop-talking.md) (`038d27d6`). That commit is not on the main line: it is `53cce0b4` with the lab's part of `96b1682d` and `ea276b27`. New is `fb7ae3c4`, unless another is named.
**Two aims of six are met, and a third on a quiet machine.** Cells are the median and range, and bold misses the aim.

| | Aim | Old | New |
| --- | --- | --- | --- |
| Datagrams besides voice, when seven of 50 return | 1,000 | 6,232 (6,041-6,499) | **1,446** (1,142-1,666) |
| Simulated CPU for that, ms | 450 | 1,451 (1,388-1,538) | 406 (396-431) |
| p99 of the heals in `fleet_heal`, on four cores, ms | Half | 564 (552-583) | **439** (359-467) |
| The same, beside other runs | Half | 647 (598-684) | **489** (393-692) |
| The 33/27 heal on six cores: longest gap, ms, in six runs | None over 300 | 320 (160-540) | 80 (80-260) |
| The same in twelve, on `298924f2` | None over 300 | 500 (240-2,720) | 80 (60-160) |
| The same in twelve, on a starved machine | None over 300 | 1,210 (460-2,900) | **300** (140-660) |
| [The fleet of 6,000](where-the-time-goes.md#the-fourth-table), p99, ms | 500, with promise 5 | 1,551 (1,189-1,916) | **973** (826-2,270), and it broke |
| `busy_call`, p99, ms | No worse | 298 (248-336) | 259 (235-301) |

## The method

Real runs used release builds, on a virtual machine of 32 AMD EPYC cores that ran nothing else. The builds took turns, old first, on the same fresh seeds, with no warm-up and the new build's scripts.
The machine's host has other tenants, so we give the seconds that its cores waited for the host, where those were many.

The counts are from `muster lab sim --census --computing 1`: the 2 s after a heal, [less steady talk](counting-a-heal.md). Four calls of 50 with two talkers are split for 10 s, with 27 peers on the small side, and the sums are divided by four.
There old is `b0ae8d40` with the counters. Seed 1 was used for tuning, and the others are fresh.

| Four calls, on seeds 1 and 62200 to 62202 | Old | New |
| --- | --- | --- |
| Datagrams besides voice | 24,164, 24,340, 25,995, 25,519 | 5,864, 5,700, 4,568, 6,664 |
| CPU, ms | 5,852, 5,755, 6,153, 5,553 | 1,647, 1,598, 1,722, 1,583 |

## The fleet's proxy

`bench/heals.py`, alone on the machine. A run has about a hundred waits at heals, so their p99 is its longest or second longest. No run broke a promise.

| Seeds 62000 to 62002, ms | Old | New |
| --- | --- | --- |
| The heals' waits, p50 | 333, 360, 346 | 286, 294, 272 |
| p90 | 479, 480, 489 | 391, 345, 353 |
| p99 | 564, 552, 583 | 439, 467, 359 |
| p99 of all waits | 634, 748, 583 | 576, 655, 460 |
| Longest gap | 400, 340, 380 | 260, 80, 80 |
| µs of CPU a frame | 98, 106, 106 | 85, 79, 91 |

**The p99 fell by 22%, and not by half.** Half would be 282 ms, and [a side takes 250 to 280](a-side-returns-in-one-view.md#what-is-left) in the simulator. The aim was set when the old build took 783 to 1,072 ms, on a busier machine.

An earlier build, `cdd50e80`, played two proxies and two 33/27 heals at once, on seeds 61100 to 61123. The first table's fourth and fifth rows are from it.

| ms | Old | `cdd50e80` |
| --- | --- | --- |
| The proxy's heals, p99 | 598, 648, 684, 658, 640, 646 | 407, 393, 634, 534, **692**, 444 |
| p90 | 480-583 | 345-383 |
| µs of CPU a frame | 97-108 | 76-87 |
| 33/27: longest gap | 280, 540, 240, 400, 160, 360 | 260, 80, 80, 80, 160, 80 |

The old build's gap of 540 ms broke `time`.

## The 33/27 heal on a starved machine

`bench/heals.py split_33_27 --cores 6`, four at once on separate cores, on seeds 62100 to 62111. **The host was overloaded too,** and a build took twice as long as half an hour before.
It took more from the old build in the first two turns, so only the third is a fair pair. Bold broke `time`, and no other promise broke.

| Turn | Seconds that the cores waited, in about 33 s: old; new | Longest gap, ms: old | New | The heal's waits, p99: old | New |
| --- | --- | --- | --- | --- | --- |
| 1 | 434; 255 | **2,860, 1,820, 2,900, 2,780** | 420, **600**, 280, 400 | 3,549, 2,477, 3,713, 3,359 | 892, 1,221, 896, 1,171 |
| 2 | 259; 158 | **1,580, 920, 760, 1,400** | 140, 160, 320, 260 | 1,959, 1,458, 1,365, 1,831 | 592, 556, 692, 680 |
| 3 | 80; 98 | **1,020, 860, 760,** 460 | **660**, 280, 140, 400 | 1,348, 1,477, 1,265, 1,090 | 1,158, 846, 583, 822 |

Promise 5 broke in 11 runs of 12 before, and in 2 after. Six of the new build's gaps are over 300 ms.

## The same on a quiet machine

New is `298924f2` here, and the seeds are from 64100. The cores waited 20 s in the old build's second turn, and under 3 otherwise. Each turn also played `leader_lost` twice.

| ms | Old | New |
| --- | --- | --- |
| Longest gap, turn 1 | 400, 520, 240, 480 | 100, 80, 80, 100 |
| Turn 2 | **640,** 380, **620, 620** | 80, 120, 80, 80 |
| Turn 3 | **620, 2,720,** 300, 300 | 80, 80, 160, 60 |
| The heal's waits, p99 | 734-1,296 | 381-603 |
| `leader_lost`, p99 | 309, 316, 271, 317, 290, 483 | 301, 327, 254, 315, 324, 313 |

Promise 5 broke in five runs before, and in none after. The hint below that `leader_lost` is worse did not repeat.

## A busy call

`bench/on_air.py`, two runs at once on 16 cores each, in five turns. `busy_call` had seeds 62010 to 62014, 62020 and 62021, and `leader_lost` 62022 to 62024. Every run kept every promise.
The cores waited 22 s in the old build's first turn, 19 in the new one's second, and under 3 otherwise. Those turns include the proxy.

| ms | Old | New |
| --- | --- | --- |
| `busy_call`: on the air, p50 | 168, 162, 167, 168, 165, 175, 162 | 161, 164, 162, 163, 162, 167, 164 |
| p99 | 298, 258, 306, 313, 336, 286, 248 | 260, 235, 264, 251, 259, 301, 249 |
| The longest | 370, 439, 445, 341, 422, 334, 363 | 295, 287, 313, 286, 309, 391, 483 |
| New key, p99 | 122, 115, 138, 113, 114, 131, 110 | 111, 127, 109, 116, 116, 119, 114 |
| Removal, p99 | 369, 346, 368, 366, 359, 367, 397 | 364, 371, 369, 360, 354, 362, 368 |
| `leader_lost`: on the air, p50 | 156, 154, 155 | 153, 153, 153 |
| p99 | 304, 283, 309 | **331, 424,** 309 |
| The longest | 413, 413, 394 | 373, **846**, 320 |
| New key, p99 | 122, 137, 129 | 129, 151, 135 |
| Removal, p99 | 379, 353, 362 | 368, 505, 351 |

Simulations had hinted that `busy_call` was 2 to 10 ms worse. That does not show.
**`leader_lost` may be worse:** its p99 rose in two turns of three. The wait of 846 ms is not traced. Four simulated seeds gave 277 ms before and 281 after, and 0.8.0 has had a p99 of 472 before.

## Under random faults

`bench/versus.py` raised no alarm of safety, and marked nothing "worse!".

| | Runs | Failed: old; new | `time` | `progress` |
| --- | --- | --- | --- | --- |
| The search from seed 6300000, up to 12 peers | 400 | 4; 2 | 4; 1 | 1; 1 |
| Those with a cap or a radio | 155 | 3; 2 | 3; 1 | 1; 1 |
| Wide links only, from seed 6310000 | 600 | 1; 2 | 0; 1 | 1; 1 |
| Its ten scenarios, with `thin_links`, on four seeds | 40 | 0; 0 | | |

On the first set's 245 wide seeds a run's worst gap averaged 63 ms before and 98 after, which was marked "worse?". The second set was played to test that, and gave 76 and 72.
The p99 to be on the air was 1,209 ms and 952 in `thin_links`, 4,337 and 5,591 on the capped seeds, 352 and 417 in `restarts`, and 573 and 658 in `two_camps`. Luck could give each of those. The failures were not traced.

## Each change's own gain

These are the entries' own counts. Each has another parent, so they do not add up.

| Change | What is counted | Without | With |
| --- | --- | --- | --- |
| [A side returns in one view](a-side-returns-in-one-view.md) | Seven of 50: views; datagrams besides voice | 4.5; 6,566 | 1; 3,953 |
| [Late is not lost](late-is-not-lost.md) | A slow 13/17 heal: datagrams besides voice | 4,755-7,686 | 1,405-1,720 |
| [What voice sends at a heal](what-voice-sends-at-a-heal.md) | Seven of 50: hellos, reports, repairs and keys | 1,565 | 153 |
| [A late device sends less](a-late-device-sends-less.md) | Wakes up to 200 ms late: reports | 4,926-4,964 | 645-713 |
| [Glances](glances.md) | Seven of 50: surveys | 1,428 | 136 |
| [Each signature is checked once](checked-once.md) | Seven of 50: signatures checked | 2,023 | 1,303 |
| [Waking on the beat](wakes-on-the-beat.md) | The proxy: a peer's wakes a second, with a change to the lab's own | 90 | 70 |
