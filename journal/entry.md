# Coming in: knocks, downloads and crowds

Area: membership. Status: decided.

All figures are single runs of `muster lab sim`, with each file's own seed. Liveness, pacing and media
were being redesigned at the same time, so a difference between two rows is not always this work's alone.

## The problem

A peer without a seat knocked every 20 ms, and on a radio a knock at the absent costs four. It knocked at
every address of its ticket, and each member there passed its request on. On HaLow, knocks (600 a second)
and requests (750) were the storm. The leader sent each entrant 25 KB, unless its uplink was thin: then
escorts, shards from every member and referrals took over, in five files.

## Knocks

Two doors at first, since either answer can serve and either knock starts the vote. Then one a turn, with
back-off. A cut-off side shares one rate, and whoever finds the call tells the rest. On a radio a multicast
that cannot be opened shows the heal. With no multicast only knocks can, so there the 20 ms stays:
`split_33_27` merges in 407 to 468 ms.

What went wrong:

- Every member who overheard an unknown key fetched from the leader. One laggard's stale multicast then
  made 55 fetches. A member with a quorum now reacts only to the leader's.
- Fast knocks at everybody had hidden three needs. Restarted peers must find the hub, so answers name it
  and a restarted leader knocks at all once. Entrants of one view must be told each other's addresses. And
  a leader whose twin asks for its seat must make way, which had worked only by confusing the others.

## One guide in the place of escorts

The member from which an entrant has fetched sends it the step, Welcome and tree when the proposal comes
(`42a0cbe`). We expected that to cost a trip. It does not: the leader could send nothing large before the
entrant's address was proven either, and the transcript of a join is the same five trips.

The first version downloaded nearly everything twice. A newcomer has no hub, so its round trip was zero,
and it asked a second member after 20 ms. It now times its knocks. In a crowd, each later fetch also made
a new guide.

| `radio_split` (the last two rows stop at 29 s) | merge p99, ms | |
| --- | --- | --- |
| 23 entrants in one view | 13,074 | 800 packets at once overflow the queue, and the certificate is lost |
| five in a view | 4,818 | up to three guides each |
| and one guide each | 3,209 | every promise holds; the target is 2,200 |

Twelve a view everywhere was tried too, and took `heal_on_1_mbit` from about 1,850 ms to 2,691, since a
view there takes 0.7 s. So five applies only where the members share a camp, and that run takes 1,755.

Not built: one multicast of the Welcome and tree for a crowd of returners, which is what the heal still
lacks, and sending a returner only the changed part of the tree. Most joiners have hung up, and hold none.

## Closings

The roll is 15 KB at 30 and 30 KB at 60, and its signers have no key in common and links only to the
founder. Introducing all to all would cost the founder 1 KB for each, and take incarnations on its word.
Whole messages down a tree would take five times the 0.26 s of one copy. So each signer knocks at one other,
and shards run down that tree as they arrive. On a radio they go once, under a key made for the occasion.

| | 62 on one channel, merge p99, ms | 30 on 500 kbit/s, max, ms |
| --- | --- | --- |
| a copy for each | (collapsed) | 15,556 |
| multicast or the tree, while each restarted peer opened a side call | (collapsed) | 33,026 |
| no side calls while the call gathers | 3,126 | not done in 5 s |
| all wait at the leader | 949 | 4,009 |
| no offers to break ties, and the leader is tried at every turn | about 1,100 | 3,814 |

The target for the second is 3,500. The founder's uplink spends a second on answers and challenges, and
the roll takes about 1.3 s more.

Two faults showed only once closings were quick. The successor listened to the old call's multicast group.
And a signer that knocked late passed there for a restart of its own seat.

## Left open

The longest wait in `small_calls` is still 2.1 s, and its cause was not found. On the final build,
`busy_call` had a p99 of 333 ms against a bound of 320, `leader_lost` 580, and the whole of `radio_split`
4,446 in 33% of the air. `long_range` forms, but breaks `progress`.
