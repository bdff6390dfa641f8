# A key tree, group Diffie-Hellman, or a key wrapped for each member

Area: secrecy. Status: decided.

## The problem

Each view needs a key that its members have and nobody else does. A busy call of 60 makes about ten
views a second, and several listed members are dead at any moment, not yet dropped. The key is on
the path to the air, and the vote already takes one round trip. So the wish is for a key that one
member makes alone, that rides inside the proposal, and that waits for nobody.

## The options

**Group Diffie-Hellman.** Secure Spread, the nearest ancestor of this design, put key agreement on
top of group membership, and its authors compared five protocols there [1]. In the contributory
ones, every member's secret enters the key. CLIQUES passes a message from one newcomer to the next,
so the cost of a batch of joins grows with its size, and it does badly over a wide area [2]. TGDH
arranges the secrets in a tree, which cuts the exponentiations [3]. But when several members go at
once, several "sponsors" must each compute part of the tree and broadcast it, round after round,
until the root is known [3, 4]. Several at once is our usual case, and a sponsor may well be one of
the undetected dead. The key would come rounds after the view, with its own failures to recover
from. What it buys is that no one member chooses the key, and we already trust every member with the
audio. Neither was built.

**A leader wraps a fresh key for each member**, as in Zoom's end-to-end meetings [5]. It takes one
message, and is the simplest. With long-lived pair keys it is nearly free, but whoever later steals
a pair key opens every recorded view. With a fresh ephemeral for each member it costs what a cold
tree does. Either way, the protocol and its proof would be ours.

**MLS (RFC 9420).** One member makes a commit alone, from public keys, so the dead delay nothing.
MLS lacks a way to choose between rival commits, and our vote is exactly that.

## Measurements

`cargo run --release -p muster-keys --example costs`, on a shared AMD EPYC with rustc 1.95. Each
time is the median of 41, and the least of five such runs; busy runs took up to twice as long.

A tree is *cold* when only the leader has ever committed, and *warm* when every member has.

| 60 members | Commit, B | Welcome, B | Commit, ms | Follow, ms | Join, ms |
| --- | --- | --- | --- | --- | --- |
| Add 1 (no path) | 506 | 360 | 0.37 | 0.17 | 2.0 |
| Remove 1, cold | 5,390 | | 2.1 | 0.24 | |
| Replace 1, cold | 5,710 | 394 | 2.3 | 0.31 | 2.0 |
| Replace 8, cold | 7,418 | 1,458 | 2.8 | 0.79 | 2.0 |
| Replace 1, warm | 1,692 | 394 | 0.85 | 0.32 | 2.1 |

| Replace 1, cold | Commit, B | Tree, B | Commit, ms | Follow, ms | Join, ms | Memory of an epoch, KB |
| --- | --- | --- | --- | --- | --- | --- |
| 8 members | 1,341 | 1,910 | 0.38 | 0.19 | 0.32 | 13 |
| 60 | 5,710 | 13,294 | 2.3 | 0.31 | 2.0 | 86 |
| 128 | 11,321 | 27,984 | 4.8 | 0.50 | 4.3 | 177 |

A removal blanks every node above the leaver, and a commit refills only those above the committer.
So under one leader a warm tree cools. The commit for one replacement, in bytes:

| Random replacements so far | 0 | 5 | 10 | 20 | 50 | 100 | Cold |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60 members | 1,692 | 2,430 | 3,168 | 4,234 | 5,300 | 5,710 | 5,710 |
| 128 | 1,973 | 2,957 | 4,023 | 5,663 | 8,697 | 10,009 | 11,321 |

The rivals, for one removal that leaves 60. These are floors: the bare cryptography, timed in a
loop, with no signature or framing, and no protocol built around it.

| | Bytes made | Bytes to each member | Leader, ms |
| --- | --- | --- | --- |
| One X25519 for each member, the least that CLIQUES needs | 1,888 | 1,888 | 1.2 |
| Wrapped under pair keys | 2,832 | 48, or all if the vote is to cover them | 0.014 |
| Wrapped with HPKE | 4,720 | 80, or all | 1.7 |
| MLS, cold (measured whole) | 5,390 | 5,390 | 2.1 |

## The choice

