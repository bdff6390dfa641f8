# Enrolment and revocation

Area: organisation. Status: decided.

The problem: give 6,000 people verified names from a spreadsheet, with nothing sent back, and get a
lost tablet out of every call, with no server and no minority deciding anything. None of it may make a
join slower.

Figures from the simulator are for one call grown to 60, a join every 300 ms, 10 ms between peers and
nobody talking. They come from one run each.

## Credentials are not in views

| Option | Cost to a view of 60 | Who can fake "verified" |
| --- | --- | --- |
| A flag and callsign in each seat, checked by the voters | About 0.6 KB | Whoever founds a call with altered code: view 1 has no voters, and a joiner takes its first view on trust |
| The signed credential in each seat | About 10 KB, on top of 5 | Nobody |
| Members show each other their credentials on their links | Nothing | Nobody |

The first was the plan, until the question "what does a joiner check?" had the answer "nothing". The
second triples the one large thing that a joiner waits for, by 80 ms at 1 Mbit/s. The sizes are
arithmetic: only the third was built.

| Joins 50 to 59, to on the air | No cards | Cards |
| --- | --- | --- |
| No cap | 42–43 ms | 42–43 ms |
| 1 Mbit/s uplinks | 356–416 ms | 363–419 ms |

The price is that a member reads "guest" at first: for a quarter of a second in a small call, and for
1.4 s until all of 60 have verified the last joiner. It errs on the safe side. The same exchange
carries notices, so there is one mechanism for both.

## A notice is an opinion

A notice could have been evidence, enough by itself to make a removal valid. Then the office's key, or
a thief of it, would change a call without its majority, and guests would have to judge an
organisation that they do not know. So a notice only does what a person could: it refuses at the door,
moves to expel and votes yes. Views, steps and their validity did not change at all.

A cut-off side does not even open the question. A question lapses after five minutes and is then
remembered as failed, so one opened during a long split would be dead at the heal.

A holder first waited a minute between motions, so as not to nag guests. In 4 of 400 seeded mixes of
splits, restarts and blackouts, the tablet then stayed in. All were calls of three: the third member
was dropped, the question failed because two cannot expel, and when the third came back nobody asked
again. The wait now follows only somebody's no.

A signed list with a serial number would have been simpler to spread than a set. But an office restored
from an old backup would issue a newer list that lacks the later revocations, and let those devices
back in. A set that only grows cannot forget.

## Spreading notices

| 60 members | No cap | 1 Mbit/s uplinks |
| --- | --- | --- |
| One notice to the expulsion, all showing in order of key | 612 ms | 870 ms |
| The same, each in an order of its own | 123 ms | 652 ms |
| 1,000 notices from one member to all, who all ask that member | 2.4 s | 81 s |
| The same, three served at a time | 8.9 s | 18 s |

Both first rows were wrong guesses. Pacing the showings at one every 20 ms looked like gossip, but
with one order every holder told the same few members, so the notice spread no faster than from its
source alone. And pulling from one peer at a time protected the asker and not the source, whose thin
uplink carried the backlog 59 times. Serving three at a time is slower on a fast network, where a
backlog is in no hurry, and was kept for the thin one. An answer of fewer than twelve notices is never
held back.

## Keys are derived

A device's key is a hash of the organisation's key, the name, the callsign and the number of that
person's revoked cards. Random keys would need a store of 6,000 secrets, and a backup after each run.

- The callsign alone would let a typo in a name be fixed without a new key. It would also give the
  next holder of MED-7 the key of the last. So the name is in.
- The channels are out, so that adding one keeps the device, its seats and its history. Taking one
  away therefore needs a revocation, and `enrol` says so.
- The count is not stored. It is the first whose key is not revoked, so notices from anywhere repair
  an old backup.

## Rosters

A sample of six rows was saved in 47 other ways. One gave other cards without a word: curly
apostrophes, which spreadsheets put in as people type, made O'Neil another device. Quotes and dashes
are now made plain, which also keeps `MED–1` from being a second channel. Rows of bare punctuation,
which were refused, are now skipped.

Spaces part channels, since people write `MED-1 LOG`. That would have read `MED 1` and `MED 2` as both
opening a channel `MED`, so a cell that could mean either is refused.

6,000 rows with QR codes take 2.5 s on two cores of a busy machine, in a development build, and a rerun
2.0 s. The rerun makes every file in memory and compares, which needs no state and mends damaged files.
