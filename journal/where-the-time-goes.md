# Where the time goes

Area: speed. Status: measured.

## The question for many machines

Where does the time to be on the air go in the whole `fleet`, and in the crowd of `crowd/incident`? A third of the fleet [is too much for 32 cores](fourth-release-fleet.md), and sixty hosts of four cores
broke `time` at the heal. So the smallest set that can answer is eighty such hosts and a director. The last runs measured the hosts more than the program, since some had half of their time stolen. This time each host's load is recorded beside each wait.

## How it is measured

`bench/load.py` runs the lab on each host. Every 50 ms it notes how the cores were used, and how long each peer's main thread has computed and has waited for a core.
The report's `new_seats` has the stages of each wait. `bench/where.py` puts the two together. The hosts were virtual, with packets of 1,500 bytes through tunnels that use their own cores, and two of them can differ in speed by half.
Links are made 25 to 35 ms long, and lose 1%.

- The entrant is watched for its whole wait, and the leader until the view is chosen. Their computing includes voice and their other calls, and overlaps the time on the wire. So **the rows of time spent are upper bounds, and do not add up.**
- Sending is not told apart from computing in a wait. Over a whole host it is within the kernel's share.
- Voters and listeners are not watched. Their delays show only in the phases.

**The limit is 160 ms.** A knock, the proposal, the votes and the decision each cross once, at 35 ms at worst, and a frame lasts 20. That allows no loss and no computing.
A heal that nobody is told of also waits for the next knock. On the same cores, a frame needs about 50 µs, so the fleet's 750,000 frames a second need 38 of its 320 cores.

## The first table

At `9bde6b0d`, before this round's work on speed. One run of each, on the same 80 hosts, with seeds 30101 and 30102. Both broke `time`, and the fleet broke `progress`. The promises of safety held.

| | `fleet` | `crowd/incident` |
| --- | --- | --- |
| Peers; waits | 6,000; 6,542 | 2,000; 605 |
| **On the air, ms: typical; slowest 1%** | **273; 1,865** | **577; 2,935** |
| Times the limit | 1.7; 12 | 3.6; 18 |
| *Phases, ms: half; 90%; 99%; last* | | |
| Asked, to proposed | 86; 446; 1,021; 11,778 | 217; 660; 1,093; 1,450 |
| To chosen | 71; 144; 490; 10,839 | 184; 523; 754; 754 |
| To saved | 45; 164; 511; 1,173 | 114; 230; 799; 2,440 |
| To on the air | 45; 165; 577; 12,077 | 49; 374; 2,061; 2,087 |
| The whole | 273; 910; 1,904; 13,322 | 577; 1,715; 2,935; 4,384 |
| *Mean ms of the waits up to 90%; from 90 to 99%; the slowest 1%* | | |
| The whole | 334; 1,212; 2,833 | 745; 2,145; 3,263 |
| Entrant and leader compute or send | 43; 103; 361 | **230; 770; 777** |
| They wait for a core | **107; 779; 1,320** | 75; 385; 208 |
| The entrant waits for its disk | 31; 189; 183 | 36; 155; 59 |
| Behind an earlier view | 9; 206; 998 | 184; 625; 526 |
| *% of a host's cores: half of the hosts; 90%; the most* | | |
| Computing | 28; 33; 39 | 17; 21; 23 |
| In the kernel, sending and tunnels included | 22; 25; 28 | 10; 14; 15 |
| Receiving | 3.8; 4.4; 4.8 | 2.5; 2.8; 3.0 |
| Waiting for the disk | 0.3; 0.5; 0.6 | 0.5; 0.7; 1.0 |
| Stolen | 8; 20; 47 | 9; 41; 70 |
| Not idle, in its worst half second | 88; 98; 99 | 69; 95; 100 |

No datagram was lost at a full socket.

### Why the last were last

- **In the fleet the machines were busy.** Peers' main threads used 83 cores with nothing but talk, 115 with the churn, and 169 just after the heal, when the hosts were 6% idle. Of the slowest 62 waits, 45 began within two seconds of the heal.
  Three hosts led 24 of them. A frame cost 144 µs, which is three times its floor. The profile of one host is flat: our code 23% of the samples, the C library 3 and the kernel 8, with no function of ours over 0.4.
