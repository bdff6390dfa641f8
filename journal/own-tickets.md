# A view says how each member has come

Area: secrecy. Status: decided.

This is the third and the fourth step of [the book](the-book.md), built as one. It keeps their aims and not their design: nobody draws a ticket of their own.

## The problem

A merge had to say whether a cancel in one branch came before a join in another. Up to 0.7.0 it guessed from the ages of cancels, which no restart kept, and the newcomer judged itself.
On a channel each guest traced its own hosts, and told whoever asked. Three known issues came of that:

| Issue | Shown by |
| --- | --- |
| A stranger with a cancelled ticket heard those who had cancelled it | Two marked tests. A tester (a model) saw it with real processes on 13 of 40 seeds |
| A newcomer on a fresh ticket was stranded at a merge | Two marked tests |
| A guest was shut out wrongly, and nobody was told or could mend it | Two marked tests |

## What was built

| Rule | Where |
| --- | --- |
| A view lists each member's *line*: the ticket that the door saw, who gave it, and so on back. A card has none, and nor has the call's first ticket | `book/src/lines.rs`, `consensus/src/lines.rs` |
| It also lists the closed tickets. Closing one for a relative's sake is no cancel | The same |
| At each cancel or bar, a device *spares* whom it lists and does not doubt. Anybody else needs a line to one of those, past no cancelled ticket and no barred host | `book/src/trust.rs`, `node/src/peer/remembering.rs` |
| A device keeps its sound and its notes from a member whom it doubts. A merge's guide takes nobody along whom the winner would doubt | `membership/src/doubts.rs` |
| *Let in* gives a device one more line, from whoever taps. So does an open ticket that a member is given | `Act::LetIn` |
| A regroup gives out the ticket that it has drawn, which no relative can have cancelled. A merge opens it in the winner, if neither side has cancelled anything. A channel does neither | `ticket_book.rs`, `Act::OpenTicket` |

The verdict is a function of a view and the device's own disk. So it needs no message, is there with the key, and is the same after a restart.

`merging/escorting.rs`, `channel/hosts.rs`, `channel/inviters.rs`, seven messages and the ages of cancels are gone. So is the rule by which cancellers fetched a smaller call.

## Options

Only the first was built. The others lost on paper.

