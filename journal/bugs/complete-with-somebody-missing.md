# An order read `complete` while somebody had never had it

Area: messages. Status: fixed.

**Found by** testers (models), with real processes. People on no channel were a known issue.

**How it showed.**

- A move, `close-period --keep`, `org take` and new cards left a team one head short, so it was complete without one member. The kept division had twice its people.
- A tablet whose old card still opened the channel answered in the place of somebody who was off.
- People on no channel were in no count.
- Moving a whole team away, or closing its period, made an unanswered order complete: "0 in 1 team". The first form of the fix still had that, as another tester showed.
- Somebody whose device was a recorder when the order came was never waited for, since that answer ranked above a person's.
- A stolen tablet's answer stayed in the count after the sender had taken its notice.
- The other way round, a count waited for good for somebody who had been lent and taken off again, for one who answered after a move, and for a recorder that a deputy had assigned.

**Cause.** Heads were counted, and each move adjusted the number. An answer travelled only through a call that the order was for. Only a change of the plan made the sender count again.

**Fix.** [Who belongs is a set of devices.](../counting-by-name.md) Whoever is in no such call hands in their own answer, a recorder always says that it is one, and the sender counts again whenever anybody is out.
Somebody who is taken off is still waited for if the order waits for them, and a named team on which nobody belongs now is complete only with all who are known to have.

**Test.** Those in `tests/commands/orders/counting.rs`, and `they_open_as_they_were_and_their_ends_hold` for an old card.

**Cost.** Cards with rights are longer, and must be made again.
