# Orders to everybody

Area: messages. Status: decided.

## The problem

Nobody could tell 6,000 people to evacuate. A channel holds 512, a card has 16 channels, and an alert had no words. [The board](the-board.md) came of the same study.

## What was chosen

| Question | Chosen | Against |
| --- | --- | --- |
| Who may send? | A *warrant*: a second paper that the office signs, after the card | A field in the credential. Old cards and passes would have changed |
| How does it travel? | As an optional kind of message, sealed for one device, which a peer skips if it does not know the kind | The call's key. A holder could not leave out the shut out, and a carrier has none |
| Whose code? | A crate of its own | The alert's. A note names its readers and belongs to one call, and an order has neither. So the alert's code is no simpler than it was |
| To whom, in a call? | One member for each length of shared prefix, and the rest in turn | Everybody. That is 261,632 pairs in a call of 512 |
| How do answers come back? | Each holder tells its whole route to the sender | A count of hops, which counts to infinity around a carrier. Or beacons, which never fall silent |
| What is a count? | Lines that only advance, with those who have not acknowledged sent first | Sums. After a split or a restart they count somebody twice |
| Who is silent? | Whichever team on the office's list has sent nothing. The list is on the sender's card | Whoever was once heard. That misses a team that never came up |

None of the losers was built, so they have no figures. A device that holds no order sends nothing: `bench/same.py` found 31 of 31 runs the same as before.

## Figures

Links have 25 ms and 1% loss, and two talk in each call. `scenarios/orders/five_hundred.toml` has 500 in 30 channels, with only a carrier in common.

| ms | Goal | Simulated, seed 1 | Real processes at `069b654f`, on 32 cores, six seeds |
| --- | --- | --- | --- |
| On the last of 489 screens | 1,000 | 328 | 284-321 |
| The slowest of ten returners, from its seat | 2,000 | 137 | 91-324 |
| The slowest acknowledgement, until it is counted | | 734 | 731-1,131 |
| The longest gap in speech | 500 | 80 | 80 |

`fleet.toml` has 6,000 in 1,500 calls. In one simulated run of 9 s the order was on the last screen after 977 ms (goal: 5,000), and no gap was over 80 ms.
**The count was slow, and that run misses its bound:** all acknowledged between 4 and 6 s, and 2,172 were counted by the end, the last of them after 7.6 s.
The likely cause is that a holder hands on one datagram of lines for each round trip, and all come through one carrier. A window there is the next thing to try.
That run took 18 minutes of processor time in a development build. One of 30 s was stopped unfinished, so nobody has seen the whole count.

## The search

Seeds from 7,000,000,000,000,000 on have orders. Of the first 310 with up to 14 peers, one lost a cancel (below). After that mend, in 983 of up to 16 peers from ...1,000 on, none broke a rule about orders.
62 broke another promise. 48 of those also do with the steps of orders taken out, as do the two that break the minority's. Of the other 14, five are gaps on a thin link.
Those five scenarios, with six more seeds each, failed 4 times in 30 both with orders and without. The nine that break progress were not traced.

| Fault put in on purpose | Caught |
| --- | --- |
| A device says that its person has acknowledged | In 42 of 80 seeds |
| Cancels are not passed on | 15 |
| Nothing is sent again | 16 |
| It is given to the shut out | Only by `troubles.toml` |
| A tally is not sent again on a new route | Only by `troubles.toml` |
| A call's list leaves out those who have not answered | **No.** The team then reads `answered` for `waiting`. Its head count keeps it from `complete` |

The PyPI package `capvalidator` passed an Alert, an Update and a Cancel against the schema of CAP 1.2, and failed a spoiled one. That was by hand.

## Wrong guesses

- A cancel stood for every earlier cancel that its sender held, to save room. When that sender was revoked, the others' went with it (seed ...249). It now stands only for its own.
- `muster acknowledge` answered all that stood. A tester (a model) saw that this answers an order that nobody has read. The same tester cancelled a replaced order, and was told that it had worked.
- Head counts seemed enough, once deputies could move people. But whoever acknowledges and is then moved off would stand in for somebody who is absent. So those whom the plan has moved are counted by device.
- An alert with words had a length, and the code took anything with a length for a text.

## Left

[The count was later made faster, and orders put in the audit.](finishing-orders.md)

- Only the sender has the count. A second dispatcher sees none.
- An audit of the log leaves orders out.
- The checker judges what is owed within one call at a time. Across calls only a scenario's bounds do, and no seed has both orders and deputies.
