# One late member is no queue

Area: speed. Status: decided.

## The problem

In about half of the real runs of `busy_call` the leader [stopped voting ahead](the-slowest-joins.md#real-processes), on links with no queue. A sign of a queue is remembered for a minute, and a run did not record which sign it had been.

## The trace

[A patch](signs-of-a-queue.patch) logged every sign, every long round trip and every late wake. Twelve runs were played, four at once on 32 cores, on seeds 400 to 403, 410 to 413 and 420 to 423. The leader lost its room in seven.

- All seven were round trips, and none was a cap or a wait of media.
- The leader's own stall was 1 to 14 ms at that moment, and the last reply was 117 to 434 ms late.
- In five the late replies were all of one member, and in two they were of two.

A smaller call in which members are only paused or cut off showed what such replies are. A member that resumes reads pulses that waited in its socket. Those that came with control bear no time of arrival, so it reports them as just received.
The rule against that was to believe a queue only once it has been seen at two moments, 50 ms apart. One pause gives two such moments in two ways:

- Its first replies overtake each other. Only a repeat of the *last* report is ignored, so the same late pulse counts again in the next beat.
- It needs more than one wake to read all that has waited.

A pause of over 600 ms is ignored, but the last pulses of a long pause have waited for less.

**The wrong guess** was the leader's own processor, for which [an allowance](the-slowest-joins.md#a-true-tablet) had already been built. It was the member's. The rule of two moments is older than this round's work, and 0.7.0 lost its room too, so this was no regression.

## The options

| Option | Verdict |
| --- | --- |
| Ignore a report of a pulse that is older than the last one reported | Not built. It mends only the first way, and changes every link's estimate in every run with jitter |
| Believe a queue only once a pulse that was sent after the first late reply is late too | Not built. A real queue would be found a long round trip later, on radios too |
| Date control by the kernel too | Not built. A date is believed for only 500 ms |
| Forget a sign sooner | Not built. Sparing the air ends a queue, so a thin link would be filled again and again |
| Ask for two late members | Two of the seven had two |
| **The hub of more than 16 asks for three, while nothing else speaks of a queue** | Chosen |

A queue of the hub's own makes dozens late. With a cap, a shared radio or a queue in the last minute, one member is enough, as before. So is any wait of media. A queue that only one or two members are behind no longer makes the whole call thrifty.

## What it gains

One build with a switch for this rule, and one for [Ed25519 votes](listed-votes.md#the-trigger-mended). The four ran at once on eight cores each, and changed cores in each turn. Seeds are 500 to 503. No run had a violation.

| Real `busy_call` | Views proposed ahead | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Before | 169, **49**, **9**, 164 | 190, 221, 249, 189 | 312, 502, 466, 654 |
| **With the rule** | 176, 164, 155, 179 | 177, 181, 173, 183 | **281, 317, 345, 408** |
| Before, with BLS alone | **113**, **63**, 166, 158 | 211, 228, 207, 213 | 460, 661, 386, 580 |
| With the rule, and BLS alone | 178, 155, 146, 156 | 203, 195, 214, 207 | 360, 325, 543, 371 |

By its count of views, the leader lost its room in four runs of eight without the rule, and in none of eight with it. In the last two turns the host kept the machine waiting, for 55 and 22 s over all its cores. One run of the last row had a wait that had not ended when the run did, which was not traced.

## What is left

The goal of 225 is missed. With the rule, 99% of joins are proposed within 103 to 131 ms, chosen within 189 to 235, saved within 229 to 318 and on the air within 277 to 408. Without it they were proposed within 103 to 395.
So the wait for a proposal is no longer what varies. The time after the choice does. It was not traced here, and holds the entrant's download, a disk that four calls shared, and the last listener. [Counting and parity](the-slowest-joins.md#what-each-gains) aim at that.

- `leader_lost` was not played with this rule. Its 277 to 330 are [made of trips](the-slowest-joins.md#why-leader_lost-stays-at-300), which the rule does not touch.
- In each run up to five other devices, mostly one or two, still took something for a queue or a cap. Such a member copies no votes for a minute.
