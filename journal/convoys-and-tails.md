# Who sends an entrant what it lacks

Area: membership. Status: decided.

Figures are in ms, from `lab sim`. A cell is the median of the runs' p99, and its range. Causes were read from a scratch build that printed every message.

## The proposer as guide

An entrant used to pick a source and fetch, and often picked one that was behind. Since `80e42b9b` its knock says what it lacks, and the proposer sends that unasked.
A returner names the leaves and the list that it has kept. The entrant stages its key during the vote, and a voter follows the commit only once its write has begun.
The holds that are meant for a side no longer fire for the few whom a busy call always lacks. These were not measured one by one.

It had a cost that nobody saw at first. When eighteen restarted together, the leader guided them all, five to a view. On one seed it sent 544 long packets in one instant.

## A side in one view

A camp came back five at a time, so that their downloads would fit the air. But each view added a commit to the download of everybody before it. In `camp_returns` twelve took six views
and 4.2 s. The list, the step and the Welcome are the same for all, so they need cross only once.

| Option | Verdict |
| --- | --- |
| One view, and a download each | Tried [before](entry.md#one-guide-in-the-place-of-escorts): 800 packets at once, and 13 s |
| Send it to one of the side, who multicasts it under their old key | Not built. Whoever has been expelled from that side would see the later lists |
| The side's hub carries all the requests | Not built. It would spare 26 knocks of 27, and puts a hop before each |
| **One multicast, under a key that the proposer hands to each** | Chosen. Closings had such a key already |

| Step by step | `camp_returns`, seeds 1-8 | Seeds that break a promise | `radio_split`, seeds 101-104 |
| --- | --- | --- | --- |
| `783b1573` | 6,512 (4,842-20,319) | 8 | 1,367 (988-1,419) |
| The proposer as guide, among other changes | 4,571 (2,443-7,371) | 7 | 1,325 (1,257-1,416) |
| A convoy, and a wait for the side | 1,959 (1,158-10,574) | 1 | 733 (626-953) |
| The three mends below, and those of the tails | 1,152 (859-1,354) | 0 | 608 (505-682) |

- No member could open the convoy, so each took it for a sign that it was behind, and 30 fetched from the leader. The header now says what it is.
- Each of the side knocked at three doors, and an answered knock costs a radio six packets. It now tries one, and leaves time for the others.
- The side's hub heard the majority for a moment, and reported no company. It came a view late, and the others fetched from it.

Four who restart together in a camp get a convoy too. That took `radio_unseen_queue_restart` from 1,252 (975-1,611) to 669 (528-973). Nobody waits for them, since they cannot know their number.

The 608 was luck. On a later build and eight seeds `radio_split` takes 852 (597-1,228): on three seeds somebody needed a further view, and on one a passenger got its seat 850 ms late. Neither was traced.

## The tails

The six slowest waits of one `busy_call` showed the first three causes. The fourth was read from the code.

| Cause | Change |
| --- | --- |
| A ticket from before its holder's leave made the request void, which cost a round trip | The request is dated by the view that it has kept |
| The ticket's issuer was cut off, and only an issuer guided where a ticket was five views old | With room, the leader does too, up to 64 |
| A member who had restarted was dropped by the view that could have seated it | The drop waits for a view |
| One who was cut off alone knocked at the pace of half a call, once in 600 ms | It knows that it is alone |

Together they took the p99 from 316 (280-331) to 303 (284-354) on four seeds with `--computing 1`, which is within the noise. The p95 is 263, and is [the wait for the view in flight](voting-ahead.md).

A thin leader refers a laggard to another member. A seated one ignored that, and asked the leader again for 2 s. It now asks the one whom it is sent to.

## Against `783b1573`

At `503a2601`, on seeds 101 to 108. Seeds 101 to 104 of the first row had been used for tuning.

| | `783b1573` | Now | Seeds that break a promise | Air, % |
| --- | --- | --- | --- | --- |
| `radio_split` | 1,292 (988-1,419) | 852 (597-1,228) | 0, 0 | 20, 18 |
| `shared_radio` | 647 (557-33,665) | 621 (460-2,114) | 2, 1 | 62, 54 |
| `split_33_27` | 630 (546-747) | 647 (476-727) | 0, 0 | |
| `no_multicast` | 549 (389-677) | 430 (370-686) | 0, 0 | 44, 43 |
| `two_camps` | 651 (532-985) | 623 (421-1,677) | 0, 1 | 19, 19 |
| `camp` | 926 (627-1,180) | 903 (647-1,254) | 0, 0 | 55, 55 |
| `long_range` | 708 (557-896) | 710 (541-968) | 0, 0 | 41, 41 |

On two seeds `783b1573` fills the shared radio for good. The one here has a gap of 1,060 ms, and recovers. In `two_camps` an heir in the other camp was sent the dead leader's commit
by every voter. Only three of a site attach it now, and that seed's gap is 180 ms.

## With real processes

`d69d30d7` ran by turns with `783b1573` on 16 cores, on seeds 9101 to 9103. Cells give each run.

| | `783b1573` | `d69d30d7` |
| --- | --- | --- |
| `busy_call`, p99 | 467, 667, 782 | 433, 415, 425 |
| Its p50 | 240, 260, 296 | 221, 229, 242 |
| Its longest gap of all | 100 | 240 |
| `leader_lost`, p99 | 526, 651, 583 | 495, 465, 536 |

On a LAN the wait for a side was a few milliseconds, since it went by the round trip. Busy processes knock 200 ms apart. In `split_33_27_on_a_channel` 16 came back in one view, and
the other ten lost them for 950 ms. The wait there is now the full 600 ms, which costs no gap, since the side hears itself meanwhile.

That story still fails on eight cores of a busy machine. The longest gaps were 757, 806 and 1,784 before the change, and from 432 to 1,289 in eight runs after it, of which one held. Most of these runs were profiled or printed traces.
`783b1573` had 395 and 814. After the heal about seven cores are in use, against 6.2: 30% of that is Ed25519, and 10% multicast DNS. Some of the gaps come as the call forms.
The three slowest runs after the change also failed a finding of secrecy. One was traced: a listener played a frame 550 ms before its speaker reported the view that seats them both.
A speaker uses a view before it has saved it, and the check allows 250 ms for that. The listener had its seat, so nothing leaked.

## What is left

- **The air of a change was not cut.** `shared_radio` spends 27% of its air on unicast control, and 17% on multicast.
- **A side with no multicast gains nothing.** It gets no convoy, and no wait by its stated size. Nor does a side of two or three.
- **A returner may fetch from the first to answer,** though that one has no quorum, and then waits 900 ms for it as its guide.
- **A dead leader** is suspected after about 160 ms, and the first phase begins at 205. `leader_lost` takes 473 (397-576) with `--computing 1`. Suspecting sooner was not tried, because a busy machine pauses for longer.
- **A blackout on HaLow** is as slow as it was, 4.1 s. Leaving a saved call's members out of the channel's sweep for longer changed nothing (4,117 to 4,108 on 16 seeds, beside other changes). Building no tree for the closing gave 3,873. Neither was kept.
