# Each signature is checked once

Area: speed. Status: decided.

## The problem

Ed25519 was 18% of the extra processor time of the fleet's heal. A crew checked 70 signatures for one returner, and a call of 50 about 2,000 for seven.
We listed every check of a heal by its caller, with a backtrace at each count, and asked of each what it protects against. The network, outsiders and former members are hostile.
A former member may still be the proposer, if its expulsion is chosen but not yet announced, or if the voter lags. So **no check is dropped on the ground that a member has made it.**

| Check | Who makes it | Against | Now |
| --- | --- | --- | --- |
| The request | A door | An outsider who knocks in a member's name | Stays. It was made twice there |
| The same | Each voter | A hostile proposer who seats a key of its own under a member's name | Stays. Doors and the proposer made it again, and each repeat of the proposal too |
| The voucher | A door | A stranger with no ticket | Stays, for a returner too: it may need the ticket by the time that it is proposed |
| The same | Each voter | A proposer who admits somebody with no ticket | Stays for a newcomer. **A returner's is no longer in the step** |
| The pass | Doors and voters | The same, on a channel. It also sets a returner's line | Stays, once |
| A key package, and its leaf | A door; MLS in each commit | A package that jams the group; a leaf in another's name | Stays. The proposer made both twice |
| Each leaf of the tree | MLS, in a Welcome | A guide who lists a key of its own | Stays for new leaves. A returner made it for all |
| The proposal; the commit; the Welcome | Voters; MLS | Whoever passes them on | Stays. Not for one's own |
| Each vote, or their sum | Whoever counts; everybody, in the certificate | A view that no majority chose | Stays. Not for one's own, or one that was counted |
| An answer | A knocker | An outsider at a member's address | Stays |
| An answer's voucher, as proof of a ticket's secret | A knocker | A stranger's word for a view | **Only where the result is used** |

## The three changes, and why each is safe

**A step carries a voucher only if it admits.** `Step::apply` reads a voucher in two places, `judge` and `line_for`, and both only for a newcomer with no card. The device's signature does not cover it. So the proposer leaves it out, by the view that the step is for.
No rule has changed: a voter checks whatever voucher a step carries, refuses a newcomer who has none, and old chains verify as before. Each returner's step is 96 bytes shorter too.
The test is `a_step_carries_a_voucher_only_for_somebody_who_needs_a_ticket`.

**A fresh voucher is checked when it is needed.** It makes a stranger known, and lets an unproven returner be offered a ticket holder's word. It was checked for every answer, and a member's ordinary voucher failed it each time. Both uses still make the check, as the last of their conditions.

**Good verdicts are remembered,** by the SHA-256 of the key, the message and the signature. So a verdict serves only for the very same bytes, on which the library would say the same. A bad one is never kept. What a peer has just signed counts as good.
Whoever fills a memory only makes us check again, which is what we did before.

| Memory | Holds | Test that a forgery still fails |
| --- | --- | --- |
| Evidence, for each thread | The last 512: requests, vouchers, passes, acts, yeses, proposals and votes. Voice stays out, since it never repeats | `a_request_that_was_good_is_not_checked_again_and_vouches_for_no_other` |
| MLS, for each keyring | The last four of each of 1,024 signers. Those who have no leaf are forgotten once they are half | `a_known_leaf_with_another_key_in_it_is_refused_in_a_commit_and_in_a_tree`, and `crates/keys/tests/remembered.rs` |

MLS is unmodified, and asks for every check that it did. Our provider answers from memory. One queue would not do there: a leaf must outlast hours of other people's commits.
The first memory began at 1,024 and took over 100 KB, which a test of a flood's memory refused. The simulator charges each peer by memories of the same sizes.

## What they gain

Simulated at `--computing 1`, in the 2 s after a heal. One run each.

| Ed25519 checked | Before | After | Of that gain, about so many by the voucher in the step |
| --- | --- | --- | --- |
| A crew, for each returner | 70 | 39 | 3 |
| A call of 50, when seven return | 2,023 | 1,303 | 300 |
| The 33/27 heal | 6,304, in three views | 4,237, in four | 870 |

The fresh voucher was four checks for each returner. The rest is the memories.

## What is left, and what we did not do

Each member still checks three signatures for each returner, all by the same device: the request, the key package and its leaf.

| Option | Why not |
| --- | --- |
| Tell MLS that a package is good because the request signs its hash | That proves who made it, and not that its own signatures hold. It would be MLS with a check taken out |
| Let the package's signature serve for the request | A member with no key still votes, and the chain is checked without packages |
| Relax the rule, so that voters skip a returner's voucher | The same gain, but a chain could then hold a signature that nobody has checked, and the bytes would still travel |
| Check a certificate's votes as a batch | AWS-LC has none. `ed25519-dalek` took 378 µs for 26, against 650 to 1,000 singly. That is about 0.6% of the proxy's processor time, for a second implementation whose batch accepts some signatures that `log --verify` would refuse |
| Have only the leader check a key package | A sponsor who holds a void request would take the leader for stalled |
| Believe a certificate from the leader's own link | The leader may be a former member |

## A late member's vote: built, and left out

A member who is late may find the certificate waiting behind the proposal. It then needs neither the evidence checked, nor a vote, nor that vote's sync. [The patch](late-proposals.patch) installs such a view at once.
We expected a fifth of the members of a starved heal to be that late. With real peers it was 3 of 243 in the fleet's proxy on four cores, and none of 147 in the 33/27 heal on six. The certificate waits for a majority of members who are just as late.

## A crowd

The least of 15 to 30 tries, in µs on a busy machine, with the signatures remembered.

| | 4 members | 43 | 500 | 500, with the library's index of the tree |
| --- | --- | --- | --- | --- |
| Making a commit that removes | 131 | 1,350 | 15,400 | 16,000 |
| One that adds 1, 6 or 10 | 82 | 385 | 1,800 | 2,400 |
| Following the first | 57 | 133 | 610 | 720 |
| Following the second | 22 | 80 | 562 | 520 |
| Opening a Welcome | 68 | 270 | 8,700 | 1,800 |

A newcomer adds 500 checks of leaves to that, or about 19 ms. A returner no longer does. For 257 votes the leader spends 5.4 ms to unpack them, 5.9 to add them, 2.0 on their keys and 0.9 on the pairing. Every member spends the last two.

**Nothing else was changed for a crowd.** Its leader's cryptography is about 30 ms for a view with a leaver, and nearly all of that is inside the libraries' own loops.

| Option | Why not |
| --- | --- |
| The index | It saves a newcomer 7 ms, and costs the leader 0.6 in each view. The leader is the limit |
| Agree on the commit's 500 keys while the last vote is out | The same work, sooner. The leader is short of time, and would hold the next epoch's wrapping keys early |
| Send votes unpacked | 5.4 ms less, for 96 more bytes from each voter to the one whose link is fullest. A vote is also saved, so the record would change |
| Skip the checks of the subgroups | 0.06 ms, and the sum's soundness rests on them |
| Shorter weights, or weights that are fixed for a view | Another scheme, which [a review](second-review.md#holes) found too weak in its second form |
