# Real machines, and the fleet

Area: speed. Status: measured.

All hosts here were virtual machines (AMD EPYC, Linux) joined by tunnels, with 1,500-byte packets. A
tunnel runs on its host's own cores and carried about 125,000 packets a second each way at most. The
machines shared physical hosts, which at times took a third of their CPU away.

## Every run of the fleet

"Hosts" is their number times their cores. Times are in ms. Those at `438d1b6`, called the final
runs here, came after these.

| # | Scenario | Hosts | On the air p99 | Longest gap | Verdict |
| --- | --- | --- | --- | --- | --- |
| 1 | `fleet_2000` | 4 × 8 | 1,597 | 1,580 | `time` broken on saturated hosts; `minority` and false evictions, of which those that were read were the lab's (a) |
| 2 | `fleet` | 12 × 8 | | | Never formed: the tunnel that was examined had dropped 31% of packets |
| 3 | `fleet` | 24 × 8 | | | Collapsed after the heal at 50 s, and was stopped by hand (c) |
| 4 | `fleet_all_talking` | 24 × 8 | 269 | 80 | Held; two false evictions while the calls formed, cause not found |
| 5 | `fleet_all_talking` | 12 × 8 | 282 | 120 | Held, with every bound |
| 6 | `fleet_600` | 3 × 8 | 2,407 | 80 | Held; one call was slow for 30 s, with one false eviction (f) |
| 7 | `fleet_2000` | 8 × 8 | 902 | 680 | `time` broken at the heal (g); a 15.6 s sample (e) |
| 8 | `fleet` | 60 × 4 | | | Played its 90 s, and then the lab lost its hosts (c, d) |
| 9 | `fleet` | 60 × 4 | | | Stopped within a minute: peers of run 8 were still running |
| 10 | `fleet` | 60 × 4 | 768 | 560 | `time` broken by five gaps at the heal (g); a 31 s sample (e) |

Runs 5 to 7 were made at the same time, on different machines. The final runs, one of each, had both
a newer build and a third more hosts than run 10, so it is not known which of the two mended it. In
the one with a host lost, all 56 long gaps touched peers whose numbers were alike modulo the number
of hosts. That led to the host, whose `vmstat` showed 49 to 54% of its time stolen.

In the simulator, at `b0c9786`, `fleet_600` and `fleet_all_talking` held every promise. In the whole
`fleet`, peer 84 of `net-7` kept an old key for 5 s after the heal. Commit `9dbe8e4`, which stopped
counting frames for companions as frames for members, may be the cure. But 162 seeds of one such call
through a split showed nothing in either the old build or a new one, so that is a guess. At `438d1b6`
`fleet_2000` and `fleet_all_talking` held every promise in the simulator; the whole `fleet` was not
simulated again.

### At `e84bc95` and `e375d1e`

| Scenario | Hosts | On the air p99 | Longest gap | Verdict |
| --- | --- | --- | --- | --- |
| The six sizes of [the earlier figures](earlier-figures.md) | 8 to 80 × 4 | 229 to 450 | 60 | Held. One needed the checker mended, as below |
| `fleet_all_talking` | 80 × 4 | | | Never started: six hosts were still busy with a search, and did not call in |
| `fleet`, a host lost | 80 × 4 | 482 | 100 | Held, with the mended checker |
| `fleet_all_talking` | 12 × 8 | 250 | 40 | Held |
| `fleet` | 24 × 8 | 1,243 | 1,660 | `time` broken at the heal (g). All 76 gaps touch one host, whose load was not recorded |

At `438d1b6` the six sizes had a p99 of 260 to 612 ms, and a peer of `fleet` took 1.5% of a core. It now
takes 0.9%. The hosts were other machines on another day, so that is not all the code's doing.

### A process born before it was started

Both runs of the whole `fleet` on 80 hosts were first reported to break `progress`: one restarted peer "waited
for a seat" until the run ended. The first one's own record showed it live in both its calls after 137 ms.
The record also showed its birth 0.13 ms before the director's log had the restart. Hosts' clocks agree
only to about 0.7 ms, and the checker told a peer's lives apart by that time alone. It now allows 5 ms
(`078a7f3`). The same records were judged again, and nothing was rerun.

Why earlier runs never showed it is a guess: a process has to start faster than the clocks' error, and
those hosts were busier.

## Every run of the call of 60

Three at `438d1b6` held every promise, with nobody over 730 ms from the air. Those in [the earlier figures](earlier-figures.md) came
later, and two are slower: 1,170 ms for a join around the loss of a host, which was not traced, and the cut, whose
figure is the lab's, for the reason given there. That is (e) below again, from the other side.

Before all of those, four were made on 8-core hosts. A first cut broke `progress`,
through (b) below. A second cut and the two power losses held every promise, with nobody over 830 ms
from the air. The 11.8 s waits after a heal from outside, seen earlier in network namespaces, did
not come back. Hosts' links were cut and healed up to 110 ms apart, so for the final run the checker
was told the earliest time, which errs against the protocol.