- **With a core each the tail is short.** The simulator plays a tenth of the fleet at 170 ms, and 366 at p99. With computing free that is 166 and 370. Its slowest are heals, which wait about 200 ms for a knock, and joins that meet the split.
- **In the crowd the leader had more work.** The hosts were 59% idle, but a view of the call of 500 took up to 750 ms from proposed to chosen, and joins queued behind it. That call's waits were 1,321 ms and 3,135. Those of the teams were 374 and 872.
- **Three waits of 11 to 13 s are a fault,** and not load. Two were in one crew of four, where a view took 10.8 s from proposed to chosen after a member resumed at the heal. The records were not kept, which was a mistake.

### A wrong guess: leave out the hosts whose time is stolen

The last entry advised that. Seven hosts had lost over 30%, so the fleet was played again on the other 73, with seed 30103. **It was worse:** 336 ms and 3,009, and five waits never ended. Other hosts now lost up to 67%.
So stolen time moves about, and cannot be chosen away. Two of the hosts were being profiled in that run.

### What follows

Give each machine less to do: first steady voice, which is three quarters of the load, and then views. In a crowd, give the leader less to do.

## The second table

The question for the same eighty hosts: what have cheaper wakes, starved peers' patience and the end of the 11 s stall done for the fleet? The two builds take turns, since stolen time moves about.

`9bde6b0d` and `f8d61bbc` took turns on one new set of hosts, on seeds 30111 to 30113. Neither had link-time optimisation. All six runs kept the promises of safety, and broke `time` and `progress`.

| Each run, in order | Before | After |
| --- | --- | --- |
| On the air, ms: typical | 293, 293, 270 | 293, 282, 266 |
| **The slowest 1%** | **2,318, 4,175, 2,417** | **18,515, 3,398, 3,873** |
| Waits that never ended | 1, 2, 0 | 12, 0, 5 |
| False evictions | 87, 58, 73 | 192, 17, 35 |
| µs of CPU for each frame | 143, 144, 144 | 142, 141, 138 |
| Cores that the main threads used, with churn | 110, 109, 111 | 105, 107, 103 |
| % stolen: the median host | 9, 11, 7 | 10, 12, 12 |
| The worst host | 56, 53, 67 | 60, 60, 60 |

**The fleet has gained nothing that shows, and its tail was worse in two turns of three.** The hosts were worse than the first table's, and three turns cannot tell that from a regression.
On one machine [the same mix](cold-wakes.md) became a quarter cheaper, on a build that also had [the work on thin links](thin-waits.md). Here it is 3%. Why is not traced.

The middle run of the newer build:

| | `fleet` |
| --- | --- |
| On the air, ms: typical; slowest 1% | 282; 3,398 |
| Times the limit of 160 | 1.8; 21 |
| *Phases, ms: half; 90%; 99%; last* | |
| Asked, to proposed | 78; 349; 1,138; 14,639 |
| To chosen | 71; 151; 540; 3,949 |
| To saved | 44; 158; 552; 4,197 |
| To on the air | 49; 285; 2,352; 14,962 |
| *Mean ms of the waits up to 90%; from 90 to 99%; the slowest 1%* | |
| The whole | 354; 1,552; 5,348 |
| Entrant and leader compute or send | 42; 189; 668 |
| They wait for a core | 141; 726; 1,887 |
| The entrant waits for its disk | 37; 137; 422 |
| Behind an earlier view | 12; 231; 1,188 |
| *% of a host's cores: half of the hosts; 90%; the most* | |
| Computing | 25; 30; 35 |
| In the kernel | 20; 23; 25 |
| Stolen | 12; 30; 60 |

**The last were last because of a slower machine.** In the worst run one host stalled for up to 2.5 s at a time, and 188 of the 192 false evictions were of its peers.
A wait ends only when every listener hears, and each host has a member in about half of the calls of 50. So that host held up joins on all the others: the four longest waits, of 47 to 49 s, were each for one of its peers.
In the other runs nearly all false evictions were on two to four hosts.

## What stands in the way

