# What the fixes have cost

Area: speed. Status: measured.

The second release, `8284b24`, against `82d97c1e`. [Performance](../docs/reference/performance.md) has the methods. Cells are the median and range.
In short: no radio seed breaks a promise now, where three did, but joins are slower, a busy Wi-Fi is fuller, and a frame costs more CPU in a large call.

## On simulated radios

Seeds 1 to 8 of the same files. Each program ran under its own lab and checker. Each cell is the release, then `82d97c1e`.

| Scenario | Seeds that keep every promise | And every bound | On the air p99, ms | Air, % | Longest gap, ms |
| --- | --- | --- | --- | --- | --- |
| `camp` | 8 → 8 | 0 → 0 | 766 (534-1,183) → 822 (712-1,131) | 50 (48-51) → 54 (52-58) | 100 (80-120) → 140 (80-180) |
| `long_range` | 6 → 8 | 6 → 6 | 777 (417-2,126) → 745 (538-1,110) | 42 (40-44) → 40 (39-42) | 120 (100-700) → 220 (120-320) |
| `multicast_fails` | 8 → 8 | 8 → 8 | 315 (210-569) → 310 (229-491) | 17 (17-19) → 17 (16-18) | 240 (140-240) → 320 (320-400) |
| `no_multicast` | 7 → 8 | 7 → 5 | 498 (375-778) → 726 (320-1,923) | 46 (44-51) → 43 (42-47) | 110 (60-640) → 130 (120-300) |
| `quiet_radio` | 8 → 8 | 8 → 5 | 569 (534-613) → 775 (416-2,344) | 7 (6-7) → 7 (6-8) | 80 (20-100) → 80 (60-140) |
| `radio_split` | 8 → 8 | 8 → 8 | 1,028 (979-1,346) → 1,426 (935-1,710) | 19 (18-20) → 20 (19-22) | 100 (80-160) → 160 (120-240) |
| `radio_storm` | 8 → 8 | 6 → 6 | 660 (640-900) → 810 (663-1,227) | 65 (64-66) → 67 (66-67) | 320 (240-360) → 240 (240-320) |
| `shared_radio` | 8 → 8 | 4 → 0 | 462 (367-702) → 654 (551-810) | 50 (48-52) → 55 (53-58) | 120 (80-160) → 160 (120-240) |
| `two_camps` | 8 → 8 | 8 → 8 | 611 (438-1,030) → 694 (542-964) | 19 (18-19) → 19 (19-20) | 160 (80-320) → 170 (120-300) |

- The release broke `progress` on seed 4 of `long_range`, and `time` on its seed 7 and on seed 1 of `no_multicast`.
- 55 of the 72 runs met every bound, and 46 do now. The median time to be on the air rose in seven scenarios of nine, by 7 to 46%. `shared_radio` and `camp` take 4 to 5 points more of the air.
- [The budget for tries](bugs/tries-without-a-budget.md) is the known cause in `shared_radio`. The others are not traced, nor is the wait of 2.3 s on seed 3 of `quiet_radio`.

In `teams_adrift` both keep every promise. Somebody in reach went unheard for 2.0 s at p99 (1.4-2.1), and now for 2.5 s (2.2-4.3). At worst it was 2.3 s (1.5-3.0), and is 3.2 s (2.4-4.7).
Every seed met the bounds, and now five do. The release moved people by itself, and now they take a second to tap Regroup.

## The largest call without multicast

| Seeds of 101 to 112 that fit, and the longest gap | `8284b24` | `82d97c1e` |
| --- | --- | --- |
| 72 members | 10; 2,780 ms | 11; 740 ms |
| 81 members | 12; 340 ms | 9; 11,660 ms |

Both break promise 5 at these sizes, with no fault injected: 2 runs of 24, and now 4. That is too few to show a change, but the worst is worse. At 81, seed 103 plays 39% of its frames
with the radio 95% full, and seed 111 also breaks `progress`. Neither is traced.

The release's limit of 81 came from a search on three seeds, which assumes that a smaller call fits if a larger one does. Its own 72 fails on one of those three. At `82d97c1e`,
60, 64, 68 and every size from 72 to 80 fit on them, so three seeds would say 80. The manual now gives twelve.

## CPU and memory

`bench/compare.py --runs 1 --rivals`, five times each, taking turns on an idle virtual machine of 32 AMD EPYC cores. No run broke a promise.

