# A call has branches, and a merge is a view

Area: merging. Status: decided.

## The problem

A person is in one call, but the code had only a list of memberships, each with a part that named the others. Any of them could be shown, so a ticket for a relative made a second call, which was drawn in afterwards.

A merge was an event. Each member asked a quorum afresh whether it might follow ("seconding"): a second quorum protocol, with no certificate. The way was sent once, so [a newcomer could miss it](bugs/newcomer-left-behind-by-a-merge.md).
The checker saw no vote, and guessed at one from the network, with four exceptions.

## What was built

- **`Call`** owns its branches, and a `Place`: in one, crossing to another, or gone. A branch only reports `Lead`s. After each step the call asserts that the person is in one branch at most.
- **`Act::Head`** is a signed act like a leave. The view that carries it names the relative, a member who has a seat there, and a view of that relative. An expulsion clears it, and voids every act from before.

The price is a seat in the relative before the vote, in which the member is not heard, and a majority of disks that can save one more view. The guide's word that the relative has itself voted to go on is taken without proof, for 15 s.

## The model

`crates/model/tests/merging.rs` plays three branches with the shipped rule for the act. Members learn of views late or never, and any act that was once signed can be put to the vote again.

| Members by branch | Expulsions | Left out | States | Result |
| --- | --- | --- | --- | --- |
| 1, 1, 1 | no | | 291 | All can always come together |
| 1, 2, 1 | no | | 2,946 | The same |
| 1, 1, 2 | no | | 24,226 | The same |
| 1, 1, 1 | yes | | 7,952 | No vote leads past a bar |
| 1, 1, 1 | yes | The act's view number | 20,043 | A bar is lost |
| 1, 1, 2 | no | The guide's onward word | 23,946 | Wedged |
| 1, 1, 2 | no | Passage through a branch that has lost its quorum | 24,226 | Wedged |

## What it gains

On the search, nothing that can be told from luck. These are 1,500 fresh seeds from 7100000000 with up to 12 peers, against `159ea551`:

| | Before | After |
| --- | --- | --- |
| Runs that failed | 44 | 37 |
| Of them, `progress` | 3 | 3 |
| `progress` on the 816 with no radio or cap | 0 | 0 |
| Regroups | 649 | 658 |
| On the air at p99, ms | 3,677 | 3,829 |

The gain is that a move has a certificate, which the checker reads. The code did not shrink: the files for finding, moving and telling have about 4,500 lines, and had 4,000 in the last release.

The later mends of [Regroup](bugs/regroup-follows-a-frozen-call.md), [the leader](bugs/leader-that-hears-in-bursts.md), [disks](bugs/full-disk-returns-and-freezes.md) and [finding](bugs/only-the-barred-is-found.md) were compared
in an early form, together with changes to relays, on 1,200 seeds from 7300000000 with up to 10 peers. Failed runs went from 19 to 18, `progress` stayed at 2, of which 1 had no radio or cap, and Regroups went from 565 to 579.

## What went wrong on the way

| Sign | Cause | Mend |
| --- | --- | --- |
| The one alarm of safety, in `teams_adrift` with seed 7100000000 | A member woke after 8 s. Packets that had waited made it think that it had a quorum, and it took a silent seat beside a frozen call. Seconding had asked afresh | Nobody scouts for 2 s after a sleep. A lead that has waited is dropped if the branch has frozen |
| A side of 27 took over 3 s to come back | A branch that is resumed seems frozen until it gives a seat, and that ended the attempt | After the vote, an attempt gets 2.5 s |
| A signer did not go back to a call that it had closed at a past view | Scouting resumed that call, which then forgot its closing | It remembers that it outlived one |
| People who had refused a mover were asked five times | A waiting lead was tried before the refusal was judged | The refusal comes first |

An alarm of the last release, "peer 62 was seated unasked" among 68 peers, was false. By its timeline that member set out for an offered successor at 7.9 s, a second after being told, which is when the lab's people tap Regroup. It got no seat,
and was offered another at 10.3 s, where the same act took it. The scenario is `regroup_overtaken`.

## Full radios

`six_regroups_at_once` fills a slow radio with control alone, and breaks `progress` on most seeds. Its marks excuse one stretch, and about one seed in ten fails outside it: 3 of 48 in the last release, 10 of 48 at `159ea551`, and 4 of 40 now.

Every member that met a relative used to scout it. Where the air is short that is now left to the leader for 5 s. On 72 seeds the violations went from 283 to 235, and the air stayed at 63%. Luck may explain it.

Two more causes were traced there. A member who hung up and asked again stayed silent for 13 s, because it had to lead and cannot record its own leave. Where the air is short it now stops asking for that leave
after 2.5 s, and keeps its seat once no proposer can hold it. And the checker reported one overdue wait again at each later try, with a later time, which fell outside the mark. It now reports a wait once.
With the first alone, 3 seeds of 48 still failed outside the marks, so the test remains open to the next change of timing.

## Since then

[A later entry](unsticking.md) has the merge as part of the trail, and the trial of a Regroup that always founds.