- **The fleet:** a wait is 42 ms of computing and 141 of waiting for a core. Talk alone takes about 80 cores, against a floor of 38, and a few hosts lose half of theirs. The simulator's 366 ms shows that enough processor would meet the goal of 500, though not twice the limit.
  The next lever is what a late peer does: those on a starved host are dropped and come back, which is more work for all.
- **The crowd:** the leader's computing, which nothing has changed. It was not played again.
- **A busy call of 60** was at 300 to 570 ms, since its leader sometimes stopped voting ahead. [That is mended](one-late-member.md), and it is at 280 to 410 on eight cores.

## Did the work on speed make the fleet's tail?

Two of its changes act only on starved peers: [Ed25519 votes](listed-votes.md), and [deadlines that grow by the lag](voice-and-the-vote.md#what-was-built). One build had a switch for each.
It played 150 real peers on **two cores**, in 35 calls like the fleet's, with 2.5 changes a second and a split of 20 from 130. Eight ran at once, two of each kind. A run has about 150 waits, so its p99 is the second slowest.

| p99, s | Seed 600 | 601 | 602 | 603 | p50 on the first three, ms |
| --- | --- | --- | --- | --- | --- |
| Both, as shipped | 2.4, 1.9 | 3.7, 3.3 | 2.1, 1.4 | 18.9, 28.7 | 260 to 371 |
| The lag alone | 2.4, 2.2 | 3.7, 2.9 | 1.9, 3.1 | 33.2, 29.0 | 287 to 417 |
| Ed25519 alone | 4.5, 2.8 | 2.4, 3.9 | 2.0, 2.2 | 14.1, 23.8 | 279 to 484 |
| Neither | 2.9, 3.5 | 4.1, 20.4 | 2.0, 2.3 | 19.0, 39.4 | 306 to 557 |

**Neither change is needed for such a tail, and the two together were no worse than none.** In the last turn the host kept the machine waiting, for 19 s over all its cores against 0.1 in the others, and all eight went to 14 s or more.
Two cores are then too few, and work queues up. That is the fleet's worst run again, where one host stalled. With the lag, 84 to 90% of frames were still played there, and without it 67 to 85%.

Single waits of 8 to 20 s also came in the calm turns, in three runs of twelve with the lag and two of twelve without. They were not traced. All peers shared their cores, so this says nothing of one starved host among quick ones.

## Link-time optimisation stays thin

[Fat optimisation in one unit](cold-wakes.md#what-failed) was to become the default if it added under four minutes to the build. Both were built from nothing, at once, on an idle machine of 32 cores.
Thin took 153 s, and 134 by itself. Fat was stopped unfinished after 470. So it adds over five minutes, and its 7 to 9% stay with whoever sets the two variables.

## The heal on six cores

**It still breaks promise 5, and nothing was cut.** Four heals ran at once on six cores each, while simulations filled the other eight, and the host kept the machine waiting for 36 to 129 s in each turn of 75.
Twenty of 24 runs broke it, on seeds 700 to 711. The longest gap was 320 to 2,320 ms, and the slowest merge 0.9 to 2.1 s. The two calmest turns broke it in six runs of eight.
That is worse than [before](voice-and-the-vote.md#the-heal-traced), but no older build ran beside it, so it does not tell a regression from a worse host.

One run of `33818465` was profiled, on six cores that others used too. The table is in % of samples, by the names of functions.

| | During the split | The four seconds of the heal |
| --- | --- | --- |
| The kernel, and what has no other name | 20 | 22 |
| The node, and Rust's library | 21 | 18 |
| Links | 20 | 13 |
| Ed25519 and X25519 | 2 | 11 |
| The C library, mostly allocating and copying | 10 | 9 |
| Membership and consensus | 7 | 7 |
| Ciphers and hashes | 6 | 6 |
| Media | 6 | 5 |
| The lab | 5 | 5 |
| BLS | 3 | 4 |

No function of ours has over 1.5%. Only the curves grow in the heal, and to do without them altogether would gain a ninth, where the heal asks for three times the usual work.
So no cut that keeps the bytes is in sight. Fewer packets in that second are still the lever.

## The third table

The question for the same eighty hosts: is the released program better or worse than 0.7.0 on the whole fleet? The two have never taken turns there, and the second table could not rule out a regression.
One machine cannot say, since a third of the fleet is already too much for it.

`f05c4af6` and `48778463` played seeds 50201 to 50203 on one new set of hosts, in the order old, new, new, old, old, new. Both were release builds.
All six runs kept `progress` and the promises of safety, and **broke `time`.**

| Each seed, in order | 0.7.0 | 0.8.0 |
| --- | --- | --- |
| On the air, ms: typical | 254, 249, 231 | 243, 243, 243 |
| **The slowest 1%** | **1,700, 1,352, 1,384** | **1,298, 1,704, 1,361** |
| Waits that never ended | 2, 4, 1 | 0, 1, 1 |
| The longest gap, ms | 2,600, 1,860, 1,680 | 1,320, 2,420, 1,280 |
| Violations; and those that began within 2 s of the heal | 487, 216, 97; 133, 98, 94 | 114, 292, 172; 82, 228, 161 |
| False evictions | 1, 0, 0 | 0, 0, 0 |
| µs of CPU for each frame | 116, 121, 118 | 119, 121, 120 |
| % stolen: the median host | 10, 14, 10 | 12, 11, 13 |
| The worst host | 51, 52, 48 | 54, 49, 49 |

**The two cannot be told apart.** So the second table's tail was most likely its hosts', and a round of work has not moved the fleet.

The middle run of 0.8.0, on seed 50203:

| | `fleet` |
| --- | --- |
| On the air, ms: typical; slowest 1% | 243; 1,361 |
| Times the limit of 160 | 1.5; 8.5 |
| *Phases, ms: half; 90%; 99%; last* | |
| Asked, to proposed | 76; 283; 599; 1,771 |
| To chosen | 68; 132; 279; 741 |
| To saved | 38; 137; 492; 1,223 |
| To on the air | 45; 122; 561; 40,185 |
| *Mean ms of the waits up to 90%; from 90 to 99%; the slowest 1%* | |
| The whole | 276; 922; 2,206 |
| Entrant and leader compute or send | 34; 65; 141 |
| They wait for a core | **79; 628; 1,065** |
| The entrant waits for its disk | 27; 170; 292 |
| Behind an earlier view | 6; 109; 378 |
| *% of a host's cores: half of the hosts; 90%; the most* | |
| Computing | 20; 26; 33 |
| In the kernel | 21; 25; 26 |
| Idle | 39; 53; 58 |
| Stolen | 13; 29; 49 |
| Not idle, in its worst half second | 86; 96; 99 |

**The last were last because all came at once.** Of the slowest 61 waits, 50 began in the second of the heal, when 2,200 seats are asked for together. No host was the leader's in more than seven of them.
Their hosts lost no more time than the others'. They computed for 141 ms and waited 1,065 for a core. So what stands in the way is the work of that one second, which 75 peers do on the same four cores.
A device in the field has its own. The lever that is left is fewer packets and signatures for each return.

**Not traced:** four of the six runs, two of each build, had a wait of 41 to 43 s. Where we looked, the seat was saved within 0.7 s, and the last phase ended only near the run's end, when everybody speaks in turn.
So it may be the measure's: a member who is silent cannot show that it is heard. We did not show that.

## The fourth table

The question for the same eighty hosts: with a much cheaper heal, does the whole fleet keep promise 5, and where does its time go now? One machine holds only a fortieth of it at the hosts' load, and there the old build mostly keeps that promise too.
Sixty hosts broke `time` from load alone, and the earlier tables have eighty, so fewer would answer another question. Both builds have [the mended measure](bugs/returner-told-to-stop-talking.md), and take turns.

`53cce0b4` with that measure, and the protocol of `fb7ae3c4`, played seeds 63101 to 63103 on one new set of hosts, in the order new, old, old, new, new, old. Both were release builds. A few pinned seeds of the tests were still red then.
All six runs kept the promises of safety, and **all six broke `time`.** The second of each build broke `progress` too.

| Each seed, in order | 0.8.0 | 0.9.0 |
| --- | --- | --- |
| On the air, ms: typical | 231, 299, 222 | 219, 262, 218 |
| **The slowest 1%** | **1,551, 1,916, 1,189** | **973, 2,270, 826** |
| The heal's waits: half | 432, 603, 389 | 371, 478, 364 |
| 90% | 982, 1,178, 838 | 681, 851, 629 |
| 99% | 1,806, 2,417, 1,261 | 1,204, 2,219, 885 |
| The longest wait | 2,297, 4,595, 1,829 | 1,671, 10,482, 1,852 |
| Waits that never ended | 0, 0, 0 | 2, 0, 0 |
| The longest gap, ms | 1,680, 2,880, 1,420 | 880, 10,440, 820 |
| Violations | 158, 1,876, 107 | 7, 1,381, 148 |
| Those listed in which neither's host lost over a fifth of its time | 98, 52, 32 | 0, 1, 0 |
| False evictions | 0, 1, 0 | 0, 60, 0 |
| µs of CPU for each frame | 113, 118, 116 | 91, 96, 92 |
| % stolen: the median host | 1, 3, 3 | 2, 5, 3 |
| The worst host | 37, 62, 44 | 35, 67, 61 |
| % idle in the heal's second: the median host | 15, 20, 12 | 24, 27, 28 |

**The slowest 1% fell by a third in two turns, and was worse in the other.** The aim of 500 ms is missed, and promise 5 is not kept. The waits of 40 s are gone from both builds, so they were the measure's.

**What breaks promise 5 has changed.** A report lists ten violations for each call. Of the new build's 950, all but one involve a host that lost over a fifth of its cores. In its three runs one host accounts for 7 of 7, 841 of 858 and 85 of 85.
The old build also broke it at the heal between healthy hosts, in every run. That is by host and by whole run, and does not show that the new build would hold with nothing stolen.

In the bad run that host lost 67% of its time, and its peers were dropped and came back. No run of the old build had a host quite so bad, though three of its hosts lost 56 to 59% at once. So **it is not ruled out that a badly starved peer now does worse.** The records were too large to keep.

The middle run of 0.9.0, on seed 63101:

| | `fleet` |
| --- | --- |
| On the air, ms: typical; slowest 1% | 219; 973 |
| Times the limit of 160 | 1.4; 6.1 |
| *Phases, ms: half; 90%; 99%; last* | |
| Asked, to proposed | 71; 309; 594; 1,472 |
| To chosen | 65; 93; 220; 742 |
| To saved | 34; 73; 248; 843 |
| To on the air | 44; 75; 259; 826 |
| *Mean ms of the waits up to 90%; from 90 to 99%; the slowest 1%* | |
| The whole | 247; 688; 1,220 |
| Entrant and leader compute or send | 30; 48; 97 |
| They wait for a core | **43; 338; 536** |
| The entrant waits for its disk | 14; 62; 116 |
| Behind an earlier view | 5; 53; 353 |
| *% of a host's cores: half of the hosts; 90%; the most* | |
| Computing | 19; 23; 33 |
| In the kernel | 24; 27; 29 |
| Receiving | 4.7; 5.0; 5.5 |
| Idle | 49; 57; 62 |
| Stolen | 2; 13; 35 |
| Not idle, in its worst half second | 76; 91; 98 |

**The last were still those of the heal,** but fewer of them: 37 of the slowest 61 began in its second, against 50. One host, which lost 26%, had 12 of those 61 entrants.

### What stands in the way

- **The wait for a core** has halved, from 1,065 ms to 536 in the slowest 1%, and is still the largest part. Over half of a host's busy time is now the kernel's and the tunnels', for 600,000 packets a second that are mostly voice. Fewer signatures cannot touch that.
- **Asking takes longest:** 698 of the slowest 1%'s 1,220 ms. Nobody is told of a heal, so it waits for a knock, and the leader then [waits for the side](a-side-returns-in-one-view.md). A heal takes 250 to 280 ms in the simulator, and 371 here at the median, against 184 for a join.
  The heal is a third of all waits, so a p99 of 500 ms needs 97% of them under that, where 90% are now under 681.
- **A starved host** breaks promise 5 for its own peers. A speaker who gets no core for 600 ms sends nothing, whatever the protocol.