MLS, and not for its speed. **With a fixed leader the tree is cold, and a cold tree is a key wrapped
for each member**, at 82 bytes a head. The logarithm that MLS is known for never arrives. Worse, the
signature covers the whole commit, so every member is sent everybody's share: 318 KB from the leader
for one removal at 60, where a wrap sent piecemeal could do with 5 KB. That is the price, and it
falls on thin links.

It buys four things. A join alone costs 866 bytes at any size, because the key is hashed forward and
only the joiner is sent anything. Secrets are erased as epochs pass. The tree lists the key's
holders under their own signatures, so every member can check that the key belongs to exactly the
view's list. And it is a standard that others have analysed and implemented: in
`crates/media/tests/outside.rs`, `openmls` takes a seat, follows our commits, makes one of its own
and decrypts our frames until it is removed.

### A fixed committer against a warm tree

The tree warms if the committer changes, and each view names its leader, so that was cheap to try:
`01e8685` passes the lead to the next member after every commit that has a path. Both ran in the
simulator.

| | one leader | rotating |
| --- | --- | --- |
| `busy_call`, on the air p50 / p99 ms, seed 21 | 186 / 266 | 231 / 643 |
| the same, seed 22 | 184 / 305 | 227 / 648 |
| remove p99 ms, those two seeds | 402, 302 | 626, 727 |
| bytes sent by all, for each frame played | 1,762, 1,707 | 1,750, 1,698 |
| uplink of the median and the busiest member, kbit/s, seed 21 | 437, 34,800 | 976, 2,520 |
| `thin_links`, on the air p50 / p99 ms, seed 21 | 992 / 3,142 | 1,187 / 2,367 |

One leader was kept. The guess was that rotation would shrink the commits. Total bytes did not move:
churn blanks the tree as fast as the commits warm it. What rotation does is share the sending, which
is real. It pays for that twice. Tickets and saved views name a leader that has moved on, which adds
a trip to nearly every join. And the lead is sometimes passed to a member that has just died, which
adds a takeover. The bias runs one way here, since `busy_call` spares whoever leads at the time. The
one `thin_links` run, of some 30 samples, favours neither. Spreading a view through members shares the
sending without moving the lead.

The exported secret has the label of RFC 9605, but is 32 bytes rather than the cipher's 16, and is
mixed with the view's hash before SFrame sees it.

## Smaller decisions, and what went wrong

- **A join is signature checks**: 1.75 of its 2.0 ms at 60. They could be skipped, since the
  committer signs the tree's hash. They stay, because they are what makes the list of holders the
  devices' own word, and 2 ms is small beside the round trips.
- **The library's tree index stays.** Without it an epoch at 60 takes 65 KB instead of 86, but a join
  at 128 took 5.1 ms against 4.4 in the quietest runs of each. Time to the air won,
  [until crowds](crowds-keep-time.md#processor-time).
- **Seeding the provider was not enough for forward secrecy.** A stream generator that keeps its key
  can replay every path secret that it ever gave out. It is replaced by a fork of itself after each
  draw. Under a debugger, the whole test suite never reached AWS-LC's own generator.
- **A valid key package could jam a call.** The library does not test X25519 keys, so a leaf key of
  low order would be added, and then no commit with a path could be made. `Keyring::accepts` tries
  both keys. A fuzzer now signs what it damages, and demands that whatever is accepted can be added
  and then committed to.
- **Plain fuzzing found one thing**: an add accepted a damaged key package. No signature covers the
  protocol version in front of a message, and the library ignored it there. We check it first.
- **Still open:** two packages in one group with the same leaf key pass `accepts` one by one, and the
  commit then fails. It takes an invited device running a changed program. And the library copies a
  pending commit's secrets through a plain buffer, which we cannot wipe.

## Sources

Read as abstracts and excerpts, not in full.

1. Amir, Kim, Nita-Rotaru and Tsudik, *On the Performance of Group Key Agreement Protocols*, ICDCS 2002.
2. The comparison of STR with GDH.2, TGDH and BD at <https://users.ece.cmu.edu/~adrian/projects/sec/node18.html>.
3. The cost analysis of TGDH at <https://users.ece.cmu.edu/~adrian/projects/ccs2000/node20.html>.
4. TGDH's partition protocol, as reprinted at <https://www.markettransfer.info/clause/partition-protocol/_1>.
5. Zoom's cryptography whitepaper, the join and leave protocol in `doc/meetings.tex` of
   <https://github.com/zoom/zoom-e2e-whitepaper>.
