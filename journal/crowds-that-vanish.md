# A crowd that vanishes

Area: membership. Status: decided.

## The problem

Eight join a call of three, and all die as the first reports its view. With real processes on links of 30 ms, 22 calls of 24 froze. The list went
3, 5, and then 7 or 9.

A view may rest on newcomers' votes only if they have shown the newest view. A newcomer shows it in the instant that it is seated, so its last
packet was enough. The old test killed the crowd before any seat, and never met this.

No rule covers every moment of death: once a crowd is half of the list, its death is a lost majority. A rule can only put that moment later. What is
worth covering is death by the seat itself, such as a crash on the first key, or a shared uplink that the first audio breaks.

## The options

In each, the leader must hear a newcomer again, so long after it first saw that it had taken its seat. Simulated, with 1% loss and jitter of a third of the delay.

Calls frozen, of 12, where the crowd dies 0 / 20 / 50 / 200 ms after the first seat:

| Wait | Links of 1 ms | 30 ms | 150 ms |
| --- | --- | --- | --- |
| None | 12 / 12 / 12 / 12 | 12 / 12 / 12 / 12 | 12 / 12 / 12 / 12 |
| One round trip | 0 / 12 / 12 / 12 | 0 / 0 / 0 / 12 | 0 / 0 / 0 / 0 |
| **100 ms** | 0 / 0 / 0 / 12 | 0 / 0 / 0 / 12 | 0 / 0 / 0 / 12 |
| 500 ms | 0 / 0 / 0 / 0 | 0 / 0 / 0 / 0 | 0 / 0 / 0 / 0 |

Milliseconds until a crowd that lives is all listed, median of seven, for 8 who join 3 / 28 who join 2:

| Wait | 1 ms | 30 ms | 150 ms |
| --- | --- | --- | --- |
| None | 17 / 44 | 430 / 824 | 2,206 / 4,765 |
| One round trip | 26 / 51 | 506 / 904 | 2,656 / 4,824 |
| **100 ms** | 136 / 160 | 548 / 968 | 2,300 / 4,899 |
| 500 ms | 822 / 816 | 1,208 / 1,598 | 2,719 / 5,099 |

The first guess was a round trip, which needs no constant. But how soon a crowd dies has nothing to do with the network, and on a LAN a round trip covers
nothing. 100 ms costs a crowd 95 to 145 ms, once: only the view in which the old members lose their majority waits. 500 ms costs up to 800. The others differ only in
`PROBATION`, in `agenda/probation.rs`.

## What it costs elsewhere

Newcomers who are fewer than the old members never wait. One simulated run of each, before and after, together with [the rule for idle views](idle-views.md):

| Scenario | On the air, p50 | p99 | Played |
| --- | --- | --- | --- |
| `rekey_storm`, 8 joins | 182, 184 ms | 191, 244 ms | 99.98%, 99.98% |
| `busy_call`, 385 seats | 194, 193 ms | 363, 338 ms | |
| `full_call`, which times no join | | | 100%, 100% |

On five more seeds of `rekey_storm` the median was 175 to 187 ms before and 182 to 186 after, and the slowest join 184 to 288 and 195 to 282.

The search played the 6,669 seeds of up to 12 peers among 404000000 to 404008999. Before, 114 failed, and after, 119. Seeds with a Regroup went from 1,170 to 1,156.
In the first 3,000, `progress` rose from 12 to 21, which looked like a cost. In the rest it was 16 and 15. One seed raised an alarm of safety, which was
[an older fault](bugs/open-outlives-hang-up.md).

## A call that has just formed

A tester formed a call of three, and had eight join 100 ms later and die at the first seat. It froze four times of four. The three were themselves newer than a beat,
so they counted as part of the crowd, and a crowd that is already half of the list does not wait.

Now it is too late only once those who were seated *after the request* are half of the list. `a_crowd_that_dies_does_not_freeze_a_call_that_has_just_formed` was marked for it.
The first try made every wave wait. The list then grew by twos, and 58 took 2.9 s to join a call of two, not 0.6.
The second held up a single joiner of a young call by 60 ms. So the old count stands until somebody has been seated since the request, and a crowd that asks only after its first seats is not covered.

## What it does not cover

With real processes on a full machine one call of eight still froze, and none of sixteen on free cores: a crowd that is killed late has lived out its probation.