## What was wrong in the lab

Each of these needed either real delays between hosts or thousands of calls, which is why neither the
simulator nor one machine had shown it.

- **(a) Views after the end.** Reading 500 processes' memory takes seconds. Peers ran on meanwhile,
  and dropped those whom faster hosts had already killed. The checker's world ended with the run, so
  it saw views "chosen by 1 of 7". Peers are now stopped first, and a later view is judged by how
  things last stood.
- **(b) A join before its leave.** In the first 33/27 cut, two leaves were ordered just as the cut
  began, and were rightly dated at the heal. The joins that followed them kept their earlier dates.
  The log then ended with a leave, and `progress` was broken by members who had properly come back.
- **(c) The director fed the overload.** It shared a host with 100 to 250 peers, and wrote each
  command to its socket apart. Once it was a second behind, it took hosts for lost. When they "came
  back" it had all their peers talk, which made more load. It now batches, can have a host to itself,
  and calls the roll in 128 calls at a time, since that doubles a call's audio.
- **(d) Missing records looked like forks.** With hosts' records absent, the checker reported
  thousands of views that "nobody made". It now refuses to judge.
- **(e) Returners who were not asked to talk.** The director took a majority with one restarted
  member for a quorum, and the checker rightly did not. So the checker timed a return that nobody had
  been told to make. The 31 s sample, after a pause of 1.93 s, fits a sister bug: a peer that was
  dropped just after it had been heard again.

## What it showed of Muster

- **Packets grow when the network is in trouble.** In the simulator, 48 peers in ten calls with no
  churn sent 185 packets a second each at 1% loss, 356 at 35% loss, and 399 with 300 ms of jitter. By
  their sizes, the extra ones were relay searches and relayed frames. On a shared bottleneck that is
  positive feedback. At `93077f4`, with probes that back off, the last two were 299 and 332.
- **(f) A busy host can pass for a thin uplink.** For 30 s a call of about 50 took 1 to 2 s to choose a
  view, which is what a leader on 1 Mbit/s takes. A cap inferred during the burst of forming is the
  likely cause; it was not confirmed.
- **(g) A heal is the peak.** A member who returns to a call of 50 after 10 s spends about 45 ms of
  CPU on catching up, on the thread that also sends its audio. When 800 do so at once and the hosts
  saturate, some fall silent for over half a second. In run 10 one speaker did so in two calls at the
  same instant, which points to its process and away from any link.

## Wrong guesses

- Twelve hosts of eight cores looked enough, going by bare UDP. They are for `fleet_all_talking`,
  whose peers wake together with their own frames. In `fleet` most peers only listen, so nearly every
  packet is a wake, and a played frame costs more than twice as much.
- Run 3 was first blamed on the protocol alone, because hosts offered three times their usual packets
  long after the churn had ended. Run 8 showed the director doing the same with no tunnel full. How
  much of run 3 was the protocol's is not known.
- Many small hosts were chosen over few large ones, since each brings a tunnel of its own.

## The soak

The first soak ended after 20 minutes, when other work filled the machine's disk and the lab could
not write its records. Memory looked like a leak at first: it doubled in seven minutes. It then
stopped, as the bounded history of views would.

The second was cut to 44 minutes, and broke `time` once. In call `field`, peer 14 was cut off from
307.57 to 309.61 s and was then on the air, yet peer 18 missed 660 ms of its frames between 309.88
and 311.74 s. Peer 18 had itself been cut off until 306.60 s. Peers 19, 8 and 12 were paused, killed or
cut during the gap, so a link left on a relay is a suspect. It was not traced.

The third, at `656e2a0`, ran its hour and held everything. Memory gained 1.4% over its last half hour.
The fourth, at `e84bc95`, is in [the earlier figures](earlier-figures.md). It held everything too, but gained 13%. Of its eight
lasting peers, five ended 470 to 830 kB above their size at ten minutes, and three within 120 kB of it.
What changed between the two has not been looked for.

## After the redesign for radios

At `73e97ac`, `fleet` was started on 16 hosts of 8 cores, which is 47 peers to a core. It did not form: about 300
processes waited on each host, and the first host took the others for lost. So 12 hosts, and a host lost at the
peak, were not tried. `fleet_2000` on the same hosts, with the first spared, is in
[that release's figures](second-release-figures.md#the-fleet). It had 13 violations, and the twelve that were read began within
0.4 s of the heal. Its p99 of 1,087 ms is worse than the release's 450 or less on 4-core hosts. The cause was not traced.

The cause was probably [the wakes](wakes.md#the-roster-ended-patience). After they were mended no hosts could be had for `fleet`. So
`fleet_2000` was played on one machine of 32 cores, in turn with the release, and
[both broke their promises](second-release-figures.md#the-fleet). The two violations that were read of each new run began 1 to 2.3 s after the heal.
The machine's cores also waited for their physical host, for 140 to 280 s in each turn of 75 s. What a heal costs was not profiled.
