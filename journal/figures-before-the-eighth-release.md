# Figures from before the eighth release

Area: speed. Status: measured.

These stood in bench/RESULTS.md until [the release was measured](eighth-release-figures.md). They are kept as they were written.

Unless another commit is named, Muster's figures come from a release build of `82d97c1e`, on a virtual machine of 32 AMD EPYC cores under Linux. Cells are the median and range, and **bold** misses a bound or target. † marks a figure from an earlier build, and ‡ one that stands on one of those two pages.
Most are of builds before 0.5.0, whose slowest joins take longer. The *first version* is `c6a225d`, whose figures are [from its own time](../journal/earlier-figures.md).
The lab's figures leave out [the radio check](../docs/design/transport.md#who-hears), which the program always sends while somebody talks.
The journal has [what the last fixes cost](../journal/cost-of-the-fixes.md), and the figures of [the second release](../journal/second-release-figures.md).

## With real processes

`muster lab run scenarios/NAME.toml --out out --seed N`, at `7a1780be` on 16 cores of their own, with seeds 4321 to 4323. Each is a call of 60, with a link each and seven changes a second.

| Besides the figures in the manual | First version | 0.7.0 | This release |
| --- | --- | --- | --- |
| `busy_call`: the range of its p99 on the air, ms | 1,024-1,654 | | 295-467† |
| `busy_call`: packets a frame | | | 3.2† |
| `leader_lost`: on the air p50, ms | 206 (204-206) | | 153 (151-155)† |
| `leader_lost`: removal p99, ms | 615 (605-685) | | 431 (400-471)† |
| `leader_lost`: new key p99, ms | 471 (461-474) | | 151 (124-202)† |
| `leader_lost`: packets a frame | | | 2.5† |

On eight cores, `checks/outside split_33_27_on_a_channel` had gaps of 349 to 443 ms in six runs. In two more, with the other cores full, it **broke promise 5** with 600 and 696 ms, and so did the same split by ticket. On six cores of a full host, that heal **broke it** in 20 of 24 runs.

### Processor time

