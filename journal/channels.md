# How a standing channel gets its one call

Area: organisation. Status: decided.

## The problem

People want to type `muster join MED-1` and be with whoever else did. There is no server to say which
call that is, so several can exist: after a split, after a blackout, or because five people started in
the same second. They must become one with nobody typing, and no promise may bend.

## What a channel is

| Option | For | Against |
| --- | --- | --- |
| One call for ever, with an id from the channel's name | Nothing to merge | Two groups that both start at view 1 fork it. And last night's members are the majority that this morning's people lack |
| Its own discovery and merge | Free to fit | A second merge, with its own overlap of audio, bars and restarts in mid-move. All of it would need searching again |
| **Successors of an original that never ran** | The ranking, the trial join, the bars and the overlap exist and are searched | A peer needs something to hold before it has a call |

The last was built; the others were only reasoned about. The thing to hold is a stand-in: a membership
with the gate's id and no view. Finding a call is then the path by which an old ticket leads to a
successor, and opening one is `regroup`. The first version passed 18 of its 20 simulator tests unseen.

## What admits

A standing ticket derived from the channel's secret would have needed no new evidence. But whoever
finds a lost tablet could then make a fresh device key and walk in, past both bar and revocation. So the
evidence is bound to the device.

The whole credential was the first plan, and does not fit: with 16 channels it has up to 790 bytes,
an answer had 320, and knocks are padded to the longest answer. One signature for each channel would
have added up to 1 KB to a card, too much for a QR code. What the organisation signs was changed
instead, to a hash of the entry and six bytes for each channel. The same signature then proves the
credential or a pass of 194 bytes, and cards did not change. Answers grew to 400 bytes.

## Who opens

| Option | Why not |
| --- | --- |
| Always open | Somebody whose network is broken is "on the air" and calls for help into nothing. Each also leaves a call to merge |
| Only with `--open` | The morning drill then depends on five people knowing a flag |
| **Open when a second person waits; alone only with `--open`** | |

Waiting peers answer knocks too, so they see each other and take turns. Without turns it still works:
six who open at once are one call, which is a test. With them there is usually nothing to merge.

At first a cut-off call within reach stopped all opening, so that newcomers could not set off a regroup.
Seed 1630 of the sweep ended with seven people waiting behind one frozen member, which is the evening
on which one tablet had a battery. Now they open when they outnumber those who talk in the cut-off
call, and their call ranks below the others in case the majority is only out of reach.

## Who moves

Everybody expects the larger call to win. But sizes change while the news travels, and trial joins
change them further, so each side can find itself the smaller. Both would then retire, and leave two
frozen calls. A dead band only moves the edge; a start time needs a wall clock. Only a call of one can
go by size safely, because its one member can stop admitting. That is also the common case: somebody
who opened while briefly alone, or restarted alone.

The fear was that a team of 60 moving into a call of two would be heard. It was not: over four seeds,
three of which moved the 60, they were one call 0.2 to 0.7 s after the heal, with a longest gap of 40 ms.

## Looking

A knock is 453 bytes, and a LAN can show 1,000 peers. Only a newcomer sweeps fast. Everybody else can be
slow, because whoever comes later sweeps and knocks are returned. That left one bad case, which the
measurements showed: two calls that never met, after a heal. Median / p99 in ms, 10 ms links:

| Other addresses | Slow knocks only | The leader tries new addresses at once, and the heal brings them |
| --- | --- | --- |
| 300 | 2,720 / 14,040 | 400 / 560 |
| 1,000 | 8,300 / 44,080 | 500 / 960 |

If the list does not change at the heal, the left column still holds. Knocking faster would cost every
idle call airtime all day, for a case that `muster via` mends.

The link layer keeps 256 knocks open, which is 320 ms of a sweep, so a distant member's answer came
too late. Raising that to 1,024 broke the bound on memory in two flood tests. Instead the second pass
runs backwards, and ends with the best addresses.

A join by channel takes 100 ms against a ticket's 60, on 10 ms links. Putting the request in the first
knock would save a round trip, but a request names its call; one that named only the channel could be
replayed into the next. Naming the leader in the answer would save a hop. Neither was built.

With real processes on loopback (a debug build, a machine with a load of 30 on 32 cores, ten runs),
from the start of the process to its view: 20 ms by channel and 15 ms by ticket at the median, and five
who start at once took 2.0 s, at worst 3.5 s.

## What the sweep of faults found

Each seed plays 4 to 19 episodes among 2 to 8 people: joins, opens, hang-ups, regroups, expulsions,
splits, moves, power cuts, old and empty disks. It found no broken promise. All its failures were
people left outside the one call, 8 in the first 1,500 seeds.

| Seed | Cause | Mend |
| --- | --- | --- |
| 17, 505 | A follower chose a call that then gave way, and waited 15 s for it | It drops a call that turns it away, and follows the next |
| 169 | A seeker was led to a call that it still held as an abandoned trial, and so left it again | Being led there makes it the person's call |
| 169, 432 | Somebody hung up in a frozen call and joined again. They waited for their own leave to be recorded | On a channel, a leave that cannot be recorded is taken back. Waiting for the leave to end was tried first, and left people waiting in more seeds than it mended |
| 3866 | The first of five lone calls gave way to a call that then froze. It admitted nobody meanwhile, so all waited | A merge into a call that turns it away is dropped |
| 1883 | A call moved on between giving a seat and giving its key | That counts as being turned away |

The seeds are those of the sweep as it then was. The split drill found one more, in ordinary calls too:
a peer shown as cut off could be refused a regroup, because a round trip had grown in between.

The wrong guess was about where the risk lay. Simultaneous opens, which the design was bent around,
never failed. Every failure was a peer holding on to a call that had stopped being the answer.
