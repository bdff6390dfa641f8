# The jitter buffer

Area: voice. Status: decided.

## Problem

Frames come late, out of order, twice as far when a forwarder carries them, or not at all, and the
two sound cards run at slightly different rates. Every millisecond of waiting is added to the delay.

## One clock

The buffer reads no clock: it stamps each arrival with the number of samples played so far. Drift,
jitter and an output that takes its samples in bursts then all look the same, as a change in how late
frames are, and one rule serves all three. The delay is changed by splicing out or repeating silence
or a pitch period. In the tests that follows a drift of 0.5% without losing a frame.

## How long to wait

Each rule below is a one-line change to `wanted_lag`, run through `bench/voice/simulated.py`. Cells
give the median delay in ms, and STOI. The pairs were fewer than in today's benchmark.

| rule | 1% loss | 10% loss | 10% in runs of 3 | 80 ms of jitter |
| --- | --- | --- | --- | --- |
| fixed: 40 ms after the fastest frame | 97, 0.985 | 96, 0.975 | 99, 0.929 | 113, 0.806 |
| the 95th percentile | 66, 0.983 | 152, 0.954 | 192, 0.938 | 139, 0.982 |
| that, plus a frame | 86, 0.985 | 172, 0.968 | 210, 0.949 | 156, 0.984 |
| that, ignoring frames whose copy came first (`0253d29`) | 86, 0.985 | 86, 0.972 | 194, 0.949 | 154, 0.984 |

A fixed wait is good until the network is worse than its guess. The extra frame costs 20 ms, and is
what lets a lost frame's copy arrive in time: without it, 52 of 6,000 frames were made up at 1% loss,
and with it none.

## The wrong guess

The third rule gave 88 ms at 10% loss when it was written (`e859567` has it). Then the media layer
began to send lost frames again, and the same benchmark gave 172. A repair is a round trip late, a
tenth of all frames were repairs, and the buffer dutifully waited for them, although the next frame
had already supplied each one's copy. Now a frame that arrives after its successor is not counted.

Runs of loss have no copy, so there the buffer still chooses to wait for repairs: 95 ms more delay
buys 0.02 of STOI over the fixed rule. For push-to-talk that seems right, and it is a judgement.

## Late or lost

When the buffer is empty nobody can tell which. It makes up a frame and does not move on. If the
frame then comes, as it does after a change of key, it is played and the delay has grown for about
3 s; if a later one comes, the made-up frame stands for it. So a short hold-up loses no words.

## Measuring breaks

The first measure of a break looked for speech that came out 20 dB too low. It reported 70 to 80 ms
in runs with almost no frame missing, most likely because the delay had changed inside the half
second that was aligned as a whole. The benchmark now reports the time between real frames. STOI has
the same weakness, so it understates the quality where the delay changes often.

## After bundles

The same speech and links as in [the first measurement](earlier-figures.md#voice), at `5cedd41`.

| | Mouth to ear p50, ms | Before | STOI | Before |
| --- | --- | --- | --- | --- |
| 2 people | 89 | 86 | 0.985 | 0.985 |
| 60 people | 133 | 130 | 0.977 | 0.986 |
| 10% loss | 173 | 86 | 0.969 | 0.972 |
| 10% loss in runs of 3 | 166 | 194 | 0.919 | 0.949 |
| 20% loss | 179 | 95 | 0.950 | 0.942 |
| 80 ms of jitter | 178 | 154 | 0.980 | 0.984 |
| Real processes on loopback, 2 | 69 and 83 | 48 to 51 | | |
| The same, 60 | 98 and 138 | 52 to 61 | | |

The last two rows are two runs on an overloaded machine, the first at `ea814e1`. Under loss the delay has doubled, for no
gain in STOI. [The cause](#why-bundles-doubled-the-delay-under-loss) was traced later.

A steady tone that starts after digital silence can have a hole of up to 30 ms just after its start. A head start for a
pipe that had paused did not remove it. It comes with a file too, and depends on where in a frame the tone begins, so it
is the speech codec's.

## Why bundles doubled the delay under loss

The cause is the bundles, and the buffer is doing what it should. Everything here is at `d22c1d4`.

The 10% row has three people. Three talkers on round trips of 50 ms meet
[the rule for long paths](bundles.md#bundles-off-the-radio), and send two frames to a packet. Two talkers send one, and so
serve as a control. Each arrival at the buffer was written down, with its time since capture.

| 10% loss | 2 people | 3 people |
| --- | --- | --- |
| Frames to a packet | 1 | 2 |
| Frames that came in order: p50 and p95, ms | 30, 35 | 45, 54 |
| Repairs that came after their copy, and are ignored | 7.1% of frames | 3.4% |
| Repairs with no copy, which are counted | 0.7% | 3.6% |
| Their p50, ms | 98 | 119 |
| Mouth to ear p50, ms | 93 | 173 |
| STOI | 0.973 | 0.971 |

The copy of a bundle's first frame is in its second, and is lost with it. So half of all repairs now count. Losses are
uneven, so 3.6% soon passes the 5% at which the lag grows, and seldom falls to the 1% at which it shrinks. Of the 87 ms
more than the release's 86, about 20 are the wait for a second frame (three people at 1% loss: 107), and the rest is
the wait for repairs. With three people the median is 114 at 3% loss, and 115 at 5%, where STOI is 0.966.

Five one-line changes to the buffer were tried. Cells give the delay's p50 and p95 in ms, and STOI.

| Rule | 3 people, 10% loss | In runs of 3 | 20% loss | 60 people, 1% loss |
| --- | --- | --- | --- | --- |
| As it is | 173, 183, 0.971 | 167, 227, 0.920 | 181, 222, 0.950 | 130, 174, 0.974 |
| No extra frame for one that was overtaken | 156, 177, 0.967 | 159, 226, 0.919 | 169, 206, 0.948 | 131, 167, 0.977 |
| Ignore a frame if the next but one came first | 123, 169, 0.952 | 158, 227, 0.918 | 160, 221, 0.938 | 130, 171, 0.978 |
| Ignore every frame that was overtaken | 116, 165, 0.948 | 135, 224, 0.912 | 158, 190, 0.935 | 130, 137, 0.978 |
| Shrink until 2% are late, not 1% | 168, 182, 0.956 | 151, 216, 0.912 | 178, 203, 0.948 | 130, 167, 0.977 |
| Until 3% are | 164, 182, 0.946 | 139, 204, 0.908 | 177, 206, 0.946 | 129, 137, 0.977 |

Each pays for its delay in words, so none was kept. The third saves 57 ms, and makes up 675 of 18,000 frames where the
present rule makes up 300. The last two were a guess that one lost bundle holds the lag up for 3 s to no purpose. At 1% loss
it does, which is the p95 among 60. But at 10% a buffer that shrinks sooner hunts, and is worse for almost the same delay.

What would bring the delay back is one frame to a packet, or repeating the bundle before, on a lossy path. The first
doubles such a call's packets and its listeners' wakes, and the second its bytes. Neither was tried.

### From pipe to pipe

`processes.py` ran three times on each program, side by side, on 32 cores with a load of about 20. Cells give each run's p50 in ms.

| | The release | `d22c1d4` |
| --- | --- | --- |
| 2 members | 49, 55, 58 | 61, 55, 58 |
| 60 members | 53, 59, 51 | 105, 106, 114 |

Between two, nothing has changed beyond the noise, and the earlier 69 and 83 were most likely the machine's load. Among 60 the
delay is about 50 ms longer. With 59 listeners who each get a packet, a bundle has three frames, and its first waits
40 ms for its last. No buffer can give that back. The other 10 ms were not traced.
