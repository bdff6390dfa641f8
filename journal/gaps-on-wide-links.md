# Gaps on links that have room

Area: transport. Status: decided.

Fresh seeds of `muster lab search`, leaving out those with a radio or a cap. The checker holds bridged pairs to `time` in every row.
Each row has other seeds, and the source changed between them in more than these fixes, so the counts show only a trend.

| Source | Seeds from | Peers | Played | Broke `time` | Failed at all |
| --- | --- | --- | --- | --- | --- |
| Before | 131000000 | Up to 12 | 2,361 | 24 | 26 |
| With most of the fixes | 131030000 | Up to 12 | 2,440 | 10 | 15 |
| With the first fixes of bridges | 131000000 | 13 to 60 | 367 | 7 | 10 |
| With the second | 131020000 | 13 to 60 | 386 | 7 | 9 |

The last changes were not searched beyond the slice that CI plays.

## Causes, by share

| Cause | Of the first 24 | Now |
| --- | --- | --- |
| A bridge was found late | 9 | [Mostly mended](bugs/bridge-hidden-by-its-own-search.md) |
| A member counted a majority to expel a listener, and the others did not | 6 | Five were stale answers, and are mended. In 131003535 the majority was real, and the leader restarted |
| Two moved together, and only a device with no seat stayed put | 3 | [Mended if it has only restarted](bugs/movers-lose-each-other.md) |
| A leave was voted as its person came back | 2 | [The checker was wrong](bugs/gaps-that-the-checker-must-allow.md) |
| An idle mover was dropped | 1 | [Mended](bugs/mover-dropped-in-a-hurry.md) |
| Others | 3 | Not traced to the end |

## Places to start

A seed replays its fault only until the timing changes.

| Seed | What happened |
| --- | --- |
| 131032764, 131009837 | Two move together beside a member whose disk came back empty |
| 131020946 | A large call that has met a queue finds its bridge after a second |
| 131020529, 131034823 | A key is late: behind a bridge that is a newcomer, and after most have restarted |
| 131022029, 131021584 | A talker is unheard for 1 to 3 s, after a long pause of most members, and after most have restarted |

## The next round

| Source | Seeds from | Peers | Played | Broke `time` | Failed at all |
| --- | --- | --- | --- | --- | --- |
| `9401114c` | 172000000 | Up to 12 | 2,836 | 11 | 26 |
| `9401114c` | 172100000 | 13 to 60 | 108 | 3 | 6 |
| Nearly the last, with the fixes below | 172200000 | Up to 12 | 862 | 4 | 8 |

So the search shows no gain, and is far from none in 20,000. Large calls were not searched again. Its failures have little in common:

| Seeds | What happened |
| --- | --- |
| 172001387, 172005065, 172005391, 172201660 | Several move at once, and move again or have restarted members beside them. Gaps of 0.5 to 1.6 s |
| 172004470, 172004984, 172100157 | A bridge is found in 580 to 660 ms: as the relay's own link worsens, beside a false cap, and at 70 ms |
| 172003492 | A majority had voted the listener out, and the list then grew |
| 172200190 | A leave was being voted as its person came back, beside full disks |
| The other eight | Not traced |

Generated calls with one kind of fault showed causes sooner. Of 500 bridged splits of 4 to 16 members, three in ten after a short pause, 24 broke `time`, and 5 after
[a stall no longer slowed the search](bugs/gap-of-one-pair-in-a-busy-call.md). Other such calls led to [the camp's late bridge](bugs/camp-finds-a-bridge-late.md).
A marked test led to [a false cap](bugs/cap-from-a-paused-receiver.md).

Two seeds of `busy_call` in the simulator had gaps of 80 and 120 ms at `9401114c`. The gaps of 694 ms among sixty who all talk on a channel are not traced.
