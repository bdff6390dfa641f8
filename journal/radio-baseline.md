# The lab's radios, and what the first design does on them

Area: transport. Status: measured.

The first design sends everything by unicast, and every member checks on every other. It was only
ever measured on links that each peer has to itself. This page records it on shared radios and on the
hard scenarios, before any work on either, so that later figures have something to be set against.

All figures are of commit `1ad3d7c`, from `muster lab sim`, one run each, with each file's own seed.
That commit has the first release's liveness, forwarding and pacing. It already has closings, and
speakers that seal under the newest key only.

## On radios

Eight of the nine scenarios never start their clock. Their calls do not form, though people join at
four a second and nobody talks until the roll call.

| `radio/` | what happens | views committed |
| --- | --- | --- |
| `shared_radio` | does not form | 26 |
| `quiet_radio` | does not form | 26 |
| `radio_split` | does not form | 26 |
| `radio_storm` | does not form | 25 |
| `no_multicast` | does not form, even at 65 Mbit/s | 27 |
| `two_camps` | does not form | 17 |
| `long_range` | does not form | 7 |
| `camp` | the 24 of `net` are seated, and its roll call is never done | 66, in 13 calls |
| `multicast_fails` | 20 form, and then collapse: all of the air, 8.5% played, a gap of 9.1 s, on the air p99 9.5 s | 36 |

Where it gives way: `shared_radio`'s channel and talk for 20 s, with fewer members and one change every
two seconds.

| members | air | packets a second | dropped at the queue | played | longest gap, ms |
| --- | --- | --- | --- | --- | --- |
| 8 | 45% | 1,287 | 0 | 99.2% | 140 |
| 12 | 85% | 3,678 | 14,143 | 42.5% | 13,840 |
| 14 | 88% | 5,107 | 38,000 | 43.6% | 12,540 |
| 16 | 91% | 6,060 | 52,916 | 37.6% | 22,680 |
| 20 | 100% | 7,488 | 72,171 | 4.2% | 16,380 |

Even the call of 8 has a second in which it takes 96% of the air. At 12, peers send more than the
channel carries, so overload feeds itself.

To see what the design asks for when nothing pushes back, four scenarios were run with a radio of
9 Gbit/s and 1 µs a packet, and no cap on the backhaul. Every promise then holds. The real channel
carries about 4,000 small packets a second.

| | packets a second | on the air p99, ms |
| --- | --- | --- |
| `quiet_radio` | 10,821 | 179 |
| `radio_split` | 19,824 | 648 |
| `two_camps` | 21,818 | 216 |
| `shared_radio` | 43,144 | 417 |

## On the hard scenarios

| `hard/` | promises broken | played | longest gap, ms | longest silence, ms | on the air p99, ms | meets its bounds |
| --- | --- | --- | --- | --- | --- | --- |
| `all_talk_on_4_mbit` | | 75.1% | 440 | 477 | | no |
| `heal_on_1_mbit` | | 99.5% | 200 | 301 | 2,001 | no, by 1 ms |
| `lossy_members` | | 94.5% | 1,160 | 1,238 | 2,745 | no |
| `one_thin_member` | time, progress | 96.8% | 22,500 | 22,368 | | no |
| `overload` | time | 16.0% | 2,360 | 2,324 | 1,520 | no |
| `overload_lifts` | time | 53.7% | 1,720 | 1,764 | 1,466 | no |
| `restart_on_500_kbit` | time, progress | 72.5% | 10,160 | 10,173 | 3,635 | no |
| `satellite` | | 95.3% | 920 | 969 | | no |
| `sixty_on_500_kbit` | | 94.9% | 240 | 261 | 2,208 | no |
| `slow_disks` | | 99.7% | 100 | 166 | 5,746 | yes |
| `three_forwarders_die` | | 94.0% | 340 | 386 | | no |
| `two_move_at_once` | time | 96.8% | 580 | 667 | | no |
| `two_old_disks` | | 99.3% | 20 | 63 | 512 | yes |

A gap and a silence differ most where gaps are short. In `shared_radio` with the fast radio, the
longest gap is 60 ms and the longest silence 151: frames that come late and bunched are still played.

## The wider search

At `c742285`, 16 of the first 150 seeds fail. Fourteen break `time` or `progress`, or do not form, and
every one of those has a radio. Two play a frame twice (seeds 28 and 113); in 28, the one that was
followed up, the speaker has just gone on under a new id.

## How the radios are modelled

A queue that several peers share must serve them in the order in which they reach it. The old network
model settled a packet's fate when it was sent. That would let a packet that waits in a thin uplink,
or is held by an access point, book the air ahead of packets that get there sooner. So packets now go
one leg at a time, and only traffic that touches a radio pays for that.

For real processes, a queue in shared memory was considered and not built. A sender would have to
keep its packets until their turn, so a kill or a pause would take packets with it that had already
left. Instead one thread on each host runs the simulator's own model. The two agree:

| | air, simulated | air, real processes | played, simulated | played, real processes |
| --- | --- | --- | --- | --- |
| the call of 8 above | 44.5% | 41.8% | 99.2% | 99.4% |
| two radios on two hosts, with a move and a restart | 15.7%, 12.6% | 15.7%, 12.3% | 100% | 100% |

That thread makes one system call for each copy of a multicast. Fifty talkers on one radio would take
over 100,000 a second, which has not been measured.

Three rules had room for more than one reading, and the lab takes the stricter:

- A hold of under a second excuses no frame, and nor does one that cuts a release short.
- A muted returner does not count as on the air by a key that the others have moved on from.
- Frames of the closing roll call count toward `gap_ms`, as they did before.
