# A site returns as one

Area: transport. Status: decided.

## The problem

`field/dishes` broke a promise on 13 seeds of 24, and was no faster than 0.3.0. [Two causes](sites.md#what-was-missed) were known. A scratch build then named the frames in every
datagram, and a script charged each to its radio. That showed seven, and two of them were the largest.

| Sign | Cause | Mend |
| --- | --- | --- |
| Movers still said "moved" 9 s after the move | Each first contact with one who knew the old address passed for a new move, and the mover probed everybody again | A witness who has not reached us since the last move shows no new one |
| 1,300 relayed datagrams a second, for 5 s | Each pair across the backhaul found the other alone, and mostly through a relay | The bulletin carries new addresses. A link changes over, and sends nothing |
| The same, after those two mends | A host that is not told of its move looks as if it were behind a NAT. All 1,400 pairs then opened their paths within 0.8 s | On a shared radio a large call takes 20 s over that |
| A regrouped site took 3 s to come back | The branch that it resumed counted those who had dropped it as its quorum. It started ballots for a past view, knocked at its own old leader, and fetched from neighbours who knew no more | Nobody in a later view counts toward regaining a quorum. The camp scouts together, and knocks where the ticket says |
| Passengers got no download | Their views differed by one or two, so there were several convoys of 20 kB at once | Views fewer than eight apart share one |
| A first phase every 20 ms, for 3 s | A `Prepare` by multicast bears no status. So no rival was known to be campaigning, and each outbid the other at once | A fresh `Prepare` counts as that word |
| A member was dropped while the call formed | Bulletins reach another site through envoys, so its beats never showed that it heard the hub. A few lost probes were then enough | A beat that says that the bulletin came counts |

## Step by step

Each cell is one run's p99 in seconds, on seeds 11 to 14, which were used for tuning. A star is a broken promise. Any change deals new dice, so a row shows little more than a direction.

| | 11 | 12 | 13 | 14 | Air, % |
| --- | --- | --- | --- | --- | --- |
| One announcement, and addresses in the bulletin | 4.3 | 5.2* | 3.4 | 2.0 | 35 to 45 |
| And the slow opening of NATs, the site that is found as one, and the camp that scouts together | 3.6* | 2.8* | 3.7 | 1.6 | 33 to 39 |
| And no quorum from later views, and one convoy | 1.9 | 2.5* | 5.5* | 1.6 | 32 to 44 |

The two stars of the last row are the false drop and the duel. With those mended, seeds 21 to 28 all kept every promise, at a p99 of 3.4 s (2.9 to 4.1).

## Wrong guesses

- **That the bulletin's addresses would do.** The first version took no hearsay where there was a NAT, and so never acted. Behind a NAT the hub's view of a mover does serve a third site, unless the hub is at the mover's.
- **That a camp could scout together for nothing.** Sixteen then asked for the merge at once, and each sent every straggler a voucher. They now take turns of 40 ms.
- **That three sites were the hard case.** A scenario of two, written as a test, was *slower* than before: 1,302 ms against 1,082, and one seed of eight broke promise 5. With all of one site dropped, nothing showed the
  leader that a backhaul lay between, and it sent the convoy to the old addresses. The quicker knocks had only brought the convoy ahead of the proof of those. `site_moves` now takes 502 ms (415 to 847) on 16 seeds.

## What it costs

A large call behind real NATs may need a pair's path before its turn in those 20 s, and then seeks a relay first. That was not measured: the checks with real NATs have small calls.

## Why the bounds are still missed

The p99 is about the second-worst of 120 waits, and on most seeds those are of people who join or restart at the blocked site. Their clock starts when the first person there regroups, at about 20.6 s. The lab's other people follow
a second after the offer, and a call of one needs five views to seat 24. So 1.3 to 1.5 s have gone by the heal at 22 s, of a bound of 1.5. The merge then takes a view in each call.

The air is spread thin. In one trace of the base's radio, by the script's count, talks took a fifth of what was used, searches for a bridge to a blocked site a tenth, and credentials nearly as much. Every pair still shows those by unicast.

## Two faults after the merge

- **The hub forgot that a member had been informed.** It judged by the last beat alone. In `found/camp_returns`, two lost bulletins had a camp say that it was uninformed, and three were dropped for a silence that had never been. The time of the last informed beat is now kept.
- **A full radio passed for a lost site.** In `found/too_many_half_on_one_radio` every envoy swept the call for a bridge, and on two seeds of eight the radio never cleared. For a minute after a full queue no site is now taken for lost,
  and the median longest gap fell from 5.3 s to 2.3. A site that is really hidden in that minute is found pair by pair. Four seeds each of `lone_bridge` and `tunnel` gave the same figures with and without that rule.

Seed 35 of `dishes` loses 620 ms between two of one site, at 5.7 s. That is not traced.
