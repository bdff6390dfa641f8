# One book of who may be in a call

Area: secrecy. Status: decided.

## The problem

Shutting the removed out fails across regroups and merges. A stranger with a cancelled ticket can hear those who cancelled it, and good members are stranded.
A round of fixes did not converge: each traded one of those for the other, because the code tries to order a cancel and a join that have no order.
With guests and revocations, 2.9% of fresh small seeds left somebody stuck in 0.7.0, ten times the usual rate.

## The design

Who may be in a call is one value, the *book*. A closing or a regroup copies it, one step takes in another, and one function reads it. Where nobody can know what came first, a person is asked.

- A **grant** is signed: by a stay for a ticket, by a ticket for a stay, or by a stay for one that its person lets in. On a channel, card holders need none, and only they give any.
- A **cut** ends a ticket or a stay, and lists those of its grants that still count. A **bar** does the same for a device.
- Two books join by uniting everything, except that two cuts of one node keep what both keep. A stay is good if a line of grants leads to it that every cut and bar on the way has kept.

`crates/book` has all the rules, with no I/O and no signatures.

| Step | Builds | State |
| --- | --- | --- |
| 1 | Whoever drops out of a vote counts as a seat for 30 s | Built |
| 2 | Stays, hang-ups as cuts, the roll, `Learn` | [Built](stays.md) |
| 3 | Each member draws its own ticket. Grants and guides | [Built another way](own-tickets.md): views hold lines |
| 4 | Cancels as cuts, the device's book decides who hears, revocations, *Let in* | The same, by `Trust` |
| 5 | Bars in the device's book, and a founder's bars start its view | Its bug is [mended](bugs/told-of-a-bar-of-a-few.md), and a founder's bars do start its view. Bars are still kept by `channel/bars.rs` and `peer/bars.rs`, beside `Trust` |
| 6 | A merge by `Branch::objection`, with no scouts | [Not built](merging-without-scouts.md) |

The product calls `Book` for hang-ups, and `Lines` and `Trust` for who hears. `Branch` is the reference for what a view does: `muster-consensus` follows it for seats, the roll and `Learn`, with [some differences](stays.md#where-it-differs-from-the-design-and-why).
The model does not play those differences. The tests of `own_book.rs` and the lab's do.

## Options that lost

These are from the study that made the design. The first five were in its first draft, and each is now a weakened rule of the model.

| Option | Why |
| --- | --- |
| Any line of grants admits | An expelled guest entered the next day's call, or after a forgotten cancel |
| Bars stay out of foundings and merges | A call with a bar always moved, and left it behind |
| A revocation only bars | The revoked device's next guest heard the call |
| Ask anybody about any doubted stay | The expelled could ask sixty people without end |
| A refused bar keeps calls apart | One person could part them for good |
| The whole book in the view | With 44 KB of it behind 500 kbit/s, 13 of 60 entries took over 10 s or failed |
| One synced set that binds everybody | Anybody can regroup alone, and expel a member |
| A hash graph of events | A regroup's certificates prove nothing |
| A shared ticket secret | It cannot tell a fresh ticket from a leaked one |

## The model

`crates/model/src/standing` drives the real `Book` and `Branch` through 21 kinds of act: joins, invitations, cancels, expulsions, refusals, hang-ups, taps, drops, regroups, merges, old and empty disks, revocations, forgetting, new keys and forged regroups.
After each act it checks who hears whom against the true order of events. Then it heals all links, in up to twelve orders, lets the people answer, and checks the rest. `Breach` lists the properties.

The study had a model with rules of its own, on bit sets. Here the types are generic over the ids, so the search uses one byte for a device, and the product a public key.
The book has no switch for sabotage: each weakened rule is made in the model, out of the book's public steps.

No property broke in these searches, with all kinds of act. They are smaller than the study's 7 million states: ordered sets are slower than its bit sets, and the machine was busy.

| Search | Members, devices, cards | States |
| --- | --- | --- |
| Every history of 4 acts | 3, 5, 0 | 115,636 |
| Every history of 3 acts | 3, 5, 2 | 8,932 |
| Every history of 3 acts | 3, 5, 4 | 15,040 |
| 500 random histories of 30 acts, from seed 1000 | 4, 7, 0 | 14,975 |
| 400 random histories of 30 acts, from seed 1000 | 5, 7, 2 | 12,000 |
| 300 random histories of 30 acts, from seed 1000 | 5, 7, 4 | 9,000 |

**It can fail.** `tests/standing.rs` shows each of 15 weakened rules to break a named property: nine by a search of four acts, and the others by the stories that a review of the design found. Each story passes under the design.

**It leaves out** time, loss and the vote within a branch. A merge is one act, though single moves play the half-finished ones. Every device has the whole book at once, and signatures are taken as checked.
A revoked device runs unaltered code. Calls have cards only on a channel. `--ask`, taking back a hang-up, finding a relative and the limits on sizes are not played.

**It excuses** what the design states as its limits:

- A forgotten cancel does not bind a branch or disk that never heard of it, and a forgotten hang-up can return on an old disk.
- Two calls stay apart if each bars a member of the other and both refuse, or if one has nobody whom the other knows.
- A device that sat in a forger's view can carry a false bar into a call that it founds.
- Old disks forget a bar. `Rule::DisksCannotForget` takes that excuse away, and the design then fails.
