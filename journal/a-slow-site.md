# A slow site is outrun

Area: transport. Status: not in the product.

**Not mended.** Twelve of forty share a radio of about 300 packets a second, and eight of the rest hang up and come back within 5 s. The radio fills, and stays full. About 55% is played, and gaps reach 25 s.
`found/slow_site_is_outrun` shows it. All figures are simulated, with [the work on thin links](thin-waits.md) applied. [The switches](slow-site.patch) go on top of that, and are named in `X`.

## What fills it

At rest the radio carries 88 packets a second. In the second after the first leave it is offered 448:

| A second | What |
| --- | --- |
| 90 | Marks and their replies, mostly of members who have just seen a queue |
| 76 | Blind offers to be a bridge. The talker's envoys are late, it asks everybody, and 26 outsiders each write into the site |
| 39 | That search's own rounds |
| 48 | The two views: shards and certificates, in and by multicast |
| 27 | Votes |
| 16 | The hub's brisk beats, since one of its watchers is there |

One overflow loses some shards. From then on requests for shards, keys and views, bulletins by unicast, and searches keep it at 300 to 600, with no kind over a fifth.

## What was tried

| Switch | Rule |
| --- | --- |
| `w` | A hub that shares no site has no watcher at the one large site |
| `h`, `h2` | No search for members of a site that is still heard |
| `m`, `m2` | No marks on control behind a queue |
| `r500` | After a long queue, views are 500 ms apart |
| `c1`, `c0` | While the air is short, a view waits until two thirds of each large site have the one before the last, or the last. For 1.5 s at most, or with `long` for 4 |
| `e`, `q` | A listener asks no envoy for keys; or nobody, after a long queue |

| Switches, on four seeds | Played, % | Mean worst gap, s | Broke `progress` |
| --- | --- | --- | --- |
| None | 55 | 13.6 | 4 |
| `w,h` | 56 | 14.2 | 4 |
| `w,h,h2,m,m2` | 51 | 16.2 | 4 |
| `r500` | 68 | 5.8 | 3 |
| `w,h,h2,m,m2,r500` | 74 | 8.6 | 3 |
| `c1,e` | 67 | 5.2 | 2 |
| `c0,e` | 85 | 3.3 | 1 |
| `c0,long,e` | 74 | 9.8 | 2 |
| `c0,long,q,h,h2,m,m2` | 93 | 1.8 | 0 |
| **The same on four new seeds** | **72,** against 59 | 7.3, against 11.2 | 2, against 4 |

So the best row was largely luck. Holding views back helps every time, and cutting the searches and marks helps only with that. None was kept: it would slow every join of a large call with sites, by an amount
that was not measured, and the site still collapses.

My wrong guess was that the first second decides. Taking out three quarters of its extra load changed nothing. Catching up costs each member a commit of 4 KB by unicast for each view, and twelve of those take longer than the views do.
The cure is most likely one download for the site, by multicast, as a site that has been dropped already gets.

## What else still fails

The same build played eleven other scenarios of thin links on four new seeds each. Those that broke a promise are below. The product lacks most of that work, and was not played on these seeds.

| Incident | Seeds that broke a promise | Played, % | Mean worst gap, s |
| --- | --- | --- | --- |
| Ten newcomers behind a backhaul of 500 kbit/s | 4, all of `progress` | 95 | 7.0 |
| Leaves, joins and the leader's death among 28 on 112 kbit/s. `found/views_on_thin_uplinks` is its kind | 4, two of `progress` | 79 | 1.0 |
| 36 whose uplinks narrow to 140 kbit/s in mid-talk | 4 | 86 | 2.3 |
| The same with a few wide members | 4 | 93 | 1.6 |
| Many move as the leader dies | 4 | 92 | 1.4 |
| Thin sites in a row, with one break | 4 | 95 | 1.3 |

Of fifteen scenarios that were cut down from the search, ten pass on nine seeds. Three fail at a queue on 3 to 7 of them, and one on 3 has [the late key](holes-and-holds.md#three-kinds-of-silence-that-the-search-had-found).
One breaks `progress` on all nine, as 0.7.0 does on the five that it played. There a leader restarts from an old disk on a new address, and all whom that disk knows have moved or are cut off. It is told that nobody answers, and the checker
demands that it be told that it is cut off. Nobody has its address, so the checker may ask too much. It is unchanged.

On 100 hard seeds that no rule was tuned on, that work sends 3% fewer datagrams of control than the product did before it, and 16% fewer bytes. `time` broke 6 times against 7, and `progress` twice against once. The aim was half.
