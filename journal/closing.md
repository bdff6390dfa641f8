# Closing a call that can never vote again

Area: membership. Status: decided.

## The problem

After a blackout nobody is sure, so the first release had a second kind of quorum: every member, with
fewer than a majority blank ([quorum-after-restarts.md](quorum-after-restarts.md)). We wrote down that it
forks if most disks are bad and some are old, and took that for a rare end of a blackout. It needs none.
Two people start a call that grows to eight, and both come back, cut off, with copies of their homes from
when they were alone. They are all of the view that they remember, and decide view 3 again. In
`09203b5` the call stays forked after the heal. The fault search never saw it, since we had told it to
keep bad disks under half of every view.

Those two devices hold exactly what they would after a blackout, so no rule can tell the cases apart.
What can change is the claim that they make. They may go on, but not under the old id.

## The options

| Option | Verdict |
| --- | --- |
| Freeze until a person regroups | Safe. But every blackout would need sixty presses |
| Regroup by itself when everybody is in touch, and grow from one | The list may grow only 1, 2, 3, 5, 9: seven views for 60, each with its own Welcome and tree. Not built |
| Two rounds of signatures, a saved retirement, then that regroup | The design that we began from. Not built as it stood |
| One roll, signed once, from which the first view follows | Built |

Three things made the last one short.

**The first round needs no signature.** It was there to show that all signers were alive at one moment:
otherwise one signs, is wiped, and breaks a tie for another who has yet to sign. But each entry holds an
incarnation that its signer drew for the successor, and nobody can guess it. So a roll is younger than all
of its signers. An offer then binds nobody, and can be collected while the rest are still starting.

**Retiring needs no disk.** A quorum needs a sure voter, and a restart ends that better than any saved mark.
So a closing waits for no sync. It ends by itself too: a view two past the closed one shows that the call
went on regardless, and the signer votes again with the seat that it had.

**The roll is the first view.** Offers carry key packages, so the Welcome travels with the roll. The rule
against growing fast guards against newcomers who vanish, and these have all just signed.

The successor's id is the roll's hash. With an id of the founder's choice, a former member and old disks
could have given one id two first views. The price is that key packages are made before the id exists, so
the MLS credential no longer names the call. It names the incarnation, which serves in one call only.

## What it deleted

The second quorum, the blank standing and its saved lives, the exception in `licence`, the lone member's own
path, and the horizon with its `*.ended` files ([ended-calls.md](ended-calls.md)).

## The model

`crates/model/tests/recovery` tries every order of votes, restarts, offers and signatures over two views. The
shipped `Signer::sign` and `Deed::verify` judge each roll. It asks whether a successor can run beside an
original that still decides, or lack an expulsion that was chosen.

| Disks or lapse | Result |
| --- | --- |
| One or two devices with two restarts each, or three with one. Eleven mixes of a change with wiped disks or one old one | Neither |
| A sure member may claim only a record, at any time. All those mixes of one or two devices, and three with intact disks or one old one, without a newcomer | Neither |
| Both disks of two old | Both run. This is the case that no design can notice |
| Signers vote on | Both run |
| A signer hides its vote, or signs an entry that is out of date | The bar is lost |
| Two wiped signers of three claim a record | Both |

We first let a restarted device break a tie at any time, as a harmless widening. It is not harmless: a
device that restarts after signing then completes an old vote. The closing leans on ballots naming their
tie-breaker, which we had not noticed.

## Measured

Simulated, 25 ms each way and 1% loss, from the last restart until all are on the air.

| Call | Time |
| --- | --- |
| 62, restarted over 1 s, no cap | 655 ms, in one view |
| 30 at once, 500 kbit/s uplinks | 3.1 to 3.6 s, and long gaps in audio afterwards |
| 20 on one radio of 24 Mbit/s | 3.2 s, and the same |

The last two are not the closing's rounds. A restarted founder does not know its cap, and sends the roll to
everybody at 18 Mbit/s before it learns to spread it. And everybody knocks fifty times a second, and then
opens a link to everybody. The roll and the signatures are each one `Links::broadcast`, so they get whatever
that gets.

## What went wrong

- **Newcomers counted as wiped.** One who is seated by an unfinished vote has no record yet. With one wiped
  member beside it, a call of two could never close: 11 of 1,334 seeds stalled, nearly all so. An entry now
  says since which incarnation its signer remembers.
- **A closing with no successor,** when all had hung up, was a case that nothing else knew. Now the founder
  takes a seat and hangs up as the last member.
- **A frame played twice.** A member that had signed heard it in the old call, and again in the successor.
  The watch for repeats now starts with the signature.
- **The dropped had to press regroup,** where they used to return by themselves. To follow on a member's
  word would let a former member draw them in. So signers keep the deed and the steps before it.

## A newcomer who never returns

At first every newcomer of an unfinished vote had to sign. A newcomer has no record, so after a blackout it does
not come back by itself, and the call stayed frozen.

The danger is that the vote won, and the next list went on among its newcomers and some members, whose disks were
then rolled back. With n members and k newcomers, that takes majority(n + k) - k bad disks. Where that is a majority
of n, the newcomers' word adds nothing, and they are no longer asked. That is one newcomer to a list of odd length.
We first spared a lone member's newcomer too. The model refused: it is half of its list, and the signer may restart
and break the tie.

Otherwise no design closes safely. Take A and B, who admit N. B votes and is cut off. A and N go on and expel
somebody, and A comes back with its disk from the vote. A and B then hold just what they would if the power had
failed and N had died. One old disk in two has made a second call, with no bar.

| Option | Verdict |
| --- | --- |
| A majority of the old list must save the new one before it decides anything | Closes always. But A and N are a majority, and freeze if B dies just after its vote |
| Count a missing newcomer as a wiped disk | Closes nearly always, and is what the lab's `progress` first asked. But one old disk in two or three is then enough |
| Spare only those whose word is covered; a side call for the rest | Built. The side call does not wait for a closing that lacks its newcomer |

We looked at it again when it was a cause of the search's stalls, and kept the rule: a wait is a cost, and a second call
that lacks a bar is a wrong answer. The checker now asks for a closing only where no minority of old disks could hide a
list that went on. It works that out by itself, for every list that was voted for, also one that only loses members.
A planted bug that refuses every closing with a newcomer in its roll shows whether the rest are still demanded
([stalls](stalls.md#is-the-search-still-sharp)).