It is for one frame reaching one listener. `1b46e04f`, 0.7.0 and the [bare UDP mesh](../bench/README.md#cpu-and-memory) ran at once, on six cores each, six times. The first two rows are `full_call` and a fifth of `many_small_calls`, cut to 6 and 8 s.
In the last, 80 peers are in twelve calls of 4 to 9 on the fleet's links, and two in each talk. [The journal](../journal/cold-wakes.md) says where the time goes.

| | As a multiple of the mesh's; target | Packets a frame | Frame delay p50 and p99, ms |
| --- | --- | --- | --- |
| One call of 60, all talking | **1.4-1.5**; 0.8 | 0.34 | 26, 55 |
| 20 calls of four, all talking | **3.2** (2.9-3.6); 1.3 | 1.03 | 9, 20 |
| Two at a time | | 1.12 | 40, 74 |

WebRTC's and Tox's multiples are [from earlier runs](../journal/second-release-figures.md#cpu-beside-the-rivals). In calls of four they were 2.0 and 2.8.

### The fleet

`muster lab run scenarios/fleet_1000.toml --out out` plays 1,000 peers in 250 calls for 100 s. They have 8 changes a second and a split, and then a third and at last all of them lose power.
One run of `b465eb31` kept every promise and bound through 3,258 views, and played 99.96% of the frames.

| ms | p50 | p99 | Worst |
| --- | --- | --- | --- |
| A join | 176 | ‡ | 579 |
| A new key | 64 | 254 | 355 |
| A gap in audio | 0 | 80 | 500, which is the limit |

`fleet.toml`, with 6,000 peers on 80 virtual hosts of four cores, **breaks `time` and `progress`.** In three runs of `f8d61bbc` the median wait was 266 to 293 ms.
In each, the worst host had 60% of its processor time stolen. [The journal](../journal/where-the-time-goes.md) says where the time goes.

### At rest

`checks/devices/battery.py MUSTER one listening` runs four peers with ALSA's null device and no page. The figures are the median peer's,
in six runs of 5 s on two cores, at `1b46e04f` and beside 0.7.0. Whoever leads a channel costs two to three times as much. No battery or real sound card was measured.

It wakes 11 times a second on a silent channel and 117 times while it listens, where 0.7.0 woke 10 and 168 times.

Sixteen silent channels took **0.90%** and 26 wakes, against a target of 0.5%, in one run on a busy machine at `1d3c5d15`.

## Simulated links

`muster lab sim scenarios/NAME.toml --out out --seed N`, at `503a2601` on seeds 101 to 108. The first two have `--computing 1`, are from `6c922e89` on seeds 801 to 808, and meet the p99 on six and four of those. `busy_call` misses its bound on removals. Every run keeps every promise. A bound follows the semicolon.

| Scenario | Seeds that meet every bound | On the air p99, ms | Longest gap, ms |
| --- | --- | --- | --- |
| `busy_call` | **0** | 221 (203-306); 225 | 80 (80-100); 300 |
| `leader_lost` | **4** | 299 (261-330); 300 | 80 (80-80); 300 |
| `split_33_27` | **2** | 647 (476-727) | 160 (140-240); 300 |

The 27 of `split_33_27` are back after **418 ms** at worst (up to 479; bound 400). Its p99 is the newcomer whom they had refused.

## Simulated wireless networks

The same, for `scenarios/radio/` and the lab's [model of one](../crates/lab/README.md#radio). `shared_radio` is from `6c922e89`, on seeds 801 to 808. One seed of `two_camps` **breaks promise 5.** Its cause has since been mended.
Six seeds of `radio_split` miss its 600 ms for a return.

| Scenario | Seeds that meet every bound | On the air p99, ms | Air, % | Longest gap, ms |
| --- | --- | --- | --- | --- |
| `shared_radio` | **0** | **412** (340-490); 330 | **46** (45-49); 40 | 160 (120-180); 300 |
| `camp` | **0** | **903** (647-1,254); 800 | **55** (51-59); 45 | 120 (120-180); 300 |
| `long_range` | **7** | 710 (541-968); 900 | 41 (40-42); 45 | 120 (120-200); 400 |
| `no_multicast` | 8 | 430 (370-686); 800 | 43 (41-45); 60 | 100 (60-120); 300 |
| `radio_split` | **2** | 852 (597-1,228) | 17 (17-23); 25 | 120 (80-180); 300 |
| `two_camps` | **7** | 623 (421-1,677); 1,200 | 19 (18-21); 25 | 160 (120-540); 400 |

These are from `82d97c1e`, on seeds 1 to 8, and keep every promise. `quiet_radio` misses its 1,000 ms for the slowest on the air, and `radio_storm` its bounds on joins.

| Scenario | Seeds that meet every bound | On the air p99, ms | Air, % | Longest gap, ms |
| --- | --- | --- | --- | --- |
| `multicast_fails` | 8 | 310 (229-491); 900 | 17 (16-18); 20 | 320 (320-400); 440 |
| `quiet_radio` | **5** | 775 (416-2,344) | 7 (6-8) | 80 (60-140) |
| `radio_storm` | **6** | 810 (663-1,227) | 67 (66-67); 68 | 240 (240-320); 400 |

In `scenarios/teams_adrift.toml`, teams of four crash and drift apart, and people take a second to tap Regroup. The same eight seeds keep every promise.
Somebody in reach goes unheard (`mute_ms`) for 2.5 s at p99 (2.2-4.4), where **two seeds miss the bound of 3 s,** and for 3.2 s at worst (2.4-5.9), where **one misses that of 5 s.**

## In the field

`muster lab sim scenarios/field/NAME.toml --out out --seed N`, on seeds 601 to 608, at `efb8764b`. Each file says what it plays. `783b1573` is 0.3.0, on seeds 201 to 204.

| Scenario | Seeds that keep every promise | And meet every bound | On the air p99, ms | The same, 0.3.0 | Longest gap, ms |
| --- | --- | --- | --- | --- | --- |
| `backhaul_storm` | **6** | **6** | 725 (538-1,712); 1,500 | 15,193 | 120 (60-880); 400 |
| With a quarter less backhaul | **4** | **3** | **1,859** (1,113-2,905); 1,500 | | **500** (140-1,900); 400 |
| With a quarter more | 8 | 8 | 865 (511-1,373); 1,500 | | 130 (60-340); 400 |
| With 20 members, of whom 8 restart | **6** | **2** | 1,434 (1,098-1,974); 1,500 | | 380 (200-620); 400 |
| With 12, of whom 4 restart | 8 | 8 | 476 (378-730); 1,500 | | 80 (60-160); 400 |
| `dishes` | **6** | **0** | **2,932** (1,649-5,016); 1,500 | 3,782 | 240 (220-1,260); 400 |
| `dispatcher` | 8 | 8 | 393 (379-818); 1,000 | 5,464 | 70 (60-200); 400 |
| `swarm` | 8 | **6** | 1,173 (1,058-1,534); 1,200 | 1,942 | 200 (80-280); 400 |
| `swarm_wider` | 8 | **5** | 1,111 (925-1,457); 1,200 | 20,815 | 220 (120-400); 400 |

`dishes` also takes **34%** of the air, against a bound of 30, and plays **97.4%** of its frames, against 98. One run of it with real processes, in a development build, kept every promise:
its p99 was **2,521** ms, its longest gap 240 ms, and it took **35%** of the air.

With real processes on 32 idle cores, `five_hundred_mobile` ran on seeds 4311 to 4313 at `f3677a9a`. It took 1.5 to 1.7 s to be on the air at p50, and **4.2 to 5.5 s** at p99.
**Two runs broke promise 5,** with gaps of 600 and 1,480 ms, and in one run a member did not hear a newcomer for **10.9 s**. Only **70 to 82%** of the frames were played.
| System | Audio in a packet | % of the air, 8 members | 32 members | Largest call | % of the air then |
| --- | --- | --- | --- | --- | --- |
| Muster, with multicast | Its own choice | 6 | ‡ | ‡, the most tried | 11 |
| Muster, with none | Its own choice, up to 120 ms | 12 | ‡ | ‡, on every seed | 71 |
| Mumble 1.3.4 | 20 ms | 19 | 77 | 41 | 99 |
| | 60 ms | 8 | ‡ | ‡ | 100 |
| WebRTC mesh, str0m 0.26 | 20 ms | 19 | 98 | 32 | 98 |
| | 60 ms | 8 | ‡ | ‡ | 99 |
| Tox 0.2.18 | 20 ms | 52 | | 17 to 19 | 93 to 97 |
| | 60 ms | 31 | | ‡ | 96 to 100 |

Muster plays the scenario of `bench/airtime.py` in the simulator, with 25 ms of delay, 10 of jitter and 1% loss, and 5% more for multicast. Turns to talk change
about every 5 s for 30 s. A size fits if every promise holds and 97% of the frames are played, on seeds 101 to 103. Without multicast a larger call
[can fill the network](../docs/reference/known-issues.md) and **break promise 5,** so from 60 members up it is judged on seeds 101 to 112:

| Members, without multicast | 60 | 72 | 80 | 81 |
| --- | --- | --- | --- | --- |
| Seeds of 12 that fit | 12 | **11** | **9** | **9** |
| Longest gap of all, ms | 300 | **740** | **1,840** | **11,660**, to the end of the run |

The rivals' packets were [counted on loopback and priced](../bench/README.md#the-rivals-on-the-air) for the second release, which flatters them.