| | `8284b24` | `82d97c1e` |
| --- | --- | --- |
| One call of 60: CPU for each frame, µs | 7.9 (7.0-8.6) | 9.5 (9.0-9.7) |
| As a multiple of a bare UDP mesh's | 1.20 (1.11-1.26) | 1.37 (1.32-1.37) |
| PSS, MB | 2.17 (2.09-2.22) | 2.29 (2.28-2.33) |
| Calls of four: CPU for each frame, µs | 48.5 (46.9-51.5) | 53.0 (47.7-54.8) |
| As a multiple of a bare UDP mesh's | 2.61 (2.57-2.76) | 2.72 (2.60-2.76) |
| PSS, MB | 1.08 (1.08-1.09) | 1.11 (1.11-1.13) |

Among 60 a frame costs 14% more, measured against the mesh. That was not profiled. In fours the ranges overlap. Packets and delay are unchanged.

## A busy call

`muster lab run scenarios/busy_call.toml` with real processes: sixty members, a link each, and seven changes a second. The second release and `d9e90357` took turns, three runs each,
on an idle virtual machine of 32 AMD EPYC cores. Cells are the median and range.

| | `8284b24` | `d9e90357` |
| --- | --- | --- |
| On the air, p50, ms | 227 (221-229) | 299 (285-319) |
| On the air, p99, ms | 421 (363-445) | 704 (656-854) |
| Slowest rekey, ms | 181 (121-201) | 390 (371-427) |
| Longest gap in each run, ms | 80, 100, 80 | **800**, 80, 120 |
| Packets for each frame played | 1.81 (1.80-1.82) | 2.02 (2.01-2.04) |
| CPU for each frame played, µs | 634 (609-643) | 641 (624-653) |

The gap of 800 ms broke promise 5, for one pair. Its records were not traced, but the simulator showed [a likely cause](bugs/gap-of-one-pair-in-a-busy-call.md). The release had one of 740 ms in an earlier run, so these six runs do not show whether such gaps are now more common.

In the simulator, the slower joins came from [a stall that was taken for short air](bugs/stall-taken-for-short-air.md). With that mended, the same was played again, five runs each:

| | `8284b24` | `2921384c` |
| --- | --- | --- |
| On the air, p50, ms | 227 (225-232) | 234 (231-278) |
| On the air, p99, ms | 433 (387-489) | 456 (386-675) |
| Slowest on the air, ms | 523 (448-14,339) | 581 (535-2,965) |
| Slowest rekey, ms | 191 (181-209) | 271 (204-384) |
| Longest gap, ms | 80 (80-100) | 80 (80-140) |
| Packets for each frame played | 1.83 (1.80-1.86) | 2.04 (2.00-2.12) |
| CPU for each frame played, µs | 648 (627-654) | 648 (642-690) |

No run broke a promise. Two of the five still had slow joins, which is not traced.

## The last fixes of the core

On 4,133 seeds of the search with up to 8 peers, from 192000000, the fixes of the core between `82d97c1e` and `bdfe6463` took the failures of `progress` from 8 to 13. Those of `time` stayed at 24.
Among them is [the fix for twins](bugs/twins-break-ties.md), after which the checker still counts an empty disk toward a quorum.

## On the way: before the budget for tries

These stood in the manual. They are from `1e65104`, or `c6e5d78` for `no_multicast`.

| `radio/` | Seeds | Keep every promise | And every bound | On the air p99, ms | Air, % | Longest gap, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `shared_radio` | 10 | 10 | **0** | 466 (400-681); 500 | **52** (51-54); 50 | 120 (100-140) |
| `camp` | 8 | 8 | **0** | **806** (635-1,068); 800 | **56** (51-58); 45 | 160 (120-180) |
| `long_range` | 8 | 8 | 6 | 800 (553-2,048); 900 | 40 (38-42); 45 | 190 (120-360) |
| `multicast_fails` | 8 | 8 | 8 | 370 (210-442); 900 | 17 (16-19); 20 | 320 (260-400) |
| `no_multicast` | 8 | 8 | 5 | 663 (410-2,077); 800 | 46 (43-49); 60 | 150 (80-240) |
| `quiet_radio` | 8 | 8 | 8 | 554 (514-665); 1,000 | 7 (6-8) | 90 (80-120) |
| `radio_split` | 8 | 8 | 8 | 1,146 (1,095-1,653); 2,200 | 19 (19-21); 25 | 170 (120-240) |
| `radio_storm` | 8 | 8 | 7 | 711 (629-925) | 65 (65-66); 68 | 240 (240-460) |
| `two_camps` | 8 | 8 | 8 | 644 (455-741); 1,200 | 18 (18-19); 25 | 180 (120-280) |

