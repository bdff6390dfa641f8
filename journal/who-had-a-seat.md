# Who had a seat when a text was written

Area: messages. Status: decided.

## The problem

A text names the readers of its author's newest view. From a dead spot that view is old: some readers have hung up, and some members are new.
0.7.0 asked a senior member to date the text by its age, with margins of 0.3 and 2.5 s, four tries and 128 remembered views. A reader also declined by its own clock.
That took [five](bugs/text-for-an-old-list.md) [rounds](bugs/text-misplaced-without-memory.md) of [fixes](bugs/text-missed-a-dropped-newcomer.md), and each failure fell on the wrong side: the text went as it was signed.
With real processes a leaver read it after 128 views, which a busy call makes in 20 s.

## The rule

**A text goes to somebody only on proof of a seat. All others who may have had one are counted as lacking it, and its author can send it again.** There are three proofs.

| Proof | Why it holds | Who can use it |
| --- | --- | --- |
| The reader is still in the [stay](stays.md) that the author's view listed | A hang-up ends a stay, and so does the loss of a disk | Any holder. Each copy bears the stays, at a bit for each that is unchanged |
| A majority of a view has answered the text, and the reader has that stay there | They had no later view after the writing. So the reader keeps its claim if it then hangs up | The author, who tells the holders |
| The member has held its seat for longer than the text is old | See below | Only the process that wrote it, in the same branch |

In a healthy call the second holds after one round trip, and nothing more is sent.

**The third is a measurement with one-sided errors.** The member's time runs from its first key to its reply, so it is a lower bound. The text's age runs from the writing to the reply's arrival, so it is an upper bound.
Both are read from one process's own clock, which runs on in sleep. A thousandth is taken off for drift. A restart loses the age, and with it the proof.

`courier/dating.rs` and `board/absence.rs` are gone.

## Options that lost

Only the first was built.

| Option | Why |
| --- | --- |
| The reader vouches that it has not hung up since its seat, or declines. [Built](who-had-a-seat.patch), before views had stays | A copy reached the leaver's device, which only declined to show it. And a restart in a later seat cost a reader the text |
| No time at all: every newcomer is only offered the text | The simplest. But somebody who has sat in the call for an hour would miss a text from a sender who had been out of range for longer |
| The first proof alone | Whoever is out of reach for a moment and then hangs up would lose a text from a healthy call, which was promised and can be known |
| One receipt in place of a majority, as 0.7.0 had | A companion in the same dead spot gives it |
| The reader saves all its seats | Every peer would write a file at each call, with or without notes |
| A witness says who had left | It may itself have been behind. Only its word on who had *come* is a bound |

## What it costs

- Somebody who hung up just *after* a text from a dead spot, a newcomer who has since dropped out or restarted, and a reader who has lost its disk used to get it mostly. Now the sender must tap.
- A sender who has been away counts every newcomer as lacking it, even one who came later: that one may have had an earlier seat.
- A text that 0.7.0 had saved, and that no receipt had confirmed, names no seats. After the upgrade it is only offered. So is one that is salvaged from a damaged file.
- Somebody who asks a second branch for a seat before the first has told them of theirs begins another stay, and is only offered a text from the first.
- An old disk can bring an ended stay back, in a regroup whose members know nothing of the hang-up. That is a known issue. The branch that recorded the hang-up gives such a device a new stay.
  Nothing tells that disk from an intact one. So the only rule that closes it trusts no stay across a restart and a move, and then every blackout would leave its unanswered texts to be sent again by hand.

## Texts of the expelled

A reader still never gets a text whose author is expelled or revoked before it arrives, unless a holder was with the majority then. That is the same ruling: to the reader, and to a holder
in a dead spot, it looks exactly like one that was written afterwards, and `what_the_expelled_write_to_a_companion_reaches_nobody_else` shows that case. The author's count stays short.

## What the search said

These runs were of the design with stays. The first raised five alarms in 310 seeds. Three were traced, and were its own. In 30,000,000,070,065 the reader had hung up in the author's old branch, but had a seat in another as the text was written.
In 30,000,000,070,135 and 242 it took a majority of a closing's successor for one of the closed view. The readers who were struck there had lost a disk, or hung up.
In 30,000,000,070,400, of the next run, an author woke and sealed a text under its old view, for a seat whose process had long forgotten the call. Voice does the same, so the rule now covers only what is shown.

## The checker

The first version excused a reader from the end of its stay on. A judge (a model) found that too loose: the search could not see a text that was lost with no word.
The record now has whom each count names. A reader is excused only while the count names it, only if its stay has ended, and not once the text is sent again. Two older forgeries take their first victim again, and three new ones try those three conditions.

It raised nine alarms in its first 292 fresh seeds, from 30,000,000,910,000. Some were its own: it took any sending again for one to that reader, though the count did not name it yet.
**Two were a real loss.** A holder's copy still bore the struck readers, and so undid the sender's choice to send it to them. An author now takes no such word about its text. The next search, of the first 700 seeds from there, raised no alarm about a note.

A search with guests found one more, on seed 100,000,091,000,655. A branch that the author had hung up was still held for its vote, and struck the readers whose stays differed in its old list. Only the branch that the person is in now judges readers.
And an author who had lost its disk got its text back with the leavers already struck, so its count did not name them. It now strikes them itself.

## Why it was taken back

This is of the first version, in which the reader vouched for itself. With it, `left_call_gains_a_companion` fails on two of its nine seeds: gaps of up to 1,760 ms behind a full backhaul on seed 6, and a wait of 10,061 ms on seed 7.
That scenario sends texts, so any change to their bytes deals it anew. It failed for [stays](stays.md) too.

| Seeds 1 to 40 | 0.7.0 | With this design |
| --- | --- | --- |
| Fail beyond the test's marks | 5 | 5 |
| Break a promise at all | 17 | 24 |

So the test passes on about three rolls in ten, whatever the change. The second row may be a cost of the receipts, or luck.

| Option | Why not |
| --- | --- |
| Widen the mark, or drop the seeds | It changes a fault test to make it pass |
| Try small changes until nine seeds hold | The same, by another road |
| Mend the gaps behind the backhaul | Right, but it is a change of protocol, and there was no time left to search one |

**The wrong guess** was that a change to texts could not disturb the tests of voice, so the whole lab was not run before it landed.

It came back together with [stays](stays.md#the-three-red-tests).
