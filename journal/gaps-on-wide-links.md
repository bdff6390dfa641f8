# Gaps on links that have room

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
