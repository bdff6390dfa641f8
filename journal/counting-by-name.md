# A count is of people, and not of heads

Area: messages. Status: decided.

## The problem

A card had a head count for each channel. Each deputy's move added to one and took from another, and any answer that claimed a card filled a place.
[Testers (models) found](bugs/complete-with-somebody-missing.md) that this reads `complete` by the manual's own steps, while somebody never had the order.
Arithmetic cannot tell whether a move is already in the number.

## The options

| Option | |
| --- | --- |
| Date the head counts, and skip older moves | It mends the double move, and not a tablet with an old card that answers in another's place |
| Use the deputy's roster | Only deputies have it, and it has their keys: about 100 bytes a person |
| List people by callsign, so that a replacement card answers for its person | Every line of a tally would need a callsign that somebody has checked, and a guest who gathers answers cannot |
| **List the first eight bytes of each device** | Chosen. It is how a tally already names them: 8 bytes for each person on each channel |

None of the others was built.

## What was chosen

Who belongs on a channel is a set. Each device that a deputy has moved is put wherever the plan, read with that device's channels on the list, puts it.
So a move that the office has taken over changes nothing. Whoever is in no call that the order is for hands in their own line, and that is how
people on no channel, the moved and those who have left are counted.

An answer from another call counts for a team only once that team's own call has reported. Before that, its guests are unknown.

## The cost

- A card with rights grows by 13 letters for each person on each channel. With 6,000 people on two each, it went from 19 kB to 175 kB, and a deputy's from 844 kB to 1,000.
  Enrolling those, of whom 50 have rights, took 6.0 s of processor time against 3.5, and a rerun 0.9 against 0.6. That is one run each, and a test build against a release.
- Such a card changes when anybody is swapped for another, and not only when a number does. After a lost tablet is replaced, no count of its team is complete until the sender has its new card.
- A card of 0.8.0 has no list. It gives orders, shows silent teams, and says why it is never complete.
- An order to everybody waits for every card with no channel. At first that took in the carrier in the cloud, so no such order could be complete.
  A device that carries, on a card with no channel and no right, now answers as a recorder does. A plain introducer cannot be told from a person, and is waited for.

## Left

These err on the safe side: a count that is not complete though all have answered.

- After a partial roster, somebody whom it leaves out belongs on every channel that they ever had, since the office's register keeps no more.
- After a closing, an order to a division that has ended is never complete, since the plan no longer says who was on it.
- A walk-in who never agreed belongs until a deputy takes them off.
