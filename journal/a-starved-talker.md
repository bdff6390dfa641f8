# Fewer packets from a talker that is short of processor time

Area: speed. Status: decided.

## The problem

[Single frames](fourth-release-fleet.md#single-frames) take up to 65 ms off the delay of voice, and doubled the fleet's packets. On hosts with too little processor time, that made joins slower and gaps longer.
And [sixty who all talk on eight cores](a-busy-processor.md) still broke promise 5: in 9 of 11 runs, while the machine's other cores were busy.

## The sign

The driver knows when it asked to be woken. If timers end its sleep over 2 ms late on average, it is waiting for a processor, and `Pressure` says `starved` for a minute.

| Sign | Verdict |
| --- | --- |
| **Late wakes** | Chosen. It works on every system, and sees time that a virtual machine's host has stolen |
| The kernel's run delay, or its pressure file | Not built. Linux only, and blind to stolen time |
| How long a wake takes | Not built. A leader that commits on an idle machine would count |

One wake counts for 16 ms at most, so a pause or a sleep is no sign. The portable host forgives 16 ms, which is the tick of Windows, and so notices only grave starvation.
The simulator never wakes late, so its runs are as before. That also means that only unit tests and real processes try this rule.

## The fleet

`hosts/fleet_600.toml`, cut to 40 s with its split from 15 to 25 s, on ten cores. Seeds were 4301 to 4303, in turn with the last release. Three runs shared an idle machine of 32 cores each time.

| Frames from a starved talker | On the air p50, ms | p99 | Longest gap | Packets a frame | µs a frame | Frame delay p50, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `783b1573`, nine runs | 257-292 | 1,498-2,155 | 860-1,920 | 0.62-0.65 | 94-99 | 50 |
| One, as before | 279, 355, 296 | 1,996, 2,287, 1,857 | 1,780, 1,780, 1,100 | 1.14-1.19 | 114-120 | 35 |
| **Three** | 235, 253, 239 | 1,309, 1,902, 1,259 | 1,100, 1,760, 700 | 0.58-0.60 | 86-91 | 53 |
| Four | 225, 258, 220 | 1,566, 1,596, 1,362 | 1,320, 1,300, 920 | 0.50-0.51 | 81-84 | 66 |

Four saves 5% more CPU for 13 ms, and its p99 is no better. [Bundling always](always-bundles.patch) would give up the short delay on idle devices too, and was not run again.
Every run broke promise 5: ten cores are too few for 600 peers, which is why they were chosen.

We had guessed that the heal's cryptography was what filled the cores. In a profile on eight cores BLS was never over an eighth of a quarter second, and no function of ours passed 1%. The cost is wakes.

## The chorus

In the busiest second of the heal, signatures of multicasts were 35% of all processor time, and certificates 4%. So with over 24 talkers, a starved one puts six frames in a multicast, and not four.

`checks/outside split_33_27_on_a_channel`, on eight cores of a machine whose load was 30 to 140:

| | Longest gap, ms: seeds 4302 to 4304 | 4305 to 4307, in turn | Cores in use after the heal |
| --- | --- | --- | --- |
| Four frames | 775, 700; 578, 858; 1,329, 506, 604 | 278, 393, 522 | 5.8-6.4 |
| **Six** | 367; 440; 362 | 353, 349, 443 | 4.1-5.4 |

Seed 4301 had 1,264 ms with four. The first column's runs were minutes apart, and the second shows how much of their difference was the machine's. The saving in cores is the surer figure, and it is not enough. Two later runs at `7a03f8d7`, by another model at a load of 110, had 696 and 600 ms. Beside them `9a6fb81d` had 497 (at a load of 80) and 738.

The price is 40 ms more delay. A packet holds nine frames of 80 bytes, so it repeats only half of the bundle before. On a full radio, where bundles are lost in a row, they stay at four.

Three of the runs in the first row were meant to have six frames, and we nearly concluded that six gain nothing. A later step cut every bundle back to four. The cores in use gave it away, since they had not moved.

The run with the gap of 1,329 ms also raised one alarm of secrecy, in 41,210 checks. Its record was deleted unread, so **that alarm was not traced.** [Overloaded runs of this story have raised such alarms before](promise-check.md), which were read as false.
