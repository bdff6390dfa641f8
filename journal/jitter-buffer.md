# The jitter buffer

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
gain in STOI. That was not traced. A lost bundle takes Opus's copy with it, so the buffer probably waits for repairs.

A steady tone that starts after digital silence can have a hole of up to 30 ms just after its start. A head start for a
pipe that had paused did not remove it. It comes with a file too, and depends on where in a frame the tone begins, so it
is the speech codec's.
