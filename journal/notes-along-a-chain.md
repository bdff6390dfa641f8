# Notes along a chain

Area: messages. Status: decided.

## The problem

Six real processes stood in a line, and each end raised an alert. One took 12.1 s, and one had not arrived after 60 s, though the next neighbour held it.

A holder answered only for the next member in touch, in a ring of ids, and stopped at one who had the note. That covers everybody only if all reach all.
Besides, it left the note for 6 s to an author whom *it* could reach, though the author could not reach the reader.

## The rule

**Every holder answers for every member in touch who is not known to have the note.** The ring only says who sets out first. Whoever gets receipts tells the other holders, as only the author did,
and a receipt to a holder bears the same word. Nobody relies on anybody, so the word "I pass nothing on" has gone from the receipt.

An alert waits 1 s, and then twice as many holders set out every 250 ms: all of 60 within 2.5 s. A text waits 2 s more for each nearer holder, anew whenever its reader is heard to have got another,
since a backlog must not be sent sixty times.

| Line of six, real processes, one run each | 0.7.0 | Now |
| --- | --- | --- |
| Slowest of ten arrivals | Never, in 60 s | 1.5 s |

In the lab an alert crosses a line of eight in 2 to 3 s, and its cancel within 1 s, on six seeds. A text takes 7 s and more, and is held to 40.
On 235 fresh seeds with notes and up to 14 peers, from 30,000,000,070,000, five failed before and five after, four of them the same. None named a note.

## The way back

A tester (a model) then found that nothing came back: the far end acknowledged, and the sender read "Nobody has acknowledged it". The texts also stayed owed, and would in the end have had their sender refused.
Receipts and answers now go back along the tree by which the note came, for two small packets a hop. The first try used the giver only while the author was out of touch, and failed: a member can seem in touch, by others' word, and get no message.
A tally could not serve: a reader also leaves its list by being struck, and a count needs a receipt.

If a chain forms after the note has arrived, or a giver goes, the answer waits until the author is in reach. Telling everybody in touch would cost 3,600 packets for each answer in a split call of 60.

## Options that lost

None of these was built.

| Option | Why |
| --- | --- |
| Each holder gives it to all in touch at once | 3,600 copies when an author dies in a call of 60 |
| The next holder says whom it cannot reach | It must know who relies on it, and the word must never be lost |
| A member with partial reach floods | A hub reaches all, and still relies on a leaf |
| A digest of standing alerts in every beat | The cheapest at rest. It changes membership's status, and would not help texts |

## Cost, and a wrong guess

An author now tells of every late receipt, where it used to skip those that the ring would find more cheaply. Without multicast that is a packet for each member, as for one frame of voice.

The first test was a line of twelve with a quorum. It failed before and after, because the ends lost their seats and did not get them back: notes go only between seats. The test now uses a frozen call.
