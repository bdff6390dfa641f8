# What testers found in 0.8.0, and in the fixes of 0.9.0

Area: testing. Status: measured.

Six testers, all models that had written none of the code, ran unchanged programs as separate processes, mostly in network namespaces. Three took a part of 0.8.0 each. Three more tried to break the fixes as they landed.
Each find showed at least twice, and not with its trigger left out. Causes are by reading. The machine was overloaded, so they judged answers and not times.

*Mended* is the word of whoever fixed it, who ran the tester's script again, mostly once. The file of each open find has the steps that show it.

## The core of 0.8.0

It ran 16 recorded rounds under faults, whose checker caught 58 of 58 forgeries, and 179 rounds of its own with notes, hurried commands and tickets. It also put a call of 50 through a split, a merge and an expulsion.
No view had two lists, no nonce repeated, and no peer crashed or hung.

| Find | Now |
| --- | --- |
| A leaver of a fresh regroup returns on a cancelled ticket | [Mended](bugs/cancel-spared-a-leaver.md) |
| A dropped member's no is lost: in a recovery with `--ask`, in a large call, or if only one holds it (three finds) | [Mended](whose-answers-count.md) |
| Guests talk on to their revoked host | [Mended](bugs/revoked-host-kept-its-guests.md) |
| An alert bears a cancelled one's words, or an old call's | [Mended](bugs/cancelled-alerts-words-stayed.md), [both](bugs/alert-bore-an-old-calls-words.md) |
| A cleared alert vanishes again | [Mended](bugs/cleared-alert-vanished-again.md) |
| A named cancel ends another channel's alert | [Mended](bugs/named-cancel-ended-another-alert.md) |
| Only 39 texts can wait in a dead spot | [Mended](bugs/dead-spot-refused-the-fortieth-text.md) |
| An open ticket leads nowhere, after a regroup or with `--ask` (two) | **[Open](bugs/good-ticket-leads-nowhere.md)** |

**Leads,** each seen once. With `--ask` a recorder counts as a voter, so one person and a recorder admit nobody. One gap of 1 s in a regroup is untraced. Calls of over 128 were not tried.

## Its clients and connectors

It sent 154 messages under pauses, cuts and kills to recorders, a sound card and an RTP gateway, with no false status 0. In 189 rounds of kills, regroups and switches no gateway played another channel.
Carriers over IPv6 and TCP, ffmpeg's RTP, a real `rigctld` and a full recorder each held in one run.

| Find | Now |
| --- | --- |
| An alert, or word of an unsent text, goes with the terminal or the page (three) | [Mended](bugs/last-words-went-with-the-screen.md) |
| *Say it again* waits behind a message | [Mended](bugs/say-it-again-waited-behind-a-message.md) |
| A drill cancels a real order, and `--cap` gives out a revoked sender's (two) | [Mended](bugs/real-cap-messages-failed.md) |
| A stop declines a ring, and the ninth missed ring drops the first (two) | [Mended](bugs/missed-rings-were-dropped.md) |
| `join` beside `up` ignores `--uplink-kbit` | [Mended](bugs/stated-uplink-was-not-handed-over.md) |
| The terminal hides an alert's end, and a recording has talk lowered under an order (two) | [Mended](bugs/order-was-not-heard-whole.md) |
| A pipe never recovers from a long stall | **[Open](bugs/pipe-stays-late.md)** |
| A ring takes the nearer namesake | **[Open](bugs/ring-by-name-goes-wrong.md)** |
| Handsets stay away after `join` | **[Open](bugs/handsets-stay-away.md)** |
| `talk` loses its limit | **[Open](bugs/talk-loses-its-limit.md)** |
| A muted channel sounds texts | **[Open](bugs/muted-channel-sounds-texts.md)** |
| `via` fails with no event | **[Open](bugs/statuses-that-mislead.md)** |

**Leads.** Eighteen of the messages gave 12 though they were whole. A burst of 80 s into a pipe was all lost. A laptop's name answered about 11 s after its address changed, and not at 5 s.
By reading, End shift under `--carry` cannot restart, and RTP in packets of 10 ms keeps 5 s and not 10. Talk too, serial lines, pedals and a browser's real sound were not tried.

## Its operator's tools

