# A backhaul that fills, and the rules that did not cure it

Area: transport. Status: not in the product.

Nothing here is in the product. All runs are simulated, on top of [the work on thin links](thin-waits.md). The rules of the first table below are in
[a patch](a-full-backhaul.patch), each behind a letter in the environment variable `X`, or in [that for downloads](downloads-by-site.patch).

## The problem

In `left_call_gains_a_companion` six of eleven share 624 kbit/s. In thirteen seconds they are split three times, lose their leader four times, hang up, rejoin, move, and send texts and alerts, while three talk.
The test plays nine seeds. Of others, 8 in 64 and 4 in 40 fail with the work on thin links, and 7 in 60 without it.

So that work does not make it worse. **Nine seeds pass on about one deal in three, and the product happens to hold such a deal.** Any change of timing gives it up.

## What fills the backhaul

These are the bytes offered in each quarter of a second that asked for over 90% of it. That is 5.1 s of each run, on 16 seeds. Beside them are 100 hard seeds of the search.

| Share, % | This scenario | Hard seeds |
| --- | --- | --- |
| Voice and its repairs | 26 | 18 |
| Knocks and answers, whole | 15 | 18 |
| Downloads: views, Welcomes and keys | 13 | 9 |
| Proposals and certificates | 10 | 17 |
| Notes | 9 | 6 |
| Requests that are passed to the leader | 2 | 5 |
| Tests of width, and slices | 2 | 2 |

No kind of control is a fifth. With a backhaul of 800 kbit/s its drops fall from 139 a run to 22, and yet 6 seeds of 64 fail. With no texts or alerts, 2 do.

## Four faults

Twenty failing runs, of two builds with some of the rules below, were sorted by their first violation. One to three of each kind were traced.

| Runs | What breaks | What the trace showed |
| --- | --- | --- |
| 7 | A gap that begins before the mark's 7.0 s, or is longer than it allows | The first joiners are on the air while the rest download: Welcomes, knocks and greetings offer 1,020 kbit/s. Then the site moves. Talkers guess relays, send 900 bytes to catch up, and test each such path's width with 1,260 more. All goes to the old address and the new: 1,500 kbit/s |
| 6 | A wait of 10 to 11 s | It adds up over two splits. In one run a member took 2 s to get views that its site mate had, and 3.5 s to give up on a key that a new group had made useless |
| 5 | A key over 2 s late | A source whose window is full refers the fetch to another member, who is behind the same backhaul and does the same. One member was sent on for 1.8 s, with a knock at each door |
| 2 | A gap after the last heal | Each holder passes standing alerts to each entrant. The queue has been put down to a longer route, so repairs and tests of width begin again. Three talkers each send one copy to the other site and one to a lone member: 300 kbit/s |

## The rules

*Short* means that the sender knows the air to have been short within a minute. *Lost* is the speech in gaps of over 500 ms, summed over listeners, in a mean run. The first rows had 48 seeds and the rest 64.

| Rule | Seeds that fail, % | Drops | Lost, ms | Median wait, ms |
| --- | --- | --- | --- | --- |
| None, earlier build (64 seeds) | 19 | 204 | | 1,672 |
| A view of over 1.5 KB crosses once, after any queue | 19 | 210 | | 1,728 |
| No knock is returned to somebody with no call, a sweep sends only its first turn whole, and the leader pushes nothing to a stranger | **48** | 127 | | 1,285 |
| One download for each site | 35 | 167 | | 1,512 |
| All of those, one envoy, and a window that is not overshot | 35 | 123 | | 1,484 |
| None, later build | 13 | 139 | 1,758 | 1,464 |
| When short: no tests of width (`w`), no repairs or greetings (`r`), no bundle to catch up (`b`), and keys asked for every 300 ms (`k`) | 17 | 95 | 1,276 | 1,350 |
| Those, with a window that is not overshot (`s`) and shuts at a loss (`l`), and views that cross once (`o`) | 14 | 48 | 1,471 | 1,575 |
| Those, with no second envoy for a suspected cut (`e`), and the lone member served by the other site's (`v`) | **45** | 43 | 1,961 | 1,506 |
| `w`, `r`, `b`, `k` and `v`, with one envoy whatever the relays (`e2`) | **59** | 78 | 2,969 | 1,239 |
| `s`, `l` and `o`, and a key given up after 0.8 s (`g`) | 17 | 160 | 4,267 | 1,710 |
| No referral for a queue at a backhaul (`t`) | 17 | 131 | 1,905 | 1,570 |
| That, with no claim to be busy for it (`t2`), and `w`, `r`, `b`, `k` | 14 | 110 | 1,139 | 1,296 |
| Those, with downloads before shards (`f`) | 20 | 107 | 1,297 | 1,467 |

On 64 seeds, a difference of under 12 points is chance. `t`, `t2`, `k` and `b` together failed three of the test's own nine.

A second model tried four rules for the move, each only past a backhaul with short air: audio only to a mover's new address, no repairs for a second after a seat or a move, no repairs at all, and no tests of width.
The first two failed 5 of 40, against 4. One of its six sets passed the test's nine seeds. That set failed 7 of 40 others, and broke two tests of narrow paths.

## What we learnt

- **Drops can fall by two thirds while no failure goes.** The four faults are apart, and a rule that eases one deals the others anew.
- **Whatever seats the joiners sooner fails more.** They are then on the air when the site moves, before the mark's window. The best gain in waits, a quarter off the median, took failures from 19% to 48%.
- **A lone member cannot hang on another site's envoy.** That halves the voice on the backhaul. But when a split parts the two, the member hears nothing for a second or two.
- `w` and `r` are no rules to ship. A narrow path behind a thin backhaul would not be found for a minute, and a real loss not repaired.

## Ten newcomers behind 500 kbit/s

Ten join a call of 50 within 3 s. Each row has four seeds, and every row breaks a promise on three or four of them.

| Build | On the air, of 40 |
| --- | --- |
| The product | 10, all on one seed |
| With the work on thin links, early and late | 14 and 28 |
| The early one, with one download for each site | 31 |
| That, and no copies of votes for a stranger | 38, with a median wait of 4.6 s |
| A late one, with `t`, `t2` and `l` | 24 |

It is a collapse of the old kind: up to 4 Mbit/s are offered, and two thirds of that are downloads. We expected that naming an entrant's site in the proposal would cure it. The counts say otherwise, so it was not built:
the copies of voice that it would save are under 200 kbit/s. Three other things feed the collapse.

1. **A newcomer has its seat long before it has the list.** The first was seated after 107 ms, with 3 KB of 15. Its download then waited behind 17 KB of votes that it could not open, voice, offers of bridges, and each later proposal, which goes first.
2. **A window takes no loss for a sign.** A datagram that is overdue gives its room back, so a source that hears nothing goes on at about 160 kbit/s.
3. **Each silence adds a source,** with a new window.

We would next hold a stranger's seat, once its first window has waited, until it has the list. Its site mates would wait for as long as that download makes progress, and not for one second.
