# Seat keys, and how their signatures add up

Area: membership. Status: decided.

## The problem

A vote was signed with the device key, which is on disk, and its standing was the signer's own word. So the
switched-off tablet of one leaver, and one laggard, certified a second view in a call of three. Each
incarnation now draws a key that is never saved. That changed every vote, so it was also the time to choose
a scheme: at 60 members a certificate took two packets, and so did the evidence of a drop and a takeover's
promises.

## The schemes

`crates/consensus/examples/schemes.rs` builds each. Times are in µs, the least of 60 runs on a busy x86 machine.
*Count* is the proposer's work, and *check* every other member's. Bytes are a majority's signatures and who gave them.

| Members | Scheme | Bytes | Packets | Keys in a view | Sign | Count | Check |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | Ed25519 | 195 | 1 | 128 | 8 | 99 | 99 |
| 4 | BLS, short signatures, proofs of possession | 49 | 1 | 384 | 148 | 1,015 | 974 |
| 4 | BLS, short keys, weights | 97 | 1 | 192 | 338 | 1,545 | 1,622 |
| 30 | Ed25519 | 1,040 | 1 | 960 | 10 | 713 | 713 |
| 30 | BLS, short signatures, proofs of possession | 52 | 1 | 2,880 | 178 | 1,617 | 1,297 |
| 30 | BLS, short keys, weights | 100 | 1 | 1,440 | 449 | 2,800 | 1,511 |
| 60 | Ed25519 | 2,015 | 2 | 1,920 | 8 | 1,069 | 1,069 |
| 60 | BLS, short signatures, proofs of possession | 56 | 1 | 5,760 | 154 | 1,489 | 1,052 |
| 60 | BLS, short signatures, weights | 56 | 1 | 5,760 | 154 | 3,593 | 2,536 |
| 60 | BLS, short keys, proofs of possession | 104 | 1 | 2,880 | 355 | 1,970 | 1,103 |
| 60 | BLS, short keys, weights | 104 | 1 | 2,880 | 355 | 4,140 | 1,801 |
| 128 | Ed25519 | 4,225 | 4 | 4,096 | 8 | 2,173 | 2,173 |
| 128 | BLS, short signatures, proofs of possession | 64 | 1 | 12,288 | 145 | 1,862 | 1,035 |
| 128 | BLS, short keys, weights | 112 | 1 | 6,144 | 349 | 6,260 | 1,913 |

**Chosen: Ed25519 up to 8 members and for whatever one member signs alone, and above that BLS with short keys
and weights.**

- **Weights, not proofs of possession.** The first plan was proofs, checked at admission. But a laggard that
  jumps checks sums in a view whose admissions it never saw. A forger could list the laggard's real fellows
  beside a key chosen to cancel theirs. The proofs would have to travel in every view, and cost a pairing each.
  The first weights left out the set of signers, which [a review](second-review.md#holes) found too weak.
- **Short keys.** With weights they check faster, and a joiner fetches 2.9 KB less at 60. A vote is 48 bytes
  longer, but no more packets.
- **Ed25519 beside it.** BLS alone would cost a call of four over ten times the CPU, to save no packet.
- **One check for all votes.** The proposer checks the sum, and single votes only if that fails.

At 60 a certificate is now under 120 bytes. A takeover's proposal that drops a member, with 31 promises and 31
testimonies, is under 400 before its commit.

**The cost** is 81 bytes a seat, which is 4.9 KB more for a joiner at 60, and about 1 ms more for each member
and change there. The people's yeses are still 65 bytes each: they are signed by devices, so that they outlive
restarts.

## One tie-breaker

Tie-breakers have since [been deleted](owners.md): a copied home made two of them.

A quorum needs half the seats sure, so a restarted member matters only in a list of even length, and one is
enough. The ballot names that one by hash, where it used to list all. Only a seated incarnation proposes, and
it knows its own ballots, so the ballot's nonce went too.

## The model check

`crates/model` makes every promise, proposal, handover and vote with the real `Voter`, and counts with the real
`Canvass` and `Tally`. Restarts find an intact, old or empty disk. Once a view is chosen, every device key is
hostile, and so is the seat key of whomever that view expels.

**It found a fork at once, which the rules of `09203b5` allow too.** In a call of three, the leader proposes X,
and then promises a ballot that expels it. One member votes for X and then for the expulsion, which is chosen.
The expelled leader now breaks its promise and votes for X, which has two votes of three. Its vote had never
counted toward its own expulsion, but its promise had. Now neither does.

| Members | Rounds | Restarts | Models | States | Forks |
| --- | --- | --- | --- | --- | --- |
| 2 | 3 | 2 | 8 | 1,404,624 | none |
| 3 | 2 | 1 | 23 | 457,270 | none |

With no restart, two single models held as well: four members over two rounds, and three members over three
rounds with an expulsion. Four members with both a restart and an expulsion have not been searched.

| Weakened | Forks with |
| --- | --- |
| The seat key survives a restart | 3 members, 1 restart |
| A ballot can name a tie-breaker that has yet to start | 2 members, 2 restarts |
| Round 0 is both used and given away | 3 members |
| A seat key is copied out of a member who is not expelled | 3 members. This is the stated assumption |

It covers one deciding view: a later one lists keys of its own, and a `Voter` never goes back. It does not cover
closings, or sums, which begin at 9 members. `crates/consensus/tests` tries those sums with forged votes.
