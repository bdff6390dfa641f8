# A review against hostile former members

Area: secrecy. Status: measured.

The fault search plays crashes, splits and bad disks, but every peer in it is honest. So the work since
`fb5c5c1` was read by a model that wrote none of it, with one question: what can somebody do who keeps
every secret that they held, and sends anything? It read the doors, relatives, vouchers, keys, channels,
ringing, links, the frame path, the socket, the store and the page's gate. It did not read the page's
scripts, the log, most of the command line or the uplink's pacing. Leaders and ballots were read only on the voter's side.

## Found and fixed

Each test failed before its fix, but for the last, which shows the old behaviour beside the new.

| What was wrong | Harm | Fix | Test |
| --- | --- | --- | --- |
| A merge sent the winner's ticket to every member of the loser | Somebody whom the winner had expelled got its fresh ticket, and could return as a new device | Skip those whom the winner bars | `a_merge_gives_no_ticket_to_somebody_whom_the_winner_bars` |
| A peer that moved to a relative believed holders of any ticket that it had ever held | An expelled member could pose as the relative, if the real one was silent for 0.3 s | The view that it came from says which tickets count | `whoever_moves_between_relatives_believes_no_holder_of_a_cancelled_ticket` |
| The member who let a newcomer in was believed for good | After its expulsion it could give the newcomer a false view, against promise 1 | That trust ends once the newcomer is in | `a_member_that_let_a_newcomer_in_is_not_believed_once_it_is_expelled` |
| A successor never forgot where a stray datagram came from | One forged byte aimed its knocks at a bystander for ever | A stray earns one knock | `one_forged_datagram_draws_one_knock_at_most_from_a_successor` |
| A ring's answer could name a call that the caller was in | The ring timed out and hung the caller up there | Such an answer is refused | `an_answer_cannot_name_a_call_that_the_caller_is_in` |
| The mDNS library keeps every record | Anybody on the LAN could use up a peer's memory | Count them every 10 s, and begin again | `checks/networks forged_announcements` |
| The root random generator kept its seed | A running device's memory gave every secret that it had ever drawn, erased or not | It replaces its key after each draw | `a_generator_and_its_forks_cannot_be_rewound` |

The first three have one cause. A ticket or a voucher is trust lent for a moment, and nothing said when
the moment ends. Each had been added to make some seed of the search settle, and no honest peer shows
the difference.

The generator is the instructive one. The MLS suite already replaced its own key after each draw, with a
comment that said why. But it was a fork of a fork of a generator that did not, so that protected nothing.
The plain fix changes every byte that a seed gives, and so would have voided each recorded failing seed and
each test that replays one. The lab therefore keeps the plain stream, under the name `replayable`, and
everything else forgets. The modes differ only in which bytes come out.

## A lost tablet in the losing call

The check from outside found that those who moved in a merge kept talking to a revoked tablet through the old
call, for up to 15 s. The old call now shuts it out. The test for that
(`a_merge_leaves_a_revoked_device_neither_audio_nor_a_ticket`) showed a second fault: the tablet got the
winner's ticket, since the movers learn of its notice only after they have sent that.

The tight fix was tried first: send card holders the way, but not the secret. When sixty moved, gaps of 72 to
80 ms then came in 7 of 10 seeds, against 3 of 10 before, and a test that allows 60 ms failed. It was on main
for eight minutes. The guess that movers were waiting for the secret was wrong, since removing that wait
changed nothing. The cause was not found. Movers now cancel the winner's tickets when the notice comes, which
leaves a moment's opening.

The 3 of 10 are a finding too. `a_call_of_sixty_and_a_call_of_two_become_one_whichever_goes_on` holds for its
own two seeds, but seeds 104, 105 and 108 lost up to 80 ms without any of this. That is well inside promise 5.

## Read, and found sound

| Question | Why it holds |
| --- | --- |
| Does key borrowing break secrecy? | A lender gives the exported secret of its newest view, to an incarnation that this view seats. The exporter is one-way, so it leads to no other epoch. A borrower never learns the init secret, so it needs no path to shut it out later |
| Can a lender plant a key? | Only while it is a member, and for a view that seats it |
| Does borrowing reuse a nonce? | A key that was lent and then derived is adopted once. The counter is the frame's sequence number, which only rises |
| Do links reuse a nonce? | Reopening brings the same key back, but counters start above all that any closed link used. A knock is repeated byte for byte, and each answer has a fresh ephemeral key |
| Do companions hear too much? | They share only keys of views that seated both. The barred and those who left are struck off at the next view |
| Can a voucher or a pass be lent? | Each signs one device, and a request needs that device's signature |
| Can a ring be relayed? | Each end signs both incarnations, and the link's key follows from those |
| Can hole punching flood or grow? | Only a relayed member can name an address. It gets six candidates, and challenges within the link's allowance |
| Is the unsafe code sound? | Lengths go with their slices, and headers are rebuilt for each call. The lab's own two files were not read |
| Are secrets printed? | Identities, cards, tickets' secrets and epoch secrets have `Debug` forms that hide them |

## Left as limits

These are in the [threat model](../docs/design/security.md). They follow from reading, and have no test.

- **Trust when far behind is the weakest point.** It needs no real lag: it is enough to cut a peer off and
  offer it a chain that it cannot verify. A former member can do so, even one expelled since the cut.
- The holder of a stale ticket can pose as the call to a newcomer. The newcomer has nothing else to go by.
- Opus's copy of the frame before crosses a join. Closing that would restart every speaker's encoder at each
  view, which all listeners would pay for.
- One stray byte still earns one knock. That is how a member who has moved is found again.

## The last changes

The changes to `crates/` from `db3d86c` to `4f086ba` were then read for safety. None touches what makes a vote
or a certificate valid. Three are worth knowing, and the first two are in the threat model:

- Without a quorum, a member talks on under its last key even if a certificate has outdated it (`af07786`).
  Promise 2 holds, since those frames are of the older view. But only the link's seal keeps them from the removed.
- A call now tells its people of somebody with a cancelled ticket (`dbd4a46`). The name is that person's own word.
- A hurried drop needs a shorter silence (`9609521`). It still needs a majority, and the dropped return by themselves.