| Option | Why not |
| --- | --- |
| **The shared secret stays the door, and views hold lines** | Chosen. A seated device with altered code can name a false host: see [the limits](#limits) |
| Each member draws its own ticket, as designed | An invitation needs a view first, so one from a frozen call, or from a member who then dies, admits nobody. Strangers of one call need a round trip to know each other, and a laggard loses its proof that an answerer is in the call now. It changes every run in which anybody but the founder invites |
| Signed grants outside the view, fetched by entrants | Whoever has a cancel must then wait for them before it talks to a newcomer |
| No hosts: doubt all who came on a ticket that a doubted device knew | It is safe against altered code. But it needs the history of who has sat, and each later newcomer needs a tap while that device is seated |
| Each newcomer says how it came, as guests did | The stranger is the one who says it |
| A fresh ticket is known by the branch that its text names, as before | The stranger can change that text |
| Take everybody along at a merge, and only withhold sound | A cancelled ticket would then buy a seat, a vote and the next secret |

A stay is not needed for any of it. A device that was listed at a cancel may come again by any ticket, since it could have stayed. Only a barred host counts against it then.

## Wrong guesses

- **Lines would stay short.** In `chains.rs` each newcomer invites the next, a hundred times, while two members are cut off. On their return those doubted everybody. Now guests of guests on one ticket add no link.
  The link that stands for them says how many bars the branch had, so a reader knows whether any of its own could be among them.
- **A regroup's ticket could end at the merge,** as the design allows. Four tests said otherwise, one for a newcomer who knocks during the merge. `OpenTicket` costs the winner one view.
- **Channels could do without that.** There every follower of a regroup asked for the new secret, in calls that mostly have no guest. `field/dishes` then had a key 2,064 ms late, and holds without it, though that may be luck.
  That exception [was taken back](stays.md), since it turned `left_call_gains_a_companion` red, and the late key had another mend.
- **A device could keep as many cancels as a view.** With 512 from each of two branches, the lists pushed each other out without end. Like bars, they now have no limit.
- **A founder could pass on which guests had outlasted a bar.** That was built, and helped only if the device with the bar also opened the call. It was taken out, and such a guest may need a tap.
- **A cancel need spare only members.** Somebody who joins later takes the view's cancels too, and then doubted the guests of whoever had hung up just before it came. So it also spares those who have left since the tickets were last closed.
- **The stuck runs with guests were this bug.** See below.

## The model

`crates/model/src/lines.rs` drives the real `Lines` and `Trust` through random joins on leaked tickets, cancels, expulsions, hang-ups, regroups, merges and taps, on eight devices, with and without cards.
It checks who hears whom against the true order of events. Five weakened rules each break a named property. It leaves out time, disks, revocations, forgers and `OpenTicket`.

The model first passed 800 histories. 15,000 longer ones then raised alarms, of which those that were read had one cause: the product spares a *device*, and the checker judged each visit.
A device that had been let in, or that a relative still listed, came again on a cancelled ticket. Or a stranger was given a good ticket, and its earlier guest became good with it.
That was taken as meant, and the checker now judges by device. No property then broke in the 15,000. Nobody else has judged that change. The model also lacks the sparing of late leavers, which went into the product first.

## Figures

`bench/versus.py` played this change beside its parent, on seeds of up to 10 peers.

| | Parent | With lines |
| --- | --- | --- |
| 3,000 seeds with guests and revocations: failed | 152 | 101 |
| Of those, `progress` and `time` | 107, 31 | 63, 24 |
| Alarms of `secrecy`, `minority`, `integrity` | 0, 1, 10 | 0, 1, 7 |
| On the air there, p99 and a run's median | 3,731 and 237 ms | 3,796 and 231 ms |
| 1,200 seeds without guests: `progress` and `time` | 1, 15 | 2, 11 |
| On the air there | 3,259 and 260 ms | 3,219 and 261 ms |
| `two_people`, `restart_on_500_kbit`, `split_33_27`, five runs each: p99 | 258, 3,714, 769 ms | The same |
| `sixty_on_500_kbit`, p99 and a run's median | 1,555 and 530 ms | 1,254 and 537 ms |

**The fall in `progress` is the checker's, and no gain.** Of the 17 stuck runs among 613 earlier seeds, eight were joins to a call in which every seat was revoked. Such a call rightly gives out no ticket.
The checker now excuses it, as it did a call of the barred.

**The aim of 0.5% is missed.** On 4,063 further seeds, 2.2% break `progress`. Nine such runs were read, and none came of a cancel or a doubt:

| Runs | What is stuck |
| --- | --- |
| 4 | A channel has no call, and its guests have no way to start one. The lab's card holder does not open it alone, or is revoked |
| 2 | A call of guests alone and a card holder's call do not meet |
| 2 | A closing comes late after many restarts |
| 1 | A revoked member's call is frozen until the lab regroups |

**Taps.** Those 4,063 seeds took 751, in 269 seeds: 18 for each 100 seeds. The lab's people all tap at once, so one doubt can count several times. Without a cancel, a bar or a revocation there are none.
Some of the alarms of `integrity` were replayed. Each was the count of a text, in a run with no tap.

A tester (a model) played 48 seeds of splits and merges with real processes, and 40 in which the stranger came again, changed its key, regrouped and let itself in. No stranger heard. Eleven of the 48 needed a tap.

## Limits

- A device that has a seat knows the open ticket's secret. With altered code it can name any host for a second key, or for itself. Its first entry cannot hide which ticket it used.
- A tap is needed in some cases that needed none: for somebody who used an old ticket in a regroup before the other side cancelled it, and for a guest of the expelled who meets somebody that has the bar from another call.
  So it is for a newcomer whose host hung up before a closing, or before 64 others did, if anybody has a cancel or a bar.
- The doubted member is not told that some keep their sound from it. Those are.
- Whom a merge has left behind is asked about for five minutes, and not after a restart. `let-in` still takes the name.
- Guests on a channel can still invite.
- Somebody who types a member's ticket may still be asked to let that member in.
- A cancel is a second write, behind the record's. *Writable* speaks of the record alone, so on a disk that hangs it can be true for a moment between the two.
- `Book`'s grants and `Branch` are still only the reference of the design. Steps 5 and 6 should be thought through again on lines.
