# Earlier figures

Area: speed. Status: measured.

These runs stood in the manual until it was cut to size. Unless a section names another commit, they were
made before the radio design (one hub, multicast, bundles, one congestion controller), on the way to the release
`09203b5`. They are kept as they were written, so "today" and "still" mean then. Unless they say otherwise, they come from
a release build on a 32-core AMD EPYC virtual machine, and a cell is the median of three runs and then their range.
[The second release's figures](second-release-figures.md) come after these, and [Performance](../docs/reference/performance.md) has the latest.

## Time to be on the air

Real processes, with the checker on, over links of 25 ms one way, 10 ms of jitter and 1% loss. Each
run plays the first six scenarios of the long table at once, and then the last three at once, with no
warm-up. Muster is commit `e375d1e`. The baseline, `c6a225d`, ran alternately with it, on the same three
new seeds. A soak and one simulation ran beside them, on under two cores.

```sh
cargo build --release && bench/on_air.py --seed 9501    # --muster PATH for another build
```

The clock starts at the join step, in a process that is already running. Launching one adds about
21 ms. A gap counts frames that miss their deadline, which is 150 ms plus twice the link's delay and
jitter, so a shorter stall is not in it. The report defines each figure.

| | scenario | target | Muster | baseline |
| --- | --- | --- | --- | --- |
| on the air, p99 | `busy_call` | 500 ms | 271-288 | 1,024-1,654 |
| the same, losing the leader every 6 s | `leader_lost` | 1,200 ms | 388-449 | 623-652 |
| the same, on 1 Mbit/s uplinks | `thin_links` | 1,500 ms | 952-1,037 | never forms |
| new key in use, p99 | `busy_call` | 300 ms | 107-197 | 3,480-7,649 |
| a leaver's key out of use, p99 | `busy_call` | 400 ms | 223-296 | 7,635-8,736 |
| longest gap in a join storm | `rekey_storm` | 120 ms | 40-60 | 40-60 |
| longest gap with crashes and splits | five¹ | 300 ms | 20-160 | 40-1,240 |
| frames played on 1 Mbit/s uplinks | `thin_links` | 95% | 99.5-99.7 | never forms |

¹ `busy_call`, `leader_lost`, `restarts`, `leader_dies` and `split_33_27`. Cells here are the range
of all runs. The targets for [CPU](#cpu-beside-the-rivals) are missed, and those for
[memory](#memory) are met.

Muster held every promise in all 27 runs, and every bound but one. The baseline broke the promise of time
in each run of `busy_call`.

- **`small_calls` had a false eviction in one run of three**, as it does in about a third of simulated
  seeds. In those, a rightful drop is being voted on when a second fault freezes the call, and must be
  finished after its subject is back. [The journal](search-keys-and-leaders.md) has the options.
- **`thin_links` has less room than it shows.** Its p99 is its slowest wait, and one run on a
  loaded machine, at `5be21b5`, took 1,598 ms.
- **A busy call of 60 leans on its leader**, who sends 35 Mbit/s in `busy_call` if it can. On less, members
  spread the views, and joins take two or three times as long. Transport
  has what thin uplinks carry.

![Time to be on the air, p99](plots/on-air.svg)

|  | on the air p99 | p50 | rekey p99 | remove p99 | drop p99 | gap max | played % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Muster, busy_call | 273 (271-288) | 195 (192-196) | 131 (107-197) | 273 (223-296) | 2300 (2269-2326) | 60 | 99.4 (99.3-99.4) |
| baseline, busy_call | 1568 (1024-1654) | 203 (202-204) | 7303 (3480-7649) | 7707 (7635-8736) | 9307 (9241-11155) | 700 (580-1240) | 99.0 (98.9-99.0) |
| Muster, leader_lost | 414 (388-449) | 196 (194-197) | 213 (211-217) | 385 (348-399) | 2237 (2230-2278) | 40 (20-60) | 99.4 |
| baseline, leader_lost | 632 (623-652) | 206 (204-206) | 471 (461-474) | 615 (605-685) | 2305 (2283-2356) | 40 (40-100) | 99.0 |
| Muster, thin_links | 1035 (952-1037) | 557 (548-572) | 302 (302-313) | 866 (795-877) | 2839 (2766-3000) | 200 (160-240) | 99.7 (99.5-99.7) |
| Muster, small_calls | 612 (595-652) | 181 (180-183) | 66 | 554 (553-600) | 2378 (2237-3785) | 40 | 99.2 |
| baseline, small_calls | 1163 (1128-1371) | 181 (180-182) | 486 (385-500) | 976 (660-1156) | 4729 (2833-5283) | 180 (40-400) | 99.0 |
| Muster, two_people | 178 (165-189) | 168 (163-176) | 57 (57-60) | 165 (162-169) |  | 20 | 99.1 (99.0-99.2) |
| baseline, two_people | 186 (165-191) | 163 (150-173) | 57 (56-62) | 171 (168-172) |  | 20 | 98.8 (98.8-99.1) |
| Muster, restarts | 324 (324-333) | 287 (283-298) | 64 (63-235) | 149 (146-150) |  | 40 (20-60) | 99.2 |
| baseline, restarts | 350 (345-383) | 281 (260-285) | 61 (61-64) | 148 (147-150) |  | 40 | 99.0 (98.9-99.0) |
| Muster, rekey_storm | 191 (186-192) | 175 (175-184) | 68 (66-70) | 191 (189-192) |  | 60 (40-60) | 99.7 |
| baseline, rekey_storm | 202 (201-204) | 189 (181-190) | 68 (67-69) | 193 (193-194) |  | 60 (40-60) | 99.0 |
| Muster, leader_dies | 443 (439-461) | 424 (382-447) | 268 (258-342) |  | 2201 (2190-2213) | 60 (60-160) | 99.7 |
| baseline, leader_dies | 658 (633-675) | 588 (586-598) | 539 (516-546) |  | 2186 (2173-2189) | 60 | 99.0 |
| Muster, split_33_27 | 466 (415-532) | 256 (255-261) | 166 (148-177) | 320 (312-355) | 2098 (1837-2120) | 140 (80-160) | 99.7 |
| baseline, split_33_27 | 529 (478-581) | 262 (258-293) | 133 (82-134) | 1055 (1050-1096) | 2179 (2178-2179) | 60 | 99.0 |

- The baseline has shorter gaps and rekeys in `split_33_27`.
- Removals take longer than the 400 ms of `busy_call` in `small_calls` and `thin_links`.
- A member that vanishes is dropped only after it has been silent for a while, which "drop" includes.

### Where the time goes

The median time from asking until the view that seats the peer is proposed, chosen by a quorum, and
saved by that peer. Only waits that needed a new seat count.

|  | proposed | chosen | saved |
| --- | --- | --- | --- |
| `two_people` | 27 (27-35) | 85 (83-91) | 124 (116-127) |
| `rekey_storm` | 30 (30-31) | 90 (89-91) | 129 (129-134) |
| `busy_call` | 49 (48-51) | 111 (111-114) | 151 (150-153) |
| `thin_links` | 40 | 236 (233-236) | 410 (409-439) |
| baseline, `busy_call` | 51 (50-56) | 115 (114-117) | 153 (152-155) |

In `two_people` and `rekey_storm` these are the hops and little else: one to ask, two to vote, and
one to tell the joiner. About 45 ms more pass until frames have been heard both ways. In `busy_call`
the first stage is 20 ms longer.
[The journal](on-the-air.md) has every run.

## CPU, beside the rivals

Everybody sends 80 bytes every 20 ms on loopback, one process for each member. "60" is one call of
60 (`full_call`), and "4" is a hundred calls of four (`many_small_calls`). The floor is a bare UDP
mesh that wakes every 20 ms, with no cryptography and no protocol.

```sh
cargo build --release && bench/rivals/build.sh && sudo bench/compare.py --seed 821
```

| | floors | CPU µs a frame | packets | bytes | delay p99 ms | PSS MB |
| --- | --- | --- | --- | --- | --- | --- |
| UDP, 60 | 1 | 7.7 (6.0-8.2) | 1 | 136 | 20 | |
| Muster, 60 | 0.95 (0.91-0.98) | 7.0 (5.9-7.8) | 0.29 | 120 | 37 (37-38) | 1.8 |
| WebRTC, 60 | 3.29 (2.83-3.46) | 21.8 (19.7-28.5) | 1.02 | 142 | 21 | 5.4 |
| Tox, 60 | 3.30 (3.29-4.23) | 25.3 (25.3-27.2) | 2.33 | 345 | 94 (90-102) | 5.2 |
| `fb5c5c1`, 60 | 1.12 (1.12-1.28) | 7.9 (7.1-8.8) | 0.29 | 120 | 38 (37-38) | 1.9 |
| UDP, 4 | 1 | 20.7 (19.7-23.7) | 1 | 136 | 19 | |
| Muster, 4 | 1.94 (1.69-2.00) | 40.1 (39.3-40.1) | 1 | 159 | 20 | 0.8 |
| WebRTC, 4 | 1.96 (1.67-2.04) | 40.3 (39.6-40.5) | 1.02 | 142 | 21 (19-21) | 0.8 |
| Tox, 4 | 2.76 (2.25-2.94) | 54.5 (53.4-60.7) | 2.77 | 477 | 33 (19-43) | 2.4 |
| `fb5c5c1`, 4 | 2.24 (2.20-2.37) | 46.0 (40.9-48.1) | 1 | 159 | 20 | 0.8 |

![CPU for each frame, in floors](plots/rivals.svg)

Muster is commit `e84bc95`. `fb5c5c1` is Muster before it fetched a wake's state ahead, run alternately
with it and against floors of its own. The baseline, `c6a225d`, took 7.1 and 4.8 floors in an earlier
run. WebRTC is a mesh on str0m 0.26 at its leanest, and Tox has its codec and `mlock` calls stubbed
out. Both wake every 20 ms. Muster's figure includes the lab's recording, about 4% at 60. The virtual
machine ran nothing else, but its host had other guests, and the floor itself moved by over a third.

**Both targets are missed.** At 60 the target is 0.8 floors. Muster takes 0.95, under a third of the
best rival. In fours the target is 1.3. Muster takes 1.94, the same as WebRTC. The delay bounds, 60 and
30 ms, hold.

A talking peer already wakes only on its own beat, with three system calls, and nearly half of its
time is the kernel's. In fours that half is about one floor by itself. The other half is spread thinly
over two decryptions, map lookups and allocations, all run from cold after each sleep. At 60 the
largest cost is sending, and a fifth of the packets are heartbeats and reports. Slower heartbeats would
find the dead later. [The journal](wakes.md) has the profiles, and what was tried.

## What one device pays

`bench/sizes.py` runs about 128 plain `muster` processes, in calls of each size. The dispatcher
listens to ten calls of eight others. This ran at commit `e84bc95`, on a machine shared with other
work, at a load of 5 to 24. CPU is the median peer's percentage of a core, with the busiest peer's
after the slash.

| members | silent | two talk | all talk | PSS MB, all talking |
| --- | --- | --- | --- | --- |
| 4 | 0.28 / 0.35 | 1.1 / 1.7 | 0.78 / 1.3 | 1.2 |
| 8 | 0.20 / 0.26 | 0.88 / 2.4 | 0.98 / 1.6 | 1.3 |
| 16 | 0.38 / 0.75 | 1.1 / 3.6 | 1.2 / 1.8 | 1.5 |
| 32 | 0.53 / 1.2 | 1.2 / 6.0 | 1.7 / 2.3 | 1.8 |
| 60 | 0.59 / 2.0 | 1.4 / 10 | 2.3 / 3.3 | 2.5 |
| 128 | 0.79 / 2.3 | 1.6 / 18 | 3.5 / 4.3 | 3.9 |
| dispatcher | 2.0 | 3.7 | 4.7 | 3.6 |

No CPU figure's worst run was more than 50% above its median. On a machine that ran nothing else, the
rows for 60 and the dispatcher were 15 to 40% lower.

- A silent call costs a member under 1% of a core, as it should. **The leader misses that** from 32
  members up: at 60 it takes 1.6% (1.6-2.0) on the idle machine. It sends 655 heartbeats a second, so
  that its death is soon noticed. Over half of its time goes to delivering those and waking their
  readers, which a sender pays for only on loopback.
- A silent call is within its traffic targets. A member sends 16 kbit/s in a call of 4, 18 in a call
  of 8 (target 20) and 87 at 60 (100), where the leader sends 317 (400). These are one run of 10 s,
  with IPv4 and UDP headers, summed from `strace -f -v -e trace=sendmmsg`.
- With two talkers, each sends straight to everybody. On loopback the sender also pays for waking
  every listener.
- A listener who hears four or more talkers, over all its calls, reads twice in 20 ms and not for
  every datagram. So the dispatcher pays little more for 80 talkers than for 20, and a frame may wait
  10 ms.

### Memory

The targets, 4 MB at 60 and 3 MB in fours, are met. PSS divides the program's shared pages among the
peers of a host, for the rivals too. A device that runs one peer holds all of those pages itself.

## Other waits

`bench/waits.py`, on loopback, at commit `e84bc95`, at a load of 6 to 12. Milliseconds.

| | call of 4 | call of 60 |
| --- | --- | --- |
| `call` on a new home, to the ticket | 10 (9-12) | |
| `join` on a new home, to the saved view | 16 (11-16) | 31 (28-32) |
| `status` | 3.2 (3.2-3.3) | 4.1 (3.9-4.1) |
| `invite` | 3.1 (3.1-3.6) | 3.2 (3.1-3.2) |
| `leave`, until it is recorded | 70 (68-70) | 83 (81-85) |

| | `two_people` | `full_call`: 2.7 million frames |
| --- | --- | --- |
| `lab check` | 8 (8-9) | 143 (142-146) |
| `lab sim` | 24 (19-27) | 7,100 (6,200-8,300) |

The simulator is the longest wait. It really decrypts every frame, for every peer of the call.

## The fleet

The hosts here were virtual machines (AMD EPYC, 4 cores each) with tunnelled networking and
1,500-byte packets. The tunnels ran on the hosts' own cores, and speeds vary from host to host. Each
cell is one run on a new seed, at commit `e84bc95`. Every host ran about 75 peers, dealt in turn so that
calls span hosts, and one more host directed.

```sh
muster lab run scenarios/fleet.toml --out out --hosts HOST,HOST,.. --host-index N --spare-first
```

The smaller sizes are in `scenarios/hosts`. **All six runs held every promise and every bound**, with
no false eviction. Times are p50 / p99 / max in ms; CPU and traffic are for each peer.

| | peers | hosts | on the air | rekey | gap | played | % of a core | packets/s | PSS MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fleet` | 600 | 8 | 180 / 450 / 710 | 61 / 149 / 387 | 20 / 20 / 60 | 99.2% | 0.92 | 227 | 1.3 |
| | 2,000 | 27 | 182 / 355 / 805 | 61 / 129 / 346 | 20 / 20 / 60 | 99.3% | 0.84 | 214 | 1.3 |
| | 6,000¹ | 80 | 184 / 415 / 1,048 | 61 / 147 / 423 | 20 / 20 / 60 | 99.3% | 0.90 | 220 | 1.3 |
| `fleet_all_talking` | 600 | 8 | 186 / 229 / 240 | 58 / 65 / 68 | 20 / 20 / 40 | 99.2% | 0.42 | 146 | 1.0 |
| | 2,000 | 27 | 188 / 250 / 662 | 58 / 66 / 144 | 20 / 20 / 40 | 99.2% | 0.50 | 146 | 1.0 |
| | 6,000 | 80 | 186 / 241 / 629 | 58 / 65 / 70 | 20 / 20 / 40 | 99.2% | 0.47 | 146 | 1.0 |

¹ Its records, and those of the lost host below, were judged by the checker of `078a7f3`. The earlier one
[mistook a restart](real-machines.md#a-process-born-before-it-was-started) in each for a stalled peer.

On one 32-core machine, 2,000 peers of `fleet` held everything too, with a p99 of 485 ms.

A peer's cost is flat from 600 to 6,000. The median peer sends 211 kbit/s in `fleet`, and the busiest
6.4 Mbit/s.

**The aim of twelve 8-core hosts is missed for `fleet`.** Its peers alone use 54 cores on average, the
tunnels take more, and the heal is a peak on top. On 24 such hosts, at `e375d1e`, it **broke `time`**
with 76 gaps of up to 1.7 s, and its p99 was 1,243 ms. All fell within 2 s of the heal, and all involved
the peers of one host. `fleet_all_talking` held everything on twelve, with a p99 of 250 ms.
[The journal](real-machines.md) lists every run.

### The slowest 1%

In `fleet`, the slowest 65 of 6,471 waits took 415 to 1,048 ms. The worst ten were all in calls of 40 or
more, and nine began within half a second of the heal, when 800 peers return together.

| p99, ms | `crew`, 4-5 | `squad`, 7-12 | `sector`, 15-30 | `net`, 40-60 |
| --- | --- | --- | --- | --- |
| on the air | 371 | 365 | 414 | 759 |
| rekey | 121 | 152 | 164 | 191 |

Some of that tail is the hosts'. The simulator, in which computing takes no time, gave a p99 of 277 ms
for the whole fleet and held every promise. That run took 42 minutes and 3.6 GB. After the heal one
member went on using a leaver's key for 5.6 s, for a reason that was not traced.

### A host lost at the peak

One host of `fleet`, with 75 peers, lost power 0.6 s after the heal and came back 10 s later. Every
promise and bound held, and nobody was falsely evicted. On the air took 186 / 482 / 776 ms, and the
longest gap was 100 ms. Nine of the ten slowest waits were that host's peers, which all started at once.

### Ten times the fleet

This is arithmetic from the figures above, for 60,000 people in 15,000 calls of the same sizes.

| | 6,000 | 60,000 |
| --- | --- | --- |
| One device | 0.9% of a core, 220 packets/s | the same: calls share nothing, and no device knows of any but its own |
| The network | 1.3 million packets/s, 1.5 Gbit/s | 13 million packets/s, 15 Gbit/s |
| Views | 132 a second | 1,320 a second, with no common leader, log or disk |
| A lab's hosts | 80 of 4 cores | 800 |
| The lab's director | one thread, under one core | several cores, so it must be divided by call |
| Records | 0.6 GB | 6 GB, all read into one machine's memory |
| The simulator | 42 minutes | 7 hours, unless divided |

Muster itself needs nothing new. The lab does: it gives each peer of the whole run its own port below
16,384, and would have to number them by host. The risk in the field is a shared link, since peers
send more packets when paths are in trouble: in the simulator, 1.6 times as many at 35% loss and 1.8
times with 300 ms of jitter. Such a link needs that much room to recover from a burst.

## Real machines

`scenarios/hosts/call_of_60.toml` is a call of 60 with four changes a second. It was played on four
hosts, with the faults made from outside, and the records were checked together. The hosts were
4-core virtual machines with tunnelled networking and 1,500-byte packets. A power loss killed the
processes and dropped the disk's unsynced writes. The lab's page has the
recipes.

```sh
bench/silences.py A,B,C,D 62 &     # dates a cut
muster lab run scenarios/hosts/call_of_60.toml --out out --homes DISK \
    --hosts A,B,C,D --host-index N --place 27-43/44-59/0-13/14-26
muster lab check out --outside scenarios/hosts/cut_33_27.outside.toml
```

For the power losses use `--place 14-26/0-13/27-43/44-59`, which puts the leader on the second host,
and add `--resume` when a host is back. One run each, at commit `e375d1e`; times are in ms.

| Fault | Promises | On the air p50 / p99 / max | Longest gap |
| --- | --- | --- | --- |
| 33/27 cut for 12 s | all held | 194 / 9,547 / 9,782¹ | 100 |
| The second host without power for 7 s | all held | 189 / 742 / 1,170 | 40 |
| All four without power for 8 s | all held | 200 / 541 / 542 | 60 |

¹ Churn had left neither side a quorum, so the heal brought everybody back. The lab cannot see a cut from
outside, and did not have the silent talk until the run ended. The three records that were read show
their peers live 0.15 s after the heal.

Nobody was falsely evicted. In the third the call came back by the all-members quorum, under a new key.

Not covered: physical disks and radios, a disk that lies about its syncs, and a host whose records
are lost with it.

## The fault search

```sh
muster lab search --from 0 --seeds 1000      # add --max-peers 12 for about three times the speed
muster lab search --seed 8683 --timeline     # replay one
muster lab search --seeds 100000 --share 3/16 --json 3.json   # one of 16 machines
muster lab search --sum a.json b.json        # add up the --json files of several machines
```

Each seed invents a scenario with calls of up to 60, plays it in the simulator and checks every
promise. `cargo test` runs the small seeds below 100. **The search still finds violations, all of time
or progress.**

At commit `e375d1e`, 200,000 seeds held 2,345,620 views and took about 11 core-hours. Bugs had been
fixed by the first range's failures, and nobody had seen the second. So the second gives the true rate.

| Failure | Seeds 0 to 99,999 | 1,000,000 to 1,099,999 | Size |
| --- | --- | --- | --- |
| `one_view`, `secrecy`, `disk`, `minority`, `integrity`, a crash or a hang | 0 | 0 | |
| `time`, a gap | 14 | 23 | 520 to 1,900 ms; 26 are under 800 |
| `time`, a rekey | 1 | 5 | 2.2 to 2.8 s |
| `progress` | 1 | 4 | waits of 13 s or more, which may be lasting |
| The run stopped too early to judge | 0 | 1 | |

Not all were traced. These causes are known, some from other ranges:

| Cause | Seed |
| --- | --- |
| A drop that was voted before a heal is finished after it, and the return takes over 500 ms | 63901 |
| A merge is slow to seat a peer that the winner has just dropped | 16527 |
| A speaker whose syncs take 250 ms is late to use a newcomer's key | 15598 |
| Two calls share one thin uplink, and each paces as if it were alone | 81413 |
| Every vote is needed under 12% loss, and each failed ballot lengthens the next wait | 59476 |
| A joiner hangs up and forgets the call, is seated all the same, and its vote is then needed. The call is frozen until somebody regroups | 141445 |
| Nobody who is left can make a ticket, and addresses have changed. The lab has no discovery | 173087 |

Seed 199120 is reported as breaking `minority`. Two of its three members did vote, across a split that a
dropped member still bridged, and the checker counts only listed members as bridges.

In the search, simulated people do what a person would have to. They hand over a ticket when no address
works, or a relative has cancelled its tickets, and they accept the other side's bars. Such merges are
not unaided. Former members act, and a third of the calls are channels. Those can still stall, since nobody there
may hand over a ticket: `cargo test` holds them to safety, and plays each again with tickets for the rest.

| Rare path | Seeds that ran it, of 200,000 |
| --- | --- |
| catch-up | 107,976 |
| adoption | 80,900 |
| recount | 75,066 |
| all-members quorum | 65,557 |
| new MLS group | 42,857 |
| regroup | 20,303 |
| jump | 7,784 |
| key lost | 6,243 |
| key borrowed | 2,210 |

[Fifteen planted bugs](simulator-and-search.md#planted-bugs) were each found within 460 seeds.

## Soak

`scenarios/soak.toml` keeps 20 real processes in two calls for an hour, under 2.5 leaves, kills, power
losses, pauses and cuts a second. Eight peers are never killed, so that a leak would show in them.

```sh
muster lab run scenarios/soak.toml --out out & bench/soak.py sample $! out > samples.csv
bench/soak.py summary samples.csv
```

The hour was run at commit `e84bc95`, on a busy 32-core virtual machine at `nice -15`. It had 16,874
views. **Every promise held**, with no false eviction and no gap over 80 ms. Cells are the median and
largest sample, in kB.

| Minutes | Anonymous memory of the eight | Their PSS | Home, all peers |
| --- | --- | --- | --- |
| 0-10 | 2,128 / 2,640 | 2,731 / 3,338 | 64 / 384 |
| 10-20 | 2,328 / 2,784 | 2,988 / 3,562 | 64 / 448 |
| 20-30 | 2,368 / 2,724 | 3,018 / 3,577 | 64 / 384 |
| 30-40 | 2,412 / 2,724 | 3,048 / 3,559 | 64 / 384 |
| 40-50 | 2,448 / 2,812 | 3,146 / 3,652 | 64 / 448 |
| 50-60 | 2,672 / 3,060 | 3,301 / 3,748 | 64 / 448 |

Descriptors stayed at 14 or 15, and disk use is bounded. **Memory is not shown to be flat:** the median's
anonymous part gained 300 kB, or 13%, over the last half hour. It moves in steps of about that size, down
as well as up, which suggests the allocator and not a leak. A longer run would tell.

## The traps, by situation

Situations that break systems of this kind. The tests judge by who hears whom, because the usual
failure is lasting deafness under a healthy list.

```sh
cargo test -p muster-lab --test traps        # whole peers in the simulator
cargo test -p muster-membership --lib        # forged, replayed and mangled input; marked M below
MUSTER_TIMELINE=views cargo test -p muster-lab --test traps blackout -- --nocapture
```

| Situation | Test |
| --- | --- |
| A member leaves, forgets, and asks a laggard to let it in | `a_member_that_left_and_forgot_cannot_vote_a_view_twice` |
| A founder comes back with a disk from when it was alone | `a_founder_with_a_disk_from_when_it_was_alone_makes_no_second_view_two` |
| A wiped device catches up, saves and restarts | `a_wiped_device_is_still_blank_after_it_has_caught_up_and_restarted` |
| An old disk meets only a laggard | `an_old_disk_that_meets_only_a_laggard_stays_off_the_air` |
| A member whose expulsion is chosen rushes another view | M `a_member_whose_expulsion_is_chosen_cannot_skip_the_first_phase`, M `a_leader_whose_expulsion_is_chosen_cannot_use_round_zero`, M `a_leader_whose_expulsion_is_chosen_cannot_name_an_heir` |
| The leader is deaf, or its disk is stalled or full | `a_leader_that_is_heard_but_hears_nobody_is_replaced`, `a_leader_whose_disk_is_stalled_or_full_is_replaced` |
| In a call of three, a hang-up follows a death | `hanging_up_just_after_a_death_does_not_freeze_the_last_member` |
| The leader dies holding the certificate of a leave | `two_of_four_carry_on_when_the_leader_dies_holding_a_leave` |
| An access point reboots | `an_outage_that_hid_everybody_from_everybody_drops_nobody` |
| Old requests, leaves and silence answers are replayed | M `replays_do_nothing_once_their_subject_has_rejoined` |
| People take a minute to vote while views change | `votes_to_expel_add_up_over_a_minute_of_changing_views` |
| Another member finishes a stalled leader's proposal | `a_stalled_leader_gets_the_key_of_its_own_proposal_that_another_finished` |
| A proposal with a Welcome loses | `a_joiner_whose_first_welcome_lost_enters_by_the_winning_one` |
| A commit keeps a member whom the list omits | M `a_key_is_never_used_if_its_commit_keeps_a_member_whom_the_list_omits` |
| The quorum needs a member 3 or 300 views behind | `a_listed_member_that_is_far_behind_catches_up_and_votes` |
| Everybody restarts at once | `a_call_returns_from_a_blackout_under_a_new_key` |
| Two old disks were once the whole call | `two_old_disks_that_were_once_the_whole_call_make_another_and_then_merge` |
| A removed member sends in another's name, or with a huge counter | `a_removed_member_cannot_speak_in_any_name_nor_mute_anybody`, in `muster-media` |
| Copied packets come from another address | `copies_of_packets_from_elsewhere_move_no_stream_and_keep_nobody_alive` |
| A lost tablet is dropped before it can be expelled | `a_lost_tablet_can_be_barred_after_its_drop_and_a_regroup_keeps_the_bar` |
| One of a minority was expelled during the split | `a_former_minority_stops_sending_to_one_who_was_expelled_meanwhile` |
| 24 of 40 hang up; 50 ask to join a call of two | `most_of_a_large_call_can_hang_up_together`, `a_call_of_two_takes_fifty_requests_at_once` |
| The leader of two restarts | `a_call_of_two_recovers_when_its_leader_restarts_without_the_key` |
| An expulsion voids the ticket while 27 are dropped | `twenty_seven_who_were_dropped_return_though_an_expulsion_voided_the_ticket` |
| A minority regroups with an expelled member | `a_minority_that_regrouped_with_an_expelled_member_rejoins_without_it` |
| Each of ten joins is missed by one member | `everybody_hears_everybody_though_one_member_misses_each_of_ten_joins` |
| The old keys have been erased | `audio_outlives_the_erasing_of_the_old_keys` |
| A call shrinks to one | `a_call_that_shrinks_to_one_grows_again` |
| Frames come long before their view | `hundreds_of_frames_that_come_before_their_view_trip_no_limit` |
| A call lasts a day, or thousands of views | `nothing_expires_or_piles_up_in_a_day_with_an_idle_member`, `the_record_stays_bounded_through_thousands_of_views`, M `memory_stops_growing_once_the_history_is_full` |
| Wall clocks are wrong | `clocks_that_are_off_by_minutes_or_a_year_or_say_1970_change_nothing` |
| Joiners die before their Welcome | `newcomers_who_vanish_at_once_leave_no_ghosts_and_freeze_nothing` |
| Two members reach only a third | `two_who_reach_only_a_third_hear_each_other_through_it` |
| The path takes only 1,280 bytes | `sixty_can_join_over_a_path_that_takes_only_1280_bytes` |
| An address changes in mid-sentence | `audio_follows_a_member_that_changes_address_in_mid_sentence` |
| A split lasts an hour | `a_split_that_lasts_an_hour_merges` |
| A laptop sleeps through 20 views | `a_laptop_that_slept_through_twenty_views_wakes_and_hears` |
| One link flaps, or loses 80% one way | `the_others_notice_nothing_of_a_member_whose_link_flaps`, `the_others_notice_nothing_of_a_member_that_loses_most_packets_one_way` |
| Two expulsions carry at once | `two_expulsions_that_carry_together_do_not_freeze_the_call` |
| A voter dies in mid-expulsion | `a_call_that_a_death_froze_in_mid_expulsion_can_be_regrouped` |
| Several people press regroup at once | `people_who_press_regroup_at_the_same_moment_end_up_in_one_call` |
| Both halves of a call regroup, grow and expel | `two_successors_become_one_call_with_the_bars_of_both` |

`crates/lab/tests/traps` also covers tickets, `--ask`, failed votes, a full call, a full disk, a peer in
two calls, revoked cards, merges, the waits of joins, and the bugs that the search found. Its `transcripts.rs` shows a join
and a handover, trip by trip. `crates/lab/tests/channels` has the drills of standing channels, and a
seeded sweep of faults over them.

## Thin uplinks, just after the congestion controller came

In `lab sim`, with each file's own seed:

| scenario | played, % | longest gap, ms | slowest join, s | held, % |
| --- | --- | --- | --- | --- |
| `thin_links`: 60 on 1 Mbit/s, two talk | 97.6 | 120 | 1.0 | 0 |
| `cap_in_mid_call` | 95.8 | 440 | 1.0 | 0 |
| `hard/sixty_on_500_kbit` | 97.0 | 160 | 1.5 | 0 |
| `hard/all_talk_on_4_mbit` | 99.5 | 220 | | 0 |
| `hard/one_thin_member`: 256 kbit/s, 30 talk | 99.9 | 300 | | 0 |
| `hard/overload`: 60 talk on 1 Mbit/s | 95.2 | 440 | 1.0 | 86 |

These limits remain:

- When dozens begin to talk in one instant on thin uplinks, some runs have a gap just over 500 ms.
- A device's first word on an uplink that it has not measured can lose 200 ms.
- A device that talks in three calls when a cap appears can have a gap of 600 ms or more.
- A shared channel that is offered several times what it carries takes 3 to 10 s to clear, and little is
  heard meanwhile. With 60 open microphones and no multicast, it had not cleared after 15 s.
- A drop takes up to a second or two to be chosen, so it can take effect after its subject is back.
  That member then returns by itself.

## Broadcasts

`cargo bench -p muster-link`, in simulated time, with 25 to 35 ms of delay each way. One member
broadcasts to 59; the time is until the last has the message, in ms, as p50 / p99.

| network | 150 B | 2,300 B | 9,000 B |
| --- | --- | --- | --- |
| 1% loss | 34 / 35 | 34 / 35 | 35 / 35 |
| 5% loss | 33 / 35 | 34 / 35 | 35 / 35 |
| 1% loss in runs of 3 | 35 / 329 | 35 / 277 | 35 / 204 |
| 1% loss, 1 Mbit/s uplinks | 115 / 145 | 169 / 197 | 270 / 288 |

## Channels

Milliseconds until everybody hears everybody, median / p99 of 200 seeds, in the simulator. The columns
give the one-way delay; the second also has 10 ms of jitter. Each peer has its neighbours in a random
order, and the other addresses never answer. From
`cargo run --release -p muster-lab --example channel_times`.

| Story | Other addresses | 10 ms | 25 ms, 3% loss |
| --- | --- | --- | --- |
| Joining five by ticket | 0 | 60 / 60 | 160 / 201 |
| Joining five by channel | 0 | 100 / 100 | 278 / 300 |
| Joining five by channel | 300 | 140 / 340 | 321 / 518 |
| Joining five by channel | 1,000 | 260 / 780 | 440 / 1,020 |
| Five start at once | 0 | 1,991 / 1,991 | 1,955 / 2,255 |
| Five start at once | 300 | 1,971 / 2,231 | 2,235 / 2,952 |
| Five start at once | 1,000 | 3,151 / 3,211 | 3,194 / 3,512 |
| Two calls of three that never met | 0 | 380 / 400 | 544 / 721 |
| Two calls of three that never met | 300 | 2,500 / 13,460 | 2,999 / 14,044 |
| Two calls of three that never met | 1,000 | 7,500 / 55,820 | 9,400 / 60,034 |
| The same, if the heal brings the addresses | 300 | 400 / 560 | 563 / 741 |
| The same, if the heal brings the addresses | 1,000 | 500 / 960 | 715 / 1,117 |

A channel costs one more round trip than a ticket, and one more hop, since a ticket names the leader.
Calls that have never met, and that see no change among hundreds of neighbours when a link heals, are
slow to find each other. `muster via` with a member's address brings them together at once.

The drills are `crates/lab/tests/channels/drills.rs` and `tests/commands/channels.rs`. A sweep of
faults plays random evenings, checks the promises, and demands one call within 15 s of the repair:

```sh
MUSTER_SEEDS=0..4000 cargo test -p muster-lab --test channels sweep
```

## Ringing

In simulated time, with 25 to 35 ms of delay each way: median / slowest, in ms, of 200 runs (20 with
500 devices). `cargo test -p muster-node --test ringing -- --ignored --nocapture` prints them.

| Devices | Loss | Callsign to ringing | Name to ringing | Answer until each hears the other |
| --- | --- | --- | --- | --- |
| 3 | 1% | 146 / 248 | 628 / 634 | 199 / 258 |
| 3 | 10% | 148 / 754 | 628 / 754 | 207 / 384 |
| 500 | 1% | 631 / 1,073 | 3,408 / 3,412 | 202 / 258 |

With real processes that find each other by multicast DNS, on one interface of a busy 32-core virtual
machine: medians of one run of `python3 bench/ringing.py --sizes 10 100 --runs 1`.

| Devices | Idle, % of a core | On a silent channel of 10 | Callsign to ringing | Name to ringing | Answer to audio |
| --- | --- | --- | --- | --- | --- |
| 10 | 0.09 | 0.54 | 14 ms | 620 ms | 25 ms |
| 100 | 0.29 | 0.57 | 127 ms | 882 ms | 25 ms |

## Networks

From `python3 checks/networks`: real processes in network namespaces, with no delay or loss on the wire,
on a busy 32-core virtual machine. Ranges cover two or more runs. A join is timed from the start of the
process until it is on the air.

| Getting in | ms |
| --- | --- |
| A fresh ticket: IPv4, IPv6, link-local, or from behind a NAT | 10 to 135 |
| A stale ticket and the typed address of a member that it names | 10 to 50 |
| A stale ticket, by multicast DNS or a remembered address | 310 to 400 |
| The same, if the member has announced itself within the last second | 1,050 to 1,200 |
| The same, among 60 other peers | 1,600 to 1,700 |
| A call of four, all restarted at new addresses | 230 to 340 |
| A fresh ticket to a call of 8, through a tunnel that drops packets over 576 bytes | 510 |
| Five strangers who start at once on a channel (one run) | 1,860 |
| Three of them, with no multicast, through an introducer | 1,830 to 1,950 |

| A change of network in mid-sentence | Longest gap, ms | Of which the change itself, ms |
| --- | --- | --- |
| A member or the leader, to another subnet | 80 to 140 | 45 to 130 |
| From one NAT to another, or to the listener's LAN | 70 to 220 | 30 to 170 |
| Both members of a call at once, also from IPv4 to link-local IPv6 | 420 to 465 | 110 to 320 |
| A silent listener, by way of no network at all | 500 to 600 | 490 to 590 |

In simulated time, with 25 to 35 ms of delay and 1% loss, 200 moves from one cone NAT to another lost
300 ms at the median and 760 ms at worst. 99% were direct again within 0.6 s, and all within 1.9 s.
If the first ARP request on the new network is lost, the kernel waits a second before it asks
again, and that second is lost too.

With 60 idle peers on a dual-stack LAN (`idle_crowd`, one run), discovery sent 22 kbit/s in all over the
first ten minutes, and 97 in the worst minute. It cost each peer 0.44% of a core and 1 MB. No larger LAN
was tried. Two teams of two whose radios came into range were one call after 12 to 14 s, and after 5 s
when each had just left a camp of 40 (one run).

## Voice

Measured at commit `0253d29` on a shared 32-core AMD EPYC. The speech is a minute from two synthetic
voices. Delay is found by correlating each half second of what was heard with what was said, and
STOI (`pystoi`; 1 is perfect) is computed with that delay taken out. No listening test was done.

**The delays leave out the sound cards.** The peer asks ALSA for a 40 ms buffer and reads 10 ms at a
time, so expect 40 to 50 ms more with real devices. That has not been measured on hardware.

```sh
pip install piper-tts pystoi soundfile     # and sox, libasound2, and these two Piper voices
for voice in ljspeech john; do
    piper -m en_US-$voice-medium.onnx -f $voice.wav < bench/voice/speech.txt
done
sox ljspeech.wav john.wav -r 16000 speech.wav gain -6
cargo build --release
python3 bench/voice/simulated.py speech.wav
python3 bench/voice/processes.py speech.wav
```

### In the simulator

The real protocol runs in the lab's simulator with everybody talking, and each Opus frame
reaches the real jitter buffer at the moment when its stand-in was decrypted. Links take 25 ms, with
10 ms of jitter and 1% loss unless the row says otherwise. Up to 24 pairs of speaker and listener are
scored, each alone. A *gap* is the longest time with only made-up sound.

| | mouth to ear p50, ms | p95 | STOI, mean | worst pair | longest gap, ms | frames made up |
| --- | --- | --- | --- | --- | --- | --- |
| 2 people, no jitter or loss | 76 | 79 | 0.986 | 0.986 | 0 | 0 of 5,993 |
| 2 people | 86 | 89 | 0.985 | 0.985 | 0 | 0 of 5,992 |
| 60 people | 130 | 142 | 0.986 | 0.978 | 40 | 17 of 23,864 |
| 3 people, 10% loss | 86 | 94 | 0.972 | 0.968 | 60 | 189 of 17,976 |
| 3 people, 10% loss in runs of 3 | 194 | 224 | 0.949 | 0.939 | 190 | 461 of 17,863 |
| 3 people, 20% loss | 95 | 229 | 0.942 | 0.930 | 140 | 631 of 17,946 |
| 3 people, 80 ms of jitter | 154 | 161 | 0.984 | 0.981 | 40 | 11 of 17,960 |
| 50 people, no change | 126 | 140 | 0.986 | 0.979 | 40 | 16 of 23,873 |
| 50 people, `rekey_storm` | 127 | 138 | 0.982 | 0.970 | 40 | 37 of 23,879 |
| 50 people, `rekey_storm`, no loss | 128 | 139 | 0.985 | 0.971 | 40 | 12 of 23,876 |

The storm's eight joins, one expulsion and four hang-ups add about one made-up frame for each pair,
and no longer gap. In the large calls most frames pass through a forwarder, and so cross two links.

### With real processes

On loopback, which adds no delay, for 30 s. The ranges are over three runs, with other work on the
machine; the first was just before the commit named above.

| | |
| --- | --- |
| From one peer's pipe to another's, 2 members, p50 | 48 to 51 ms |
| The same, 60 members | 52 to 61 ms |
| 60 members, 3 speaking: a listener on a sound card made of files, with echo cancelling | 4.8 to 5.8% of a core |
| The same: a recorder | 3.8 to 4.0% |
| The same: one of the speakers, from a file | 8.7 to 10.3% |

A speaker's cost is mostly the sending. One who also cancels echo needs about 2 points more, and so
exceeds 10% on the processor measured.

## Introductions, the page, the log and the roster

The first table was measured after the release.

| Idle devices | The introducer's packets a second, both ways | kbit/s |
| --- | --- | --- |
| 10 | 2.8 | 3.5 |
| 500 | 48 | 34 |
| 6,000 | 51 | 35 |

Those are in simulated time, from `cargo test -p muster-node --test ringing load -- --include-ignored --nocapture`.

| Release build, shared 32-core AMD EPYC, loopback | |
| --- | --- |
| From one page's audio input to another's output: the median of one run of 40 beeps, on a busy machine (`tests/delay.js`). Devices and the browser's echo canceller are left out | 69 ms |
| A listener's peer with its page open, 60 members, 3 speaking: processor time over 15 s, twice. The browser is left out | 3.5 to 3.8% of a core |

A log of 3,475 views of a call of 60 (11 MB) was printed in 0.2 s and verified in 3.1 s, in one run on
a busy 2.6 GHz virtual machine.

Enrolling 6,000 rows took 1.4 s, QR codes included, in one run on two cores of a busy machine.
