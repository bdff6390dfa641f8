# Crowds: keeping time

Area: transport. Status: decided.

## The problem

With [512 seats](crowds.md), all three scenarios missed their bounds, `eight_camps` broke promise 5 on three seeds of four, and real processes played two thirds of their frames.

Unless it says otherwise, a figure here is from single runs on seeds 1 to 4, with `--computing 1`. `five_hundred` was cut to 10 s and `five_hundred_mobile` to 17.
The mends were measured in two batches, so **no single one's gain is known.** [Performance](../bench/RESULTS.md#large-calls) has fresh seeds of the whole scenarios.

| On the air at p99, ms | Before | First batch | Both |
| --- | --- | --- | --- |
| `five_hundred` | 1,105 | 1,267 | 644 and 667 |
| `five_hundred_mobile` | 5,628 | 2,054 | 1,814 and 1,834 |
| `eight_camps` | 2,073 | 1,203 and 1,347 | 701 to 816 |
| Its longest gap | 940 | 380 and 1,120 | 200 to 240 |

## What the traces showed

The earlier guess for the camps, that members ask for the same shards, was wrong. Most causes were habits that are cheap when a few have them.

| Where | Cause | Mend |
| --- | --- | --- |
| Camps | A third of all packets tested multicast or timed the uplink. Whoever carries does that, and in a crowd all carry in turn | Only talkers and the hub do |
| | Those who lost multicast asked the whole camp for help, 480 times a second | Eight helpers at most, and no unicast |
| | Votes and testimony took a third of the leader's air | Only a majority and a margin answer at first |
| | A member that healed was dropped in the same moment | Its knock holds the drop for two round trips |
| | Entrants knocked at far doors, which sent them home | They knock where they overhear multicast |
| Mobile | Every entrant of a channel met the same member first | Each sweeps in its own order, and passes over busy members |
| | A download took longer than the wait for it, and was sent again | The wait follows its length |
| | Each pair swapped credentials: 33,000 messages in 10 s | Two pairs a second for each member. Talkers show theirs to all |
| Wide | Twelve commits of 42 KB for a healed member overflowed its link, which dropped the views | It takes a new seat when that is shorter |

Three tries lost. Slower credentials with the old time for asking again tripled those messages. A limit on commits that only the server knew made the asker wait for nothing.
A member that served a download handed its shards to another, and p99 went from 1,814 and 1,834 to 1,873 and 2,140.

## A busload

Twenty-four newcomers at one camp each need 65 KB. They were sent it two or three times over, since every door named another host.
Once seated and without a key, each also drew its own copy of the frames and shards.

| `busload`, seed 1 | Slowest, s | Longest gap, ms |
| --- | --- | --- |
| Before | 9.8 | 1,000 |
| Two hosts, who space downloads by the clock | 17.7 | 700 |
| Four hosts, who wait for their queue to empty | 9.5 | 1,060 |
| The leader seats four at a time, and anybody serves | 6.1 | 840 |
| **Both of those** | 3.0 | 240 |
| Both, and only the seated are served | 2.8 | 240 |

The clock lost because a link sends its shortest message first, so the list starved behind all that followed it. The last row would starve those who need the list before they can ask for a seat.

One multicast for all would take a tenth of the air, and **is not built.** Any passenger could seal a convoy, and a newcomer has no view against which to check one.

## Word of a shortage

The window of control (`a2a2d550`) lets a member tell the others that the air is short, and bundles then cross without their repeats. After it, `eight_camps` took 57 to 63% of the air and broke promise 5 on two of seeds 301 to 304.
`busload` broke it too. A crowd is now exempt. Those three runs then kept it, and `eight_camps` took 50 and 53%. No other seeds were played. `troubles` broke on seed 301 in the same build, and was neither traced nor played again.

## A false eviction

In `troubles` on seed 201, 231 fell silent together. One of the rest beat on, but the leader had no fresh proof that it was heard there. It probes the late in turn, 3.5 s to the round, and dropped that member after one try.
Those who are still heard now go first. The seed no longer plays the same run, so the mend rests on the trace alone.

## A warm tree

`costs -- warming` lets the neighbour in the tree of a leaver make each commit, which warms most of what the removal cools.

| Members | Replaced in a view | Cold commit, KB | Warmed |
| --- | --- | --- | --- |
| 60 | 1 | 5.7 | 1.3 |
| 256 | 2 | About 21 | 5 to 7 |
| 512 | 4 | About 42 | 19 to 26 |

So at the pace of `five_hundred` it halves the commit. It would add a round trip to every view, and make each wait for a member who may just have died. It was not built.

## Processor time

Work for every seat was taken out of each packet and wake, and peers on one thread share the view that a step makes. `bench/same.py` found all 71 runs the same. `two_camps` went from 28 to 19 s, and a wide call of 160 from 65 to 37.
Huge pages are 15 to 20% of that. Another allocator gave 10% more, and was not worth a dependency.

The rest is mostly copies of the MLS tree. The library's index of it is now left out, which saves a quarter of each epoch's memory. A join costs the same at 60, and 0.6 ms more at 128. That grows with the square, to an estimated 10 ms at 512.

A real member of 300 spends about 11 ms on a view, a third of it on the certificate. So 500 on 32 cores all stall for some 200 ms at each view. That would explain their late frames, but **was not traced.**

## The log

Each step had the view before it as a spare: 15 MB for 447 joins, so the whole log would have held some 640 views of a full call. A crowd now writes one spare in 32.

## The search

Of the first 15 crowds that it drew, from seed 1,000,000,000,000 at `f3677a9a` before its rebase, **8 failed:** six on progress and five on time, and none on safety.

| Seed ends in | What was seen |
| --- | --- |
| 177, 1398 | Sixty or more leave and join at once on five radios, which stay full for over 10 s. In 1398 most of that is requests that members pass on |
| 1122 | Half the disks are copied, and so is that of a newcomer in an unfinished vote. Only a Regroup gets out |
| 1120, 1447, 1655, 1878, 1970 | Not traced |

## At 500, otherwise

With 445 real processes on eight cores, `status` took 20 ms and `log --verify` 2 s. Joins stalled at about that size, and once the call lost its majority for seconds. Neither was traced.
In `troubles`, the timeline shows the 513th refused as full after 54 ms. No check asserts it. The page was not tried.

## Not done

Votes and beats are not gathered on the way back. That adds a hop or two to each view, and `five_hundred` has no 50 ms to spare.