In eight random runs of five devices, all 192 confirmed texts, alerts and orders stood once and on time on the ICS 309, and every log verified. Eight histories from 0.7.0 kept their rows through the upgrade, and twelve staggered upgrades leaked nothing.

| Find | Now |
| --- | --- |
| A second deputy's `revoke` signs nothing | [Mended](bugs/lost-device-returns-with-its-deputy.md) |
| `org take` gives cards for the words of a channel, skips the unmatched, and hides lost tablets (three) | [Mended](bugs/take-lost-and-invented.md) |
| `--only` leaves an old card's channel | [Mended](bugs/only-misses-an-old-card.md) |
| Plain titles of a status are ignored | [Mended](bugs/unread-status-gave-a-card.md) |
| A crash leaves half a closing | [Gone](what-a-period-did.md): a closing is one change, so the script has no scene |
| Rows, texts and alerts that came late pass for new (two) | [Mended](bugs/late-rows-passed-for-new.md) |
| The log loses orders' counts, and the form has an alert twice or is empty for a compact date (three) | [Mended](bugs/forms-and-exports-left-things-out.md) |
| A slow disk drops a sheet's rows | [Mended](one-way-to-save.md) |
| The log calls a revoked device verified, a notice leaves a stopped device's secrets, and `doctor` passes a damaged card (three) | [Mended](bugs/revoked-only-by-the-office.md) |
| An old release or a QR code strips a card's rights (two) | [Mended](bugs/card-lost-its-rights.md). The second script lost its scene, and a test stands for it |
| A deputy is not told that it is owed a card, and a backup undoes the declared channels (two) | [Mended](bugs/office-forgot-rights.md) |
| A partial roster, or a walk-in who never agreed, keeps a count short (two) | **[Open](bugs/count-stays-short.md)** |

**Leads.** [`ics309` is quadratic](bugs/ics309-is-quadratic.md). In four runs a sender's own row lacked its callsign, seemingly while the channel had no call. `--export --texts` once left out a text of 0.7.0 without a word.
By reading, runs' ids of 32 bits can collide among 6,000 devices and misdate a log, and `plan --out` on a member's device gives `org take` a partial plan.

## The first fixes: the plan, and saving

Of 40 random rounds with two deputies, moves, cuts and kills, 39 ended rightly. Sheets of 4,501 lost nothing confirmed through a full disk and kills. On a full disk every command that it tried gave 23. **Three of its seven finds came with the fixes.**

| Find | Now |
| --- | --- |
| A change stops at a member of both sites, or misses a member of a large call (two) | [Mended](bugs/changes-stop-short.md) |
| A recorder shuns a channel of its new card (new) | [Mended](bugs/who-follows-a-move.md) |
| A closing calls a walk-in revoked, and the log does so of a reinstated device (both new) | [Mended](bugs/revoked-only-by-the-office.md) |
| A lapsed walk-in cannot sign in again | [Mended](bugs/lapsed-walk-in-cannot-sign-in.md) |
| A second `board` hides an unsaved watch | [Mended](bugs/second-board-hid-an-unsaved-watch.md) |

**Leads.** In the fortieth round one of four was cut off while the rest were moved off and the period was closed. Two came back in a new call, and she stayed cut off in the old one for 50 s.
A division with no introducer and no member on another channel heard neither a closing nor an order, though neighbours on its LAN were in touch with the deputy.

## The next fixes: orders, notes and revocations

Twenty rounds of orders with kills, cuts and old disks held, twelve of them begun on 0.8.0. So did twelve of texts with hang-ups, and eight of notices through a carrier at 15% loss, of which the slowest took 27 s. **Five of its seven finds came with the fixes, or were gaps in them.**

| Find | Now |
| --- | --- |
| A moved team, or a former recorder, reads as having acknowledged (two) | [Mended](bugs/complete-with-somebody-missing.md) |
| `--only` shuts a channel of a newer card (new) | [Mended](bugs/only-misses-an-old-card.md) |
| A new card drops an unsent cancel that 0.8.0 had saved | Mended |
| A cancel that was carried to another call counts as unsent, and such an alert is not marked revoked (both new) | [Mended](bugs/alert-misses-an-old-call.md) |
| A text that waited through its sender's restart is dated as new | [Mended](bugs/late-rows-passed-for-new.md) |

