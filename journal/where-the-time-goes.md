# Where the time goes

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
