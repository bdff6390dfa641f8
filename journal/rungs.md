# Stepping speech down

Area: transport. Status: decided.

## The problem

Every frame had 80 bytes. Where that did not fit, speech had holes or its speaker was held back. Among twelve on uplinks of 200 kbit/s, one of four talkers was not heard for 29 s.

## The rungs

A minute of two Piper voices was coded at complexity 3, with seeded loss and no jitter buffer. Cells are STOI.

| Bytes | No loss | 1% lost, made up | 10% lost, with the copy if there is one |
| --- | --- | --- | --- |
| 80 | 0.989 | 0.982 | 0.977 |
| 30 | 0.962 | 0.955 | 0.900 |
| 20, wideband | 0.900 | 0.893 | 0.843 |
| 20, narrowband | 0.943 | 0.936 | 0.889 |

The first build kept the wide band on every rung, so that listeners need accept no new first byte. That cost 0.04.

Opus puts no copy of the frame before into 30 or 20 bytes, whatever it is told. So a needless step on a lossy link costs 0.08, and loss alone must never cause one.

## When to step

`bench/voice/simulated.py`, seed 1, with each cap there from the start. Cells give the median delay in ms, and STOI.

| | Always 80 | At any sign of a queue | Once a queue has stood 400 ms |
| --- | --- | --- | --- |
| 2 on 40 kbit/s | 572, 0.840 | 221, 0.887 | 259, 0.880 |
| 4 on 100 kbit/s, two talk | 262, 0.826 | 195, 0.940 | 191, 0.935 |
| 12 on 200 kbit/s, four talk | 300, 0.656 | 243, 0.901 | 248, 0.908 |
| 30 on 500 kbit/s, two talk | 187, 0.980 | 186, 0.979 | 184, 0.979 |
| HaLow, five of 12 talk | 239, 0.950 | 204, 0.959 | 196, 0.939 |
| 4 of 8 behind 250 kbit/s | 373, 0.932 | 210, 0.904 | 209, 0.905 |
| No cap, 80 ms of jitter | 193, 0.984 | 193, 0.975 | 188, 0.983 |

The last column also has a first form of [the shorter wait](the-wait-for-a-copy.md). Jitter showed as a sure queue for 140 to 680 ms at a time, so the eager rule made a
wide link rough. The second rule was kept for that, though it is no better on thin links. Stepping down under any cap was not built: the fourth row shows that 80 bytes serve there.

Behind the backhaul stepping trades intelligibility for delay, since a jitter buffer that waits 400 ms rides that queue out.

With one listener the signs come and go, and one run took 3.5 s to step. So a queue is believed at once if most listeners say that they cannot follow, or within 2 s of a step up.
That was not measured by itself.

## Forwarders who are behind

A forwarder's listeners were named by their seats in the newest view. Naming them by incarnation would cost an envoy's bundle about 120 bytes, so for 700 ms they are named in an earlier view too.
The first build did so across an expulsion, and a test showed that the expelled could then open the outer seal of the envoy's multicast. Only a directed test shows the gain.
