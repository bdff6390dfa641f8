# The eighth release's figures

Area: speed. Status: measured.

The manual's figures were from many builds. So `48778463` was measured against 0.7.0 (`f05c4af6`) and the first version (`c6a225d`), alternately, on new seeds and on
fresh virtual machines of 32 AMD EPYC cores. [The results](../bench/RESULTS.md) have each method. Times are in ms.

**With real processes the release is no faster than 0.7.0.** It takes more processor time in a busy call, and its heal on six cores failed more often.
It is better with simulated slow tablets, and a listener wakes less. Only one goal below is met, and 0.7.0 meets it too.

| | Floor | 0.7.0 | Now | Goal | Ranges |
| --- | --- | --- | --- | --- | --- |
| `busy_call`, real, p99 | 160 | 312 (241-373) | 283 (253-297) | 225 | Overlap |
| `leader_lost`, real, p99 | 200 | 312 (311-338) | 337 (312-472) | 270 | Overlap |
| `busy_call` at `--computing 4`, p99 | | 516 (419-831) | 425 (386-466) | 400 | Overlap, though not at p50 |
| The same at 8 | | 6,335 (4,362-7,068) | 2,017 (1,888-3,455) | 1,000 | Better |
| A view at a member of 60, CPU: half of a leave and a join | 3 | 6.5 (6.3-7.3) | 6.9 (6.8-7.3) | 5 | Overlap |
| A frame in calls of four, as a multiple of the bare mesh's 19.7 µs | 1 | 2.8 (2.6-3.0) | 3.0 (2.9-3.1) | 1.3 | Overlap |
| A frame when 60 talk, against each run's own mesh | 1 | 1.39 (1.27-1.44) | 1.37 (1.21-1.38) | 2, or the manual's 0.8 | Overlap. Both are within 2 |
| A listener, % of a core | 0.4 | 1.07 (0.99-1.35) | 1.12 (0.75-1.32) | 0.8 | Overlap |
| An idle device | 0.03 | 0.11 (0.09-0.13) | 0.13 (0.10-0.15) | 0.1 | Overlap |
| The heal on six cores: runs of 12 that keep promise 5 | | 12 | **9** | All | Worse, but luck gives such a difference one time in five |
| `five_hundred_mobile`, real, p99 | | 3,494 and 7,784; breaks promises | 4,492; breaks promises | 1,500; every promise | Too few runs |
| `fleet` on 80 hosts, p99 ([its entry](where-the-time-goes.md#the-third-table)) | | 1,384 (1,352-1,700); breaks promise 5 | 1,361 (1,298-1,704); the same | 500; every promise | Overlap |

The goals were set on a busier machine and partly by other methods, where 0.7.0 took 12 ms for a view, 4 floors at 60, and 2.1 to 3.2% and 0.35% of a core. So compare only within a row.
Each build's simulator charges by its own table.

## Every run

Seeds 50101, 50102 and 50103. Each build's own checker found no violation, though the first version's keys took over 2 s.

| | On the air p50 | p99 | Worst | New key p99 | Removal p99 | Longest gap | CPU a frame, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `busy_call`, first | 210, 212, 213 | 1564, 1527, 1019 | 2412, 2391, 2376 | 5994, 3256, 6902 | 7365, 9408, 7001 | 140, 400, 380 | 454, 477, 580 |
| 0.7.0 | 159, 164, 166 | 241, 373, 312 | 434, 446, 355 | 110, 119, 122 | 361, 372, 356 | 80, 80, 80 | 707, 750, 756 |
| Now | 162, 169, 164 | 253, 283, 297 | 302, 336, 475 | 114, 120, 114 | 361, 370, 360 | 80, 80, 80 | **774, 897, 788** |
| `leader_lost`, first | 214, 218, 221 | 727, 755, 705 | 769, 836, 773 | 479, 472, 486 | 629, 732, 680 | 40, 40, 40 | 549, 577, 644 |
| 0.7.0 | 150, 152, 154 | 312, 311, 338 | 342, 358, 453 | 146, 169, 159 | 358, 415, 521 | 80, 80, 80 | 715, 757, 769 |
| Now | 153, 158, 154 | 312, 472, 337 | 378, 504, 362 | 140, 185, 133 | 371, 602, 412 | 80, 80, 80 | **775, 894, 807** |

The last column's ranges do not overlap. The cause was not traced.

| The heal, seeds 50111 to 50122 | Longest gap | Slowest merge |
| --- | --- | --- |
| 0.7.0 | 240, 280, 320, 360, 460, 480, 440, 480, 500, 200, 440, 260 | 579, 743, 891, 769, 828, 1107, 833, 819, 913, 577, 748, 683 |
| Now | 460, 200, 240, **520, 980, 580**, 220, 380, 380, 280, 220, 300 | 1020, 799, 650, 875, 1339, 1076, 601, 770, 947, 665, 649, 641 |

| | First version | 0.7.0 | Now | WebRTC | Tox |
| --- | --- | --- | --- | --- | --- |
| A frame at 60, µs | 39.5, 40.3, 47.5 | 7.52, 8.89, 11.5 | 7.43, 8.21, 11.3 | 17.8, 19.8, 27.4 | 21.9, 22.9, 27.4 |
| Its bare mesh | 5.58, 6.38, 8.11 | 5.94, 6.15, 8.28 | 6.16, 5.97, 8.23 | As now | As now |
| The same in the first attempt | 41.9, 44.7, 41.1 | 8.42, lost, 8.92 | 9.0, lost, lost | 17.0 | 21.3 |
| A frame in fours | 79.5, 91.1, 84.8 | 51.3, 59.4, 54.6 | 58.2, 62.0, 57.2 | 31.6, 36.5, 35.0 | 48.0, 63.0, 66.5 |
| Idle, % of a core | | 0.09, 0.13, 0.11 | 0.10, 0.15, 0.13 | | |
| Listening | | 0.99, 1.35, 1.07 | 0.75, 1.32, 1.12 | | |
| A leave and a join, CPU | | 13.0, 14.6, 12.6 | 13.7, 14.5, 13.5 | | |
| `--computing 4`, p50/p99 | | 281/516, 295/831, 266/419 | 231/425, 233/386, 253/466 | | |
| `--computing 8` | | 1112/7068 (broke promise 5), 720/4362, 680/6335 | 724/3455, 770/1888, 504/2017 | | |

| `five_hundred_mobile`, real | On the air p50, p99, worst | Longest gap | Played | Broke |
| --- | --- | --- | --- | --- |
| 0.7.0, seed 50181 | 3302, 7784, 7941 | 1260 | 60.8% | `time`, `progress` |
| Now, 50181 | 1774, 4492, 17659 | 780 | 82.3% | `time`, `progress` |
| 0.7.0, 50182 | 1633, 3494, 4836 | 980 | 72.4% | `time` |

Time ran out after those. During them the host withheld 9 to 12% of the cores' time, and about as much in the last round of frames at 60 and of kills.

| A member is killed | Until all have a new list | Longest silence |
| --- | --- | --- |
| Muster, 16 | 1721, 1705, 1975 | 95, 95, 99 |
| Corosync, 16 | 607, 615, 667 | 664, 668, 780 |
| Muster, 60 | 1847, 2020, 1985 | 81, 82, 90 |
| Corosync, 60 | 2975; a second run delivered no frame; a trial on 12 cores did not form | 3622 |

On one Wi-Fi both releases gave the same figures at 32, 60 and 128 members. The rivals' packets were counted in the trial, an hour or less before, and agree with the second release's.
Tox's search at 60 ms was cut short: 34 took 97% of the air, 35 took 100.0% and 38 took 110%.

Below are seeds 50161 to 50164. Each run is on the air p50/p99, % of the air, longest gap and % played. `m` missed a bound, and `!` broke promise 5.
The release's wait of 6,780 ms in `long_range` was not traced.

| | 0.7.0 | Now |
| --- | --- | --- |
| `shared_radio` | 223/1306 47.5 700 99.6 m!; 214/577 44.9 120 99.7 m; 216/422 47.4 120 99.7 m; 211/439 44.2 120 99.7 m | 225/871 51.5 400 99.5 m; 215/728 47.2 160 99.7 m; 215/377 49.3 120 99.7 m; 216/373 45.7 180 99.7 m |
| `camp` | 199/848 57.2 120 99.5 m; 199/1149 51.0 240 99.6 m; 188/590 53.8 120 99.6 m; 210/824 49.6 120 99.6 m | 198/915 55.4 200 99.5 m; 213/851 52.3 160 99.6 m; 199/670 54.6 180 99.5 m; 198/792 50.1 120 99.7 m |
| `long_range` | 273/635 39.1 120 99.6; 321/963 43.3 700 97.9 m!; 334/1103 41.0 560 98.1 m!; 362/1078 43.2 260 99.0 m | 272/576 39.7 160 99.4; 322/6780 48.1 1260 92.7 m!; 264/1165 40.2 620 98.3 m!; 335/827 43.3 500 98.9 m |
| `no_multicast` | 219/487 40.4 120 99.2; 241/730 43.5 120 99.3; 219/492 42.3 120 99.4; 242/520 44.2 120 99.4 | 220/407 40.7 80 99.3; 242/459 43.4 120 99.3; 227/444 41.3 120 99.3; 243/465 43.8 80 99.4 |
| `radio_split` | 1020/1169 17.3 120 99.6 m; 570/795 16.7 120 99.7; 555/746 16.9 120 99.6; 664/834 18.8 120 99.7 m | 1224/1313 17.2 120 99.7 m; 1134/1142 16.8 120 99.6 m; 495/746 16.7 120 99.7 m; 592/833 18.7 180 99.7 m |
| `two_camps` | 307/609 22.1 140 99.3; 296/691 20.3 160 99.1; 350/1232 20.8 180 99.2 m; 308/673 22.3 120 98.9 | 314/624 22.7 120 99.1; 291/506 20.5 160 99.0; 307/1013 19.8 120 99.0; 324/962 22.8 520 98.6 m! |
| `multicast_fails` | 181/247 15.5 240 98.6; 188/541 15.0 260 98.1; 188/240 16.1 400 98.2; 189/318 15.6 240 99.0 | 174/248 16.0 300 98.7; 185/426 15.5 320 98.1; 187/693 16.8 380 98.3; 186/296 16.0 320 98.8 |
| `quiet_radio` | The same | 224/514 6.3 80 -; 292/1265 6.7 80 - m; 209/523 6.2 80 -; 216/435 6.2 80 - |
| `radio_storm` | The same | 527/1268 60.7 320 96.1 m; 471/651 67.6 320 98.8 m; 349/701 66.8 420 98.6 m; 357/910 60.2 440 98.8 m |
| `backhaul_storm` | The same | 334/814 13.2 180 98.6; 823/1030 13.8 200 96.7; 1008/1478 14.9 120 98.2; 1098/1426 15.5 280 96.9 |
| `dishes` | 347/2501 33.9 200 97.4 m; 745/2662 37.8 1400 96.8 m!; 459/2653 35.6 240 97.4 m; 541/2723 34.7 240 97.5 m | 849/3709 34.1 240 97.6 m!; 747/2925 36.3 280 97.4 m; 388/2260 34.1 200 97.8 m; 481/4500 34.8 240 97.8 m |
| `dispatcher` | 255/399 0 60 99.9; 247/395 0 120 99.9; 278/752 0 20 99.9; 276/1255 0 760 97.6 m! | 268/538 0 40 99.9; 237/591 0 20 100; 288/655 0 80 99.7; 258/389 0 120 99.6 |
| `swarm` | 691/1110 0 120 99.8; 720/1094 0 180 99.9; 675/1176 0 160 99.9; 730/1464 0 140 99.9 m | 682/1022 0 100 99.9; 718/1255 0 60 99.9 m; 721/1382 0 360 99.9 m; 699/1282 0 80 99.9 m |
| `swarm_wider` | 659/1304 0 180 99.9 m; 693/1096 0 100 99.9; 656/1091 0 120 99.9; 658/1229 0 100 99.9 m | 676/1128 0 340 99.9; 649/1061 0 120 99.9; 657/1072 0 100 99.9; 650/1036 0 120 99.9 |

## What went wrong

Two runs of `bench/compare.py` at once spoiled each other's bare mesh, most likely by using the same ports. It delivered from 0 to 125% of its frames, or printed no figure, which lost three runs at 60.
Those at 60 were all made again, each in a network namespace of its own. For calls of four the systems' own times stand, and only the meshes that delivered 100% count: 19.7, 20.4 and 17.1 µs.

A trial on seed 49001, of the source just before its last renaming and on crowded cores, is in no figure. Its worst results were `radio_storm` with a p99 of 2,107 ms, and `swarm` with a gap of 600 ms.
