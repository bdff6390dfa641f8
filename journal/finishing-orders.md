# Finishing orders and the board

Area: messages. Status: decided.

[Orders](orders.md) and [the board](the-board.md) were built with four things left over. A tester (a model) then used both pages by hand.

## The count among 6,000

`scenarios/orders/fleet.toml` ended with 2,172 of 5,999 acknowledgements counted. All come through one carrier, which had one letter of 950 bytes on its way to the sender at a time.

**The floor.** The 1,500 calls list about 9,000 lines. With names and wrapping those are 241 kB, or 230 datagrams. At one for each round trip of 60 ms that is 14 s, however fast the link.
Without that wait it is 241 kB over the link's rate, and about 0.1 s for three hops. A line that goes before its person has acknowledged goes again, without its name.

**Chosen:** beside the letter go *enclosures*, in a window that widens as TCP's does. It narrows at a loss, or when an answer comes 50 ms later than the quickest did, since voice waits in the same queue.
An enclosure leaves only when an answer has come, and only if it is at least half full. So small organisations send none, and none goes into silence. Letters still tell whether a neighbour is there.

The test in `exchange/tests.rs` hands the 9,000 lines over one link of 25-35 ms with 1% loss. Three seeds each:

| Link, kbit/s | Floor, s | One letter, s | With the window, s | Longest wait in its queue, ms |
| --- | --- | --- | --- | --- |
| 100,000 | 0.1 | 14.7-15.0 | 1.1-1.2 | 0 |
| 1,000 | 1.9 | 16.5-16.8 | 2.8-3.0 | 84-96 |
| 256 | 7.5 | 21.9-22.2 | 9.0-9.9 | 47-74 |
| 64 | 30 | 44.6-45.1 | the same: it never opens | 11-18 |

That confirms the guess. At first each answer widened the window. That saved 0.1-0.2 s, and made a queue of 131-152 ms at 1,000 kbit/s, so now every second one does.
A fixed window was not built: 32 datagrams are a second of queue at 256 kbit/s. Nor were shorter lines, which would have gained a factor of two where ten was needed.

In the simulator, with two talking in each call, one run each on seed 1:

| ms | Goal | Before | Now |
| --- | --- | --- | --- |
| 6,000: on the last screen | 5,000 | 977 | 1,256 |
| Acknowledgements counted by the end | 5,999 | 2,172 | 5,999 |
| From one until it is counted: p50, p99, most | | most 7,600 | 610, 1,321, 2,286 |
| The longest gap in speech | 500 | 80 | 80 |
| 500: on the last screen | 1,000 | 328 | 390 |
| The slowest returner, from its seat | 2,000 | 137 | 343 |
| The slowest count, and the longest gap | | 734, 80 | 784, 60 |
| 1,000, with the sender behind a backhaul of 300 kbit/s: the slowest count, and the longest gap | | 3,219, 40 | 1,361, 40 |

The first two "before" are from [an earlier build](orders.md#figures), so other changes lie between too. The run of 6,000 had this change and the next, but not the later mends of the page and the log.

## Beats are proved

A beat was not signed, so whoever passed it on could keep a lost team green. A signature of 64 bytes on 500 beats a second is 256 kbit/s, and the goal is 100.
Only the watcher has to believe a beat. So the signed and sealed summary now has a key, and each beat a count and four bytes of an HMAC over that and the summary.
The board shows only a summary whose beat is true and has a higher count than any before. A chain of hashes needs longer beats, and would be cryptography of our own.

| 1,500 calls over one hop | Bytes in a beat | Full after, s | Then, kbit/s |
| --- | --- | --- | --- |
| Unproved | 10 | 54 | 50 |
| With count and tag | 17 | **not in 120** | |
| And without the summary's print, which the tag makes needless | 14 | 79 | 66 |

As with a signature, a holder with altered code can still deliver true beats late, or play old ones to a watcher that has restarted. A watcher still does not check that a poster is on that channel.

Reading this showed a bug. A poster forgot its summary after a minute without a watcher, and then had nothing to beat for. The team was not heard again until something changed. It is now sealed anew.
The first test of that passed with the bug too, since it posted before the poster had forgotten.

## The audit

An order's line now has the order as it was signed, and an end's has both papers. `--verify` makes the line again from those. Anybody can found an organisation, so the audit names it, and marks the sender as verified only if a call of that log has its cards.
Nobody signs an acknowledgement or a count, so those stay out.

## The checker

The fault that it missed was a list that leaves out those who have not answered. Whoever is seated answers at once that they have the order, so only the dropped were left out, and the rule asked only about those who sat together.
It now also asks about anybody whom every holder's views have listed throughout. That catches the fault in `troubles.toml`, and in 1 of 83 seeds of up to 10 peers. It gives up if any holder has restarted or moved, hence so few.

## The search

Of the 600 seeds from 7,000,000,141,000,000, the 488 with up to 16 peers were played. None broke a rule about orders, and 31 broke another promise.

- 22 also break one with the steps of orders taken out. One of those breaks the minority's (...077): a card holder opens a call beside a lone guest who has restarted on a copied disk. That looks like the known issue of guests who are not found.
- The other nine break the same promise on the build before these changes. With six more seeds each they failed 18 times in 54 with orders, and 13 without. They were picked for failing with orders, so that neither shows nor rules out a cost. They were not traced further.

`bench/same.py` found 31 of 31 runs without orders the same.

## The tester's finds

| Find | Now |
| --- | --- |
| The ICS 309 named the wrong order as replaced, and lost cancels when it merged logs | It had taken orders for alerts, of which each replaces the last. Mended |
| "Everybody has acknowledged it", while somebody on no channel had not | The words say who is counted. **Such people are still in no count** |
| An ended order was counted anew after a restart, against later teams | It then has no count, and the log has its last |
| An order was lost untold if the peer died as it was sent | The page keeps it on a card, as it does a text |
| A guest, or a revoked device in a call of two, stood in for a card holder on the board | Guests are counted apart, and the revoked are not present |
| A voice of just 15 s was refused | Reading a file adds silence, which is now cut |
| On a small phone, Acknowledge covered the words | It follows them. **A long order's card still takes most of that screen** |

## Left

The board is not in the lab, since its summaries are the session's, which the lab does not run. So its goal of 10 s is still measured only with real processes on good links.
