# Opening what 0.2.0 and 0.3.0 saved

Area: storage. Status: decided.

## The problem

Records and logs held the live types, and hashes cover their encoding. So as long as 0.3.0's files were read by the live code,
no field could go. That is how `Charter.side`, a parting packed into a `u128`, and seven notes with an item each came to be.
Ending tie-breakers changes every ballot and certificate, and old logs hold certificates with ties.

## One frozen reader for both formats

| Option | Against |
| --- | --- |
| Keep a copy of the consensus crate as it was | 2,600 lines, most of which vote and sign |
| A second crate like [the first](upgrade.md) | Views, steps and their evidence would be written twice |
| **One crate, generic over what differs** | The reader of format 1 had to be opened again |

Only the last was built. The formats differ in five types: the side flag, seat keys, witnesses, certificates and a record's items.
A field that format 1 lacks is `()`, which postcard gives no bytes. Format 1's audit still equals its release's, byte for byte.

A link of version 3 begins with its format. A log file whose first line is damaged is taken for today's version, and without
that byte an old file would have lost all its rows to one bad line.

## Saved calls

Each member founds a successor, and the successors merge, as at the first upgrade. To close the old call in its place would have
needed the old closing on the new wire. It would also need most signers to prove that they are the homes that held the seats,
and no old record says where it was written.

The long chains are not read. They served members who were far behind in the old call, and nobody can ask for those any more.
They are deleted with the old record, which the first upgrade had no need to do.

### The wrong guess: no tickets are needed

The first upgrade carried no tickets over, and this one began so. The old fixtures passed, since all their members share a view.
The new one, `tests/saved/4-team`, was written by 0.3.0 with real processes. Its members stopped at different points of one history:
before a closing, after it, and after a regroup and a second closing. Lou came last.

| Carried over | Runs in which all four met |
| --- | --- |
| Members, bars, addresses | 0 of 4. Lou was told to ask for a ticket |
| Also open tickets, vouchers and cancelled tickets | Every run so far |

The successor that wins a merge is the nearest to the original, so here it was that of a member who had never heard of Lou.
A voucher is what lets such a newcomer in. The upgrade now carries what a regroup does, and the wait for a fresh press too.
So the old tickets stay open in the views, though the program refuses their text. `muster invite --cancel` closes them.

Real homes also had two records of one family, long after a closing. The deeper one goes on. Both stay until its successor is durable.

## What was measured

Real processes of 0.3.0 formed one call on loopback and were killed. A debug build then started on all their homes at once, on four cores.

| Members | Until all were in one view |
| --- | --- |
| 3 | 0.52 and 0.55 s |
| 20 | 1.1, 1.2, 2.8, 3.0 and 3.4 s |
| 60 | 4.5 and 5.4 s |

The fixture's log has 21 steps, with signatures one by one, BLS sums and two ties. Its audit equals that of 0.3.0 byte for byte,
and a flipped bit in any byte of any step is refused. Verifying it takes 0.02 s of processor time. Two hundred copies in one file take 3.1 s in a debug build,
against 0.8 s in 0.3.0's release build, which also remembers sums that it has seen.

## What it costs

- One device that upgrades alone has a call of its own, as after a Regroup, and can admit people to it.
- A vote to expel that had no majority is forgotten. One that had its majority is carried out.
- A member so far behind that it knows nobody who answers has no chain to catch up by, and needs a ticket.
