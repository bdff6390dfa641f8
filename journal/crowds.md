# Crowds: 512 seats

Area: membership. Status: decided.

## The problem

With only the limit raised, a proposal for 512 was 22 MB of packets, and a bulletin that grew too long was dropped in silence. Smaller calls were not to pay for the mend.
So nearly all that [the manual](../docs/design/transport.md#large-calls) describes is switched on by the size of the view, above 128.

`bench/same.py` found 88 of 90 runs the same as at `c93fc9c9`, with up to 110 peers. In `busy_call` and `leader_lost` some acks of messages over 35 KB are a byte longer.
A small call also differs once it has dropped over 128 devices, which its view now remembers, or met over 256.

## Naming those to whom a shard goes on

| Option | Verdict |
| --- | --- |
| Two bytes for each, as in a small call | At 512 that leaves no room for the shard |
| A fixed tree that everybody works out from the view | The leader could not leave out the dead, or those who have the message |
| **A bit for each seat of a view** | 65 bytes. A carrier may lack that view, so it keeps the shard for up to 400 ms |

## What was slow

These are single runs on the tuning seed, with `--computing 1`, mostly of cuts of 9 to 12 s. They show a direction, and no more.

**Wide links.** Bandwidth was expected to be the limit, but it was the leader's processor. A view took it 300 to 600 ms, and its members took it for dead.

| 512 members | On the air p50, ms | p99 |
| --- | --- | --- |
| Trees alone | 822 | 1,361 |
| The certificate leaves before the next commit is made; evidence is added up only when used; members allow for computing | 514 | 1,567 |
| With 700 ms between queries about the silent, and the mends below | 451 | 1,184 |

Before the last row there were 34 queries to 36 views, and each cost as much as a vote. The slowest two of the last row are returns after a cut.

**Camps.**

| 256 on eight radios | p99, ms | Air, % | Promise 5 |
| --- | --- | --- | --- |
| The leader sends to each camp | 9,973 | 85 | Broken |
| Each shard's root serves the camps | 2,065 | 73 | Kept |
| The next two builds | 6,007 and 6,333 | | Broken |
| Roots only among those who were just heard; a carrier without the view still multicasts; far queues do not pace; leaves go together | 1,591 | | Broken, by 520 ms of gap |
| The last two shards are asked for sooner | 1,314 | 56 | Kept |

The second row was luck: once a camp fell a view behind, its roots dropped every camp's shards. The last was luck too, since three of four fresh seeds break the promise.
In those, one camp's radio fills with unicast control for a second. That is not traced. Members who each ask for the same shards are the first suspect.

**Mobile uplinks.** In a cut from 160 to 280 at 2 Mbit/s, p99 was 3.9 to 5.2 s until a newcomer paused its sweep for the download, and long downloads got parity. Then it was 2.8 s.
The full scenario at first did not form, because a device remembered only 256 addresses. Among 280, two sites once drew the same label, which made every speaker save air that it did not share.

## By size

This is `five_hundred` with fewer members, on seed 101. The slow tail at 60 was not looked into.

| Members | On the air p50, ms | p99 | Busiest sender, Mbit/s | Median sender |
| --- | --- | --- | --- | --- |
| 60 | 239 | 1,729 | 15 | 0.04 |
| 128 | 248 | 406 | 75 | 0.03 |
| 512 | 460 | 1,092 | 15 | 2.4 |

## The lab

Forming one by one reached 185 members in 100 s, so 16 now join together, and only 16 answer the first roll call. The last, which is judged, is whole.
Surveys of every seat took 40% of the processor time, so a crowd's member reuses one for 250 ms.

## Not done

[The next entry](crowds-keep-time.md) takes these up.

- **Gathering votes and beats** on the way back. Each adds a hop or two to every view, and the leader's work is linear without it.
- **A warm tree.** It was not tried. Each entrant is an unmerged leaf, so at twenty changes a second the tree should cool faster than commits can warm it.
- **One download for entrants who share a radio.** A convoy holds 48 KB, which a crowd's list and tree exceed.
- **The search** draws no crowd, so only these scenarios and one test at 136 cover the code. Nothing plays the refusal of a 513th: the tests of a full call lower the limit to 128.
- The page, `status`, the log and a merge were not tried at 500.
