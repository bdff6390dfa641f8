# Downloads behind a thin backhaul

Area: transport. Status: not in the product.

This is built, and is not in the product: see [thin-waits.md](thin-waits.md).

All runs are simulated. Three small rules are in. One download for each site was built, and is kept as [a patch](downloads-by-site.patch).

## The problem

Ten newcomers at a site with 500 kbit/s join a call of 50, in 3 s. Each needs 15 KB. In four runs of 30 s, one of the forty got on the air.

| Seen | Cause |
| --- | --- |
| 15 KB at once into a queue of 12 | A path that nothing is known of has no [window](straits.md) |
| The same source sends a second and third download beside the first | It forgot an answer after 1.5 round trips, whether or not that had left |
| Up to five sources for one newcomer | It asks elsewhere after two round trips without a fragment, and the last source goes on |
| Tests of width, 100 to 200 kbit/s | A full queue drops long datagrams first |
| 300 to 700 kbit/s of challenges, and as much of searches for a bridge | The newcomer has its seat long before it can read anybody |

## What is in

A newcomer's download has a window of its own, of 4 KB, which grows fourfold if replies are prompt. An answer is remembered while the link still sends it.
A receiver waits as long as it has been receiving, up to a second, and tells the old source to stop. Nobody tests a path's width behind a queue.

| Four runs, kB in each | Downloads | Width | Knocks | On the air, of 40 |
| --- | --- | --- | --- | --- |
| Taps alone | 11,525 | 1,164 | 1,534 | 1 |
| With those rules | 7,602 | 927 | 1,411 | 4 |
| With the patch too | 2,872 | 485 | 540 | 25 |

The rules were measured together, and not one by one. On 16 seeds of `left_call_gains_a_companion` they took downloads from 296 to 284 kB, and tests of width from 107 to 83.

The window first applied to any long message on a young link, and four tests of the links said no. Membership now says who is a stranger.

**Cancelling went too far.** A seated member behind a full backhaul waits its turn in the sender's window, hears nothing, and asks elsewhere. Each change then cancelled its keys, and it was given new seats for up to 28 s.
Across a backhaul a member's download is now left to finish. That took the scenario from 18 failures in 80 seeds to 13, and the waits of over 13 s went.

## The patch

The first newcomer of a site is its *pioneer*, and is served and seated alone. The rest are held, are then referred to it, and share one view once they have caught up.

- A pioneer lacks the view that the others' tickets name, so the issuer vouches for a later one along with its referral. That extends trust, and has had no review.
- A newcomer that overhears a member next door knocks there, and stops its far source.
- A live member does not return the knock of somebody with no call, a sweep sends only its first turn whole, and the leader pushes nothing to one who cannot read it. These three took the hard seeds' knocks from 372 to 362 kB, with the rules above.

**It is not in,** because every run of that scenario still breaks a promise, and the median wait is 4 to 7 s. What remains is not downloads.
The pioneer alone, with no site mate yet, talks to 50 listeners one by one: 1.8 Mbit/s. They all report, challenge and offer bridges, and the referrals are lost in that.
Only the leader knows a lone member's site, since bulletins leave it out. So any other member that is asked still serves, and so does a new leader.

It was [measured again](a-full-backhaul.md#ten-newcomers-behind-500-kbits), which showed what else the collapse feeds on. To land it: mend that, have bulletins name a new seat's site, let a lone talker behind a backhaul use a forwarder, and measure again. It was written on top of [the larger patch](thin.patch), part of the way through. It has no tests of its own.

## The test that passes by being slow

In `left_call_gains_a_companion` four people join at 5.83 s behind 624 kbit/s, and their whole site changes address at 6.55 s. Its mark excuses gaps from 7.0 s.

| Build | Seeds that fail | Median wait, ms |
| --- | --- | --- |
| Before | 7 of 60 | 1,785 |
| Taps | 11 of 60 | 1,534 |
| With cheaper sweeps and downloads | 16 of 32 | 1,255 |
| With pioneers, in three stages | 20, 12 and 7 of 32 | 1,315, 1,421, 1,160 |
| And the issuer's word, so that the pioneer can serve | 14 of 32 | 1,396 |

Whatever seats the joiners sooner has them on the air when the site moves, and that gap begins before the mark. The old build mostly had nobody there to miss anything.
With one member there, the move alone offers the backhaul more than it has: voice to both the old and the new address, repairs of both, relays, and two views.
Sending only to the new address gave 6 of 32 against 7, and with no repairs or relays either, 7. So no one of those is the cause.

Four more rules were tried on the final build, on 48 other seeds.

| Rule | Seeds that fail |
| --- | --- |
| None | 10 |
| Media goes only to a mover's new address, across a backhaul | 11 |
| A site's later entrants wait until they have the list, and are in touch | 12 |
| Both | 15 |
| Over 35% lost toward a whole site is taken for a full queue: one envoy, no repeats, no repairs ([patch](flooded-backhaul.patch)) | 9, against 8 on its own parent |

**So it is open,** and [later rules](a-full-backhaul.md) did no better. A queue that stays full is put down to a longer route within 2.4 s, and links that begin behind it never see it.
Three talkers then send each bundle to two envoys and one lone listener: 850 kbit/s into 624, for good.

**The wrong guess** was that the test measures control. It has at least three faults: that move, waits that add up to 10 s over two splits, and talk that goes to each listener in two branches after the heal.