In `teams_adrift`, teams of four crash and drift apart, and people take a second to tap Regroup. On eight seeds at `1e65104`,
somebody in reach goes unheard (`mute_ms`) for 2.4 s at p99 (1.7-4.7; bound 3), and 3.1 s at worst (2.4-5.0; bound 5).

## The fixes of 0.5.0

Release builds of `dfecfb3c` and `91d2ca5e` took turns, three times each, on an idle machine of 32 cores. Each turn simulated `leader_dies` and `rekey_storm`, and then played `rekey_storm` with 58 real processes, all on their default seeds. Every run kept `time`.

| | `dfecfb3c` | `91d2ca5e` |
| --- | --- | --- |
| Real: slowest to be on the air, ms | 192, 208, 204 | 261, 218, 262 |
| Real: slowest rekey, ms | 114, 103, 99 | 148, 104, 153 |
| Real: longest gap, ms | 60, 60, 60 | 60, 60, 120 |
| Real: CPU for each frame, µs | 12.3, 13.5, 13.0 | 12.7, 13.1, 15.3 |
| Simulated `leader_dies`: slowest rekey, ms | 221 | 355 |
| Simulated `rekey_storm`: slowest to be on the air, ms | 183 | 187 |
| CPU of a whole turn, s | 76, 82, 80 | 80, 84, 90 |

Packets are the same within 0.5%. The slower tail of real joins is not traced.

## The fixes of 0.6.0

Release builds of `dfecfb3c` and `c4a6e1af`, without LTO, took turns three times on **six cores** of an idle machine. Each turn played two scenarios with real processes, on their default seeds, under its own checker.

| | `dfecfb3c` | `c4a6e1af` |
| --- | --- | --- |
| `rekey_storm`: slowest to be on the air, ms | 228, 238, 236 | 240, 238, 249 |
| Its longest gap, ms | 100, 120, 120 | 120, 120, 120 |
| Its CPU for each frame, µs | 14.2, 16.3, 15.9 | 15.2, 16.1, 17.1 |
| `split_33_27`: slowest rekey, ms | 648, 519, 567 | 688, 674, 836 |
| Its longest gap, ms | 740, 260, 560 | 780, 660, 920 |
| Its CPU for each frame, µs | 15.0, 15.9, 16.0 | 17.0, 16.8, 17.4 |
| Its violations | 0, 0, 0 | **6, 9, 2** |

On six cores the split now fails in every run. Only the counts were kept, and the gaps make `time` the likely promise. The older checker excused its own gaps of over 500 ms, so the counts do not compare, but the gaps are longer too. CI still gives the split sixteen cores. [A later trace](bugs/heal-starves-sixty-on-six-cores.md) found no regression.

## The fixes of 0.7.0

Release builds of `dfecfb3c` and `9679e5d7`, without LTO, took turns three times on an idle machine of 32 cores. Each turn played two scenarios with real processes, on their default seeds, under its own checker. No run broke a promise, and every run of the split missed a bound of speed.

| | `dfecfb3c` | `9679e5d7` |
| --- | --- | --- |
| `rekey_storm`: slowest to be on the air, ms | 207, 226, 257 | 208, 207, 207 |
| Its slowest rekey, ms | 104, 105, 154 | 104, 102, 104 |
| Its longest gap, ms | 60, 60, 60 | 60, 60, 60 |
| Its CPU for each frame, µs | 17.5, 15.9, 17.6 | 15.6, 15.5, 17.3 |
| `split_33_27`: slowest to be on the air, ms | 615, 743, 695 | 616, 659, 595 |
| Its slowest rekey, ms | 163, 179, 137 | 137, 159, 177 |
| Its longest gap, ms | 220, 240, 180 | 280, 200, 240 |
| Its CPU for each frame, µs | 16.3, 16.3, 17.9 | 16.5, 18.1, 18.9 |

The ranges overlap in every row. Neither scenario has notes, guests or regroups, which most of these fixes touch. Each bug's file says what its fix costs there.
