# What a wake costs

Area: speed. Status: decided.

**The goals for a frame, a listener and an idle device are all missed.** A mix like the fleet's got a quarter cheaper. Calls of four and a listener to one talker gained nothing that shows above the noise. Simulated runs are as they were.
All figures are from virtual machines with AMD EPYC cores and no hardware counters, whose speed varies by a third within minutes. [The manual](../docs/reference/performance.md) has the last ones.

## The problem

On 80 hosts, steady voice was three quarters of [the fleet's](where-the-time-goes.md) processor time. The profile was flat: a function that returns a constant had 0.3% of it.

## The roofline

After a sleep of 20 ms nothing is left in the caches. A chain of 400 lines of 64 bytes, read or jumped through just after such a sleep, costs in ns a line:

| Lines in each page | Data | Code |
| --- | --- | --- |
| 1 | 490 | 350 to 485 |
| 1, in huge pages | 270 to 310 | 280 |
| 8 | 200 | 165 to 185 |
| 64 | 160 | 35 |

So a wake costs what it touches. To count that, one wake of a real talker in a call of four was single-stepped with `ptrace`, with its clocks held still, and each instruction's operands decoded.
It read five frames and spoke one, and made 3 system calls, 12 readings of the clock and 71 allocations.

| | Instructions | Lines of code | Their pages | Lines of data | Their pages |
| --- | --- | --- | --- | --- | --- |
| Opening 5 datagrams, and the links' accounts | 14,000 | 389 | 51 | 192 | 28 |
| Opening 5 frames, and the streams' accounts | 38,000 | 457 | 45 | 171 | 28 |
| The session, and the lab's record | 12,000 | 126 | 27 | 40 | 11 |
| Speaking | 37,000 | 1,173 | 81 | 196 | 16 |
| Asking every part what it has to do, and sending | 26,000 | 642 | 70 | 122 | 17 |
| All | 133,000 | 3,080 | 307 | 828 | 128 |

A line counts where it is first touched. The ciphers are 13,000 of the instructions. A bare UDP mesh costs 17 to 21 µs a frame, which is 55 a wake, and the kernel's part of Muster costs the same.
**1.3 times that leaves 17 µs a wake, or about 100 cold lines, and the ciphers alone touch 350.** So against that floor the goal is out of reach while each frame is sealed twice.

## What was kept

| Change | Its own gain | How that was measured |
| --- | --- | --- |
| Several talkers are read once for each turn of the player | A listener to two wakes 52 to 58 times a second, and not 110 to 129. With the next row, 124 and 126 µs a frame became 112 and 112, where two in five talk | Both builds at once, on the same cores |
| Every sleep is on an epoll set that lasts | Sleeping took 24% of such a mix with `ppoll`, and 14% of calls of four with epoll. Not timed alone | Profiles |
| The loudspeaker takes two blocks in a wake | With ALSA's null device, a listener's 1.76% of a core became 1.49. Through PulseAudio a bare loop of writes went from 1.69% and 340 wakes to 1.13% and 188 | One run each, at once |
| A frame's header is read without allocating | It was read three or four times, at 790 instructions and two allocations each: a quarter of the work on a frame | The trace |
| A bundle is decoded once, and the links are asked only what a frame needs | With the last row and epoll, calls of four went from 3.4 to 3.7 times a bare mesh to 3.2 to 3.5 | Three runs each, in turn. The later runs below do not bear it out |

**Neither of the first and third adds delay.** The jitter buffer counts time in blocks, so a frame is of no use until the next one is mixed. Each frame carries the kernel's time of its arrival, and
the first block of a pair is mixed from only those that had come by its own time. So the ears see what they saw before. The peer's thread reads 2 ms before the mix.
The lab's people have such a beat too, so their `frame_delay_ms` now includes that wait: its median rose from 31 to 40 ms. A page, a pipe or a file has no beat, and is read as before.

The card then has 20 ms in hand at a wake, where it had 30, and plays 10 ms sooner. A stream that runs dry once goes back to single blocks. **No real card was tried.**

## All together

Three builds ran at once, on cores of their own, six times. Cells are medians. `1b46e04f` also has the work on thin links, which was not timed apart.

| | 0.7.0 | `9bde6b0d`, before | `1b46e04f` |
| --- | --- | --- | --- |
| Two in a call take turns, µs a frame | 102 | 109 | 83 |
| 60 talk | 9.2 | 9.8 | 9.1 |
| Calls of four | 61 | 65 | 65 |
| The program itself in a call of four, with the radio check, % of a core | 1.02 | 0.95 | 0.97 |
| A listener to one | 1.18 | 1.25 | 1.14 |
| An idle device | 0.13 | 0.12 | 0.14 |

The first row gained in every round, and so did the second. The last three vary by a third between rounds.
**The lab's peers had become about 7% dearer than in 0.7.0,** most likely since they now run the session, and in calls of four they still are. The program itself shows no such rise.

`crowd/five_hundred_mobile` was given 100 s on 32 cores, twice with 0.7.0 and twice with `1b46e04f`. That was too short: only one run ended, of 0.7.0. It broke promise 5, with a p99 of 4.1 s and 69% of its frames played.

## What failed

| Tried | Calls of four, µs a frame | 60 talk | Two in a call take turns |
| --- | --- | --- | --- |
| As released, with thin link-time optimisation | 62.5, 59.8, 58.4 | 9.9, 10.1, 9.8 | 121, 111, 110 |
| Fat, in one unit | 58.0, 54.3, 55.7 | 10.1, 9.8, 9.3 | 104, 102, 102 |
| Optimised for size | 82.2, 77.8, 78.9 | 13.0, 13.0, 12.7 | 150, 145, 133 |
| Profile-guided, with hot and cold code apart | 61.6, 60.9, 56.0 | 10.6, 10.1, 9.7 | 118, 113, 106 |
| The heap in huge pages | 63.3, 59.1, 57.8 | 10.9, 10.0, 9.5 | 122, 111, 111 |
| A bare UDP mesh | 19.6, 18.0, 19.0 | 6.5, 6.7, 6.6 | |

Each round ran all at once, on five cores each.

- **Fat optimisation gains 7 to 9%, and is not the default.** Even thin in one unit did not build in 330 s on 32 cores, beside two builds that did, and CI waits for that build.
  For a fleet, set `CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`.
- **The wrong guess** was that smaller code would be quicker, since lines are what costs. It has more calls and taken branches, and the predictor is as cold as the caches.
- **The profile-guided build** gained nothing. It was not checked that the compiler had matched its profile, so this shows only that it is not simple to get.
- **A buffer of 50 ms for the card** would have kept 30 in hand. But ALSA then makes periods of 12.5 ms, PulseAudio makes room in those steps, and the writes blocked: 3.2% of a core, against 2.8 before.
  The null device had shown a gain.

## What stands in the way

- **A listener** wakes in two threads. Two bare wakes for each frame are 0.35% of a core, and a cold Opus decoder 0.2. One thread could reach 0.8%, but then a hung card would stop the network, or a vote the sound. That was not built.
- **An idle follower** wakes 7.7 times a second: for two beats, two bulletins, the session's review, and 2.7 timers that send nothing. A quarter of its time is membership's `advance`, and a fifth the kernel's.
  Without the last two kinds it would be near 0.1%. Moving those timers changes every simulated run.
- **Asking every part** is a sixth of a wake. It could be skipped after a wake that only played frames, for an estimated 3%. But several parts act on the time that they are asked at, so the simulator would no longer play what the driver does.