**Leads,** each seen once. Between two restarted members of an old call, an acknowledgement never reached the alert. A sleeper gave a cancelled alert to a wholly new shift, where it stood until its sender returned.
`enrol` gave cards for No under `Current?`, and Yes under `Gone` or `Do not enrol`. By reading, the guard on a new card counts an order as sent before its voice has left.

## The last fixes: votes, guests and CAP

An open vote through a merge and a blackout, cancels of tickets given elsewhere, and a revoked host's guests each held in one run. It made no wrong person hear. **Its seven finds came with the fixes, or were gaps in them.** No tester has tried what mended them.

| Find | Now |
| --- | --- |
| Too few expel: after a no hangs up in a large call, among returners, after a recovery, and after a merge (four) | [Mended](whose-answers-count.md#what-a-tester-found-in-it). By reading, yeses within one round trip can still outrun word of a drop, and in a large call the subject can be shut out for 1.5 s |
| A restart makes a vote wait for the long dead | [Mended](bugs/restart-awaited-the-long-dead.md) |
| A guest goes on shutting out a device whose revocation was undone | [Mended](bugs/guest-keeps-a-withdrawn-tip.md) |
| A late CAP Update ends nothing | [Mended](bugs/late-update-ended-nothing.md) |

**Leads,** each seen once. With `--ask`, a newcomer who knocked just after a drop still waited 45 s later, though the only member had said yes. To expel again sheds noes that hung up 2 s before. After a recovery the absent are shown by their ids.
The board, the page, cancels after a move, `say` and missed rings were not tried after their fixes.

## Earlier testers' finds that stay open

These were found on 0.8.0, and their scripts were run again on a late build of 0.9.0, where each still showed: [carriers that are missed](bugs/carrier-is-missed.md), [long paths](bugs/long-path-loses-its-carrier.md), [stated uplinks](bugs/stated-uplink-is-not-kept.md) (but for the pair, which was not run),
[handsets](bugs/handsets-stay-away.md), [people who are left out](bugs/left-out-in-reach.md), [the board's rows](bugs/board-miscounts.md), [rings](bugs/ring-by-name-goes-wrong.md) and [statuses](bugs/statuses-that-mislead.md).
The page's [layout](bugs/cards-hide-what-is-urgent.md) and [words](bugs/untrue-words-on-the-page.md) had no scripts.

## What the fixes' authors left

Guests who are left alone [let the excluded in](bugs/guests-alone-let-the-excluded-in.md). None of the rest has a test, and most are known only by reading.

- A lapsed walk-in on a kept channel [hears for about a second](out-is-out.md) a speaker who has neither its enrolment nor its card.
- Guests cannot check a deputy's revocation of their host, and a call's first ticket names no host. A question about another branch's ban awaits the undecided for only 30 s.
- A second merge [can void a guest's voucher](bugs/cancel-missed-a-given-ticket.md), who then needs a ticket. It was seen once.
- A watcher who is away until a channel is empty [never gets its alert](alerts-on-the-board.md). A board of 1,500 does not fill at 32 kbit/s, or with over 50 ms of jitter.
- Two deputies apart can each take a person off where the other put them. That person is on no channel until one acts, or the period ends.
- A carrier serves changes at 100 kbit/s to clients that are over 100 ms away, so 3,000 take 168 s.
- Taking off somebody who never got an order excuses them from its count. Ends that 0.8.0 had already dropped from its lists cannot reach a sleeper. Two posts that are apart show one CAP Alert twice.
- A blank under `Active` gets a card, and is reported. Titles of a status in other languages are not seen. A card of 0.8.0 that is cut just between two papers reads as a lesser card. With its folder deleted, `enrol` counts old cards as `new`.

## The last batch

A seventh tester (a model) had about ten minutes on `c31a6682`, and made seven finds, three of them bred by that batch. [One](bugs/late-update-ended-its-successor.md) is mended. The rest are open: [a stale spare](bugs/stale-spare-erases-a-notice.md), [two of votes](bugs/votes-that-still-shrink.md), and [three of counts and the board](bugs/counts-after-the-last-tester.md).
CAP with unique identifiers held in 12 orders of arrival, and so did the board's saved alerts and the spares' other upgrades, once each. It only read the changes to `assign --only`, to tips and to a text's readers.
