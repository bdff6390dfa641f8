# Trees as deep as the uplinks need

Area: transport. Status: decided.

The trees are in the product, in [a form](#the-form-that-landed) that needs no shorter headers. Those wait: see [thin-waits.md](thin-waits.md).

## The problem

A voice tree had one level of forwarders, who took turns whatever their uplinks. With 36 members at 140 kbit/s, each of two
forwarders sent 17 copies, and the last came after 590 ms. Where five members were wide and the rest thin, a wide one worked
no more than the others. Two scenarios show it: 36 members at 140 kbit/s (*shallow*), and 29 at 170 kbit/s beside five wide
ones (*wide*). In both the caps appear in mid-talk. All figures are simulated.

## What was built

Nobody knows every uplink, so each forwarder judges only its own, and nothing is added to beats or bulletins.

- **Halving.** A forwarder whose copies would take over 120 ms leaves half of them to another, then half of the rest. It goes by the
  speaker's cap until its own marks show more. Trees that one level serves are planned as before.
- **Room.** A forwarder whose marks have shown four times the speaker's cap says so, in its confirmation and in its copies. So every
  listener learns who is wide before its own turn to talk. A speaker whose tree would be deep sends one copy to such a member.
  Up to four listeners who have lately stalled get a forwarder of their own, since the wide one may not reach them.
- **One header for a run of frames,** and a packed notice of the talk.

| Frames played, %, on seeds 1 to 3 | Shallow | Wide |
| --- | --- | --- |
| Before | 62, 78, 79 | 54, 60, 67 |
| The headers alone | 54, 84, 83 | 53, 63, 63 |
| With the trees | 62, 88, 89 | 83, 94, 90 |
| And with the later, cheaper control | 82, 92, 91 | 91, 94, 91 |
| The bound | 94 | 92 |

Both still break `time` on every seed, so they are not among the tests. Nearly all that is still lost is in the first 5 s. The hub's bulletins then wait in its new queue, a stand-in deposes it, and two leaders duel.
From 11 s on, *shallow* plays 99%, which is what 0.3% of loss on each of three or four hops leaves.

The headers took 3.7% off the bytes of bundles in a mesh, and 3.3% off each signed one, on 300 hard seeds. Headers and trees together left control
as it was on those seeds (+1%). `time` failed 25 times against 32, and `progress` once against six, which may be chance.

## Each rule's own gain

*Shallow* from 11 to 24 s, on seeds 2 and 3.

| | Played, % | Mean delay, ms | kbit/s a member |
| --- | --- | --- | --- |
| Halving, and a bundle dropped behind 120 ms of backlog as before | 97.0, 97.5 | 168, 176 | 59 |
| Dropped only behind 240 ms | 99.1, 97.9 | 168, 175 | 61 |
| **And bursts of 60 ms once a tree is deep** | **99.0, 98.7** | **154, 161** | 61 |
| That, with one forwarder at the top | 98.8, 98.8 | 178, 186 | 60 |
| That, with three frames to a bundle | 98.4, 98.9 | 191, 189 | 51 |
| In place of short bursts, the third copy takes all who are left | 98.8, 99.2 | 170, 181 | 62 |

## What failed

- **Going deep whenever a forwarder has a backlog.** With 56 talking at once on 1 Mbit/s, every uplink has one, and handing the work on only adds copies that come
  too late. Eight seeds of nine then broke `time`. Now only the length of the list decides.
- **A wide member for every tree.** At 900 kbit/s one copy leaves in 3 ms, which is too short to measure, so the speaker never found that its cap had lifted.
- **No search for a bridge while the talker has a cap** changed nothing at the onset. I had guessed that missed bundles began the storm. Late bulletins do.
- **Views on thin uplinks** (28 members at 112 kbit/s, with leaves, joins and the leader's death) is not mended. It played 68, 76 and 70%, against 63, 81 and 83, and
  joins took 11 to 20 s at worst, against 7 to 19. The shards of each view fill the same uplinks. Four frames to a bundle gave 70 to 82%.

## The form that landed

The first form changed every bundle's bytes, and every tree's turns. Now a speaker gives its cap only if one level would be too slow at that, in the spare bits of the flags, and only such a tree takes the longer stride.
A forwarder with room confirms with an item of its own. So any other call sends the same bytes as before.

| Frames played, %, on seeds 7101 to 7103 | Shallow | Wide | 28 on 112 kbit/s, with changes |
| --- | --- | --- | --- |
| Before | 79, 82, 77 | 68, 61, 67 | 65, 87, 49 |
| **The trees** | **89, 90, 90** | **96, 92, 93** | 75, 75, 67 |
| With [a thin hub's bulletins down a tree](what-pairs-cost.md#a-thin-hub) | 90, 90, 89 | 96, 90, 95 | 67, 65, 75 |
| With that, and no search for a bridge after late audio | 84, 88, 81 | 96, 91, 93 | |

The two rules for a thin hub gained nothing here, so they stay out. The first also added 7% to *wide*'s packets. A forwarder that went deep by its own cap, unasked, played the first two scenarios just the same, and that rule is gone.

All these runs still break `time`. The median of a run's worst gap fell from 1,120 to 640 ms, from 1,240 to 640, and from 2,400 to 1,560.
In the last scenario joins are no better, and may be worse: a median of 8.3 s against 6.4, and `progress` broke on three seeds against two.
`thin_links` and `sixty_on_500_kbit` gave the same figures as before on three seeds each.

## Not built

- **The best schedule,** by a heap of the times at which each member could next send. On paper it saves 30 ms of 300 over halving, and needs every uplink.
- **Shorter tags.** RFC 9605 has suites with tags of 8 and 4 bytes, and a frame is already proven by its link or a signature. They would take 32 or 48 bytes
  off four frames, which is 8 or 12% of a signed bundle of 50-byte frames. That changes a claim of security and both independent decrypters, so it needs a review.
