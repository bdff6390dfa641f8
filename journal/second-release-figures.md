# The second release's figures

Area: speed. Status: measured.

These stood in the manual of `8284b24`, and were measured at several commits on the way to it. They are kept as they were
written: "the release" is the first, `09203b5`, and "today" means then. [Performance](../docs/reference/performance.md) has the latest.

Figures come from a release build on a 32-core AMD EPYC virtual machine (2.6 GHz, Linux). Compare them
only within one table. [The report](../crates/lab/README.md#the-report) defines each, and
[another entry](earlier-figures.md) keeps those of earlier commits.

## Radio scenarios

Each file in `scenarios/radio` is played with `muster lab sim FILE --out DIR --seed N`, on the lab's [model of a radio](../crates/lab/README.md#radio).
Cells are the median and range at `b31411b`, then the scenario's bound. Seeds count from 1.
**`shared_radio` meets every bound on about half of its seeds, and `camp` on none.**
Under [the release](radio-baseline.md) none of these calls worked, and
[the journal](the-cost-of-a-change.md) says where the air goes.

| Scenario | Seeds | Keep every promise | And every bound | On the air p99, ms | Air, % | Longest gap, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `shared_radio` | 40 | 40 | 21 | 443 (367-902); 500 | 49.8 (47-52); 50 | 120 (80-260) |
| `camp` | 8 | 8 | 0 | 766 (534-1,183); 800 | **50** (48-52); 45 | 100 (80-120) |
| `long_range` | 8 | 6 | 6 | 777 (417-2,126); 900 | 42 (41-44); 45 | 120 (100-700) |
| `multicast_fails` | 8 | 8 | 8 | 315 (210-569); 900 | 17 (17-19); 20 | 240 (140-240) |
| `no_multicast` | 8 | 7 | 7 | 498 (375-778); 800 | 46 (44-51); 60 | 110 (60-640) |
| `quiet_radio` | 8 | 8 | 8 | 569 (534-613); 1,000 | 7 (6-7) | 80 (20-100) |
| `radio_split` | 8 | 8 | 8 | 1,028 (979-1,346); 2,200 | 19 (18-20); 25 | 100 (80-160) |
| `radio_storm` | 8 | 8 | 6 | 660 (640-900) | 65 (64-66); 68 | 320 (240-360) |
| `two_camps` | 8 | 8 | 8 | 611 (438-1,030); 1,200 | 19 (18-19); 25 | 160 (80-320) |

A gap counts the frames that miss their deadline. The report's `silence_ms` is what a listener without a buffer
would hear, and is longer.

With real processes (`muster lab run`, `d22c1d4`, seeds 7401 to 7403), `shared_radio` keeps every promise, is on the air in
474 ms at p99 (454-607), uses 49% of the air (49-51) and plays 99.7%. **Only one seed meets every bound**: one misses
on-air p99 and the air, and [another](against-the-release.md#shared_radio) removal and drop p99.

## The fleet

One run each at `73e97ac`, on 16 virtual machines of 8 cores with packets of 1,500 bytes.

| Scenario | Result |
| --- | --- |
| `fleet`, 6,000 peers | Its calls did not form. Every host's cores were full |
| `hosts/fleet_2000` | On the air in 220 ms at p50 and 1,087 at p99, with 99.95% played. Gaps of up to 820 ms as the region came back broke promise 5. The other promises held |

Since then a peer wakes less and sends a third fewer packets in these calls, but **`fleet` has not been run on separate
hosts again, and is not known to form on 16**. On one machine of 32 cores, with three runs each:

| Scenario | Commit | CPU µs a frame | Packets a frame | On the air p99, ms | Promises |
| --- | --- | --- | --- | --- | --- |
| `hosts/fleet_600`, cut to 7 s, with a split of 1 s | `b11a66a` | 69 to 76 | 0.68 | 258 to 373 | Held |
| `hosts/fleet_2000`, cut to 25 s, with a split of 10 s | `339444e` | 90 to 104 | 0.75 | 5,800 to 10,400 | Broken: 323 to 744 violations, with gaps of up to 4.7 s |
| The same. One run did not end in 75 s | Release | 117, 125 | 1.98 | 7,200, 16,200 | Broken: 927 and 2,140 violations |

The second is 62 peers to a core, as `fleet` on 12 hosts would be. That is too many.

## The largest call on one radio

Two people talk, at 32 kbit/s each, on the Wi-Fi of `radio/shared_radio`. There a packet costs
200 µs, plus its bits at 24 Mbit/s, or at 6 for a multicast.

```sh
cargo build --release && bench/rivals/build.sh && sudo bench/airtime.py
```

| System | Audio in a packet | % of the air, 8 members | 32 members | Largest call | % of the air then |
| --- | --- | --- | --- | --- | --- |
| **Muster, with multicast** | Its own choice | 6 | 7 | **128**, its limit | 10 |
| **Muster, with none** | Its own choice, up to 120 ms | 12 | 52 | **81** | 74 |
| Mumble 1.3.4 | 20 ms | 19 | 77 | 41 | 99 |
| | 60 ms | 8 | 32 | 100 | 100 |
| WebRTC mesh, str0m 0.26 | 20 ms | 19 | 98 | 32 | 98 |
| | 60 ms | 8 | 52 | 50 | 99 |
| Tox 0.2.18 | 20 ms | 52 | | 17 to 19 | 93 to 97 |
| | 60 ms | 31 | | 34 | 96 to 100 |

The aim was 128, and twice the best rival. Muster reaches 128, which is three times the best rival at
20 ms and **1.3 times Mumble at 60 ms**. With no multicast, Mumble at 60 ms carries more than Muster.
Mumble needs a server, which can hear the call.

**The rivals'** packets are [counted on loopback and priced](../bench/README.md#the-rivals-on-the-air), which flatters them.

**Muster** runs in `muster lab sim`, with 25 ms of delay, 10 of jitter and 1% loss, and 5% more for
multicast. The call forms on the radio, and then turns to talk change about every 5 s for 30 s. It
fits if every promise holds and 97% of the frames are played, on each of three seeds. The row is the
seed that played least. [The journal](rivals-on-the-air.md) has the sizes that failed.

## Against the last release

Off the radio, `d22c1d4` sends a fifth of the packets of the release, `09203b5`, and plays more frames, but **is slower in
every time below**. It misses three bounds that the release meets (in bold): both of `busy_call`'s on every seed, and `leader_lost`'s on two.
The two took turns on an idle machine, with real processes, each under its own lab. No run broke a promise.
Cells are the median and range of seeds 7401 to 7403, and [the journal](against-the-release.md) has every run.

```sh
muster lab run scenarios/busy_call.toml --out out --seed 7401    # and the others
```

| Scenario | Figure | Today's bound | Release | `d22c1d4` |
| --- | --- | --- | --- | --- |
| `busy_call` | On the air p50, ms | 220 | 205 (204-206) | **227** (221-232) |
| | On the air p99, ms | 320 | 293 (284-296) | **407** (401-407) |
| | Removal p99, ms | 400 | 246 (226-268) | 368 (357-374) |
| | Drop p99, ms | 2,600 | 2,309 (2,279-2,339) | 2,482 (2,393-2,506) |
| | Frame delay p99, ms | 120 | 64 (62-65) | 109 (108-113) |
| | Played, % | 97 | 99.38 (99.34-99.38) | 99.96 (99.94-99.97) |
| | Packets a frame | | 8.86 (8.81-8.93) | 1.80 (1.79-1.84) |
| | Bytes a frame | 850 | 1,727 (1,704-1,733) | 616 (614-630) |
| | Busiest uplink, Mbit/s | 15 | 34.3 (33.9-34.4) | 12.1 (12.0-12.2) |
| `leader_lost` | On the air p50, ms | | 204 (204-205) | 218 (215-223) |
| | On the air p99, ms | 500 | 437 (405-443) | **503** (465-637) |
| | Removal p99, ms | 1,200 | 372 (366-408) | 510 (503-613) |
| | Drop p99, ms | | 2,237 (2,223-2,243) | 2,358 (2,316-2,622) |
| | Packets a frame | | 7.60 (7.58-7.81) | 1.62 (1.61-1.63) |

`full_call` was last played at full length at `73e97ac`, on seeds 7301 to 7303. The next section has later, shorter runs.

| Scenario | Figure | Bound | Release | `73e97ac` |
| --- | --- | --- | --- | --- |
| `full_call` | CPU µs a frame | | 6.7 (6.6-7.0) | 7.5 (7.1-7.6) |
| | The same, in [floors](#cpu-beside-the-rivals) | | 0.97 (0.90-0.98) | 1.12 (1.03-1.13) |
| | Packets a frame | 0.35 | 0.29 | 0.26 |
| | Frame delay p99, ms | 60 | 38 (37-38) | **79** |
| | PSS p50, MB | 4 | 2.0 | 2.1 (2.1-2.2) |

## CPU, beside the rivals

Everybody sends 80 bytes every 20 ms on loopback, one process for each member: one call of 60
(`full_call`), or a hundred calls of four (`many_small_calls`). The *floor* is a bare UDP mesh with no
cryptography. WebRTC is a mesh on str0m 0.26 at its leanest, and Tox has its codec stubbed out. Cells
are medians of three runs, for one frame reaching one listener.

```sh
cargo build --release && bench/rivals/build.sh && sudo bench/compare.py --seed 821
```

| | Floors | CPU µs | Packets | Bytes | Delay p99, ms | PSS MB |
| --- | --- | --- | --- | --- | --- | --- |
| UDP, 60 | 1 | 7.7 | 1 | 136 | 20 | |
| WebRTC, 60 | 3.29 | 21.8 | 1.02 | 142 | 21 | 5.4 |
| Tox, 60 | 3.30 | 25.3 | 2.33 | 345 | 94 | 5.2 |
| UDP, 4 | 1 | 20.7 | 1 | 136 | 19 | |
| WebRTC, 4 | 1.96 | 40.3 | 1.02 | 142 | 21 | 0.8 |
| Tox, 4 | 2.76 | 54.5 | 2.77 | 477 | 33 | 2.4 |

The rivals' rows are from earlier runs. Muster's are below: the release and `339444e` took turns on a machine that ran
nothing else, for 6 s each on seeds 8101 to 8103, with a floor after each run. Cells are the median and range.
**Muster misses both CPU targets, and costs more than the release when everybody talks.** Its silent leader is at its target, not safely under it.

| | Target | Release | `339444e` |
| --- | --- | --- | --- |
| Floors, at 60 | 0.8 | 0.98 (0.93-0.99) | **1.28** (1.25-1.33) |
| Packets a frame | 0.35 | 0.29 | 0.34 |
| Frame delay p99, ms | 60 | 38 | 55 |
| PSS MB | 4 | 1.9 | 2.1 |
| Floors, in fours | 1.3 | 2.05 (2.03-2.10) | **2.81** (2.60-2.81) |
| Frame delay p99, ms | 30 | 20 | 20 |
| PSS MB | 3 | 0.8 | 1.1 |
| A silent call of 60: its busiest peer, % of a core | 1 | 1.8 (1.5-1.9) | **1.1** (0.9-1.2) |
| Its median peer | | 0.58 (0.51-0.66) | 0.20 (0.16-0.20) |

[The journal](wakes.md#after-the-redesign-for-radios) says where the time goes.

## Voice

Real Opus frames cross simulated links of 25 ms, with 10 ms of jitter and 1% loss, while everybody talks. Sound cards
would add 40 to 50 ms. STOI is intelligibility, where 1 is perfect. [The benchmarks](../bench/README.md) have
the method, and the other measurements.

| `bench/voice/simulated.py` | Mouth to ear p50, ms | p95 | STOI | Longest gap, ms |
| --- | --- | --- | --- | --- |
| 2 people | 88 | 93 | 0.985 | 10 |
| 3 people | 107 | 117 | 0.983 | 60 |
| 60 people | 130 | 174 | 0.974 | 60 |
| 50 people, `rekey_storm` | 129 | 177 | 0.978 | 60 |
| 2 people, 10% loss | 93 | 124 | 0.973 | 40 |
| 3 people, 10% loss | 173 | 183 | 0.971 | 120 |
| 3 people, 10% loss in runs of 3 | 167 | 227 | 0.920 | 270 |

With real processes on loopback (`processes.py`, three runs on a busy machine), sound took 55 to 61 ms from pipe to pipe
between 2, and 105 to 114 among 60. A listener among 60 took 7.8% of a core, in one run. All are at `d22c1d4`.
Release 0.1.0 took 51 to 59 ms among 60, and 86 ms for 3 people at 10% loss:
[bundles cost the difference](jitter-buffer.md#why-bundles-doubled-the-delay-under-loss).
