# Deputies change the plan in the field

Area: organisation. Status: decided.

## The problem

A tester (a model) ran a flood on 0.7.0 as its communications leader. A new division needed the office's key, and five secret cards carried to five devices.
Forty walk-ins could only be guests. Only the office could revoke a lost tablet.

Rules 4 and 6, and who holds what, have [since](what-a-period-did.md) [changed](changes-get-there.md).

The manual is [docs/deputies.md](../docs/guide/deputies.md), which also has the limits.

## The design

**The kit.** A deputy's card file has one more paper: the office's signature that it is a deputy, the secrets of the office's channels, a secret from which that of any other name follows,
and the roster. For each device the roster has a *wrapping key*, a hash of that device's own seed. So old cards can be sent a secret, by AES key wrap.

**Deeds.** A deputy signs five kinds. Each is named by its hash, and bears the office's signature.

| Deed | Says |
| --- | --- |
| Move | This device is *off* these channels, and *on* this one in period n, in spite of these earlier moves. The secret is wrapped for the device |
| Enrolment | This walk-in has this name in period n. It lets other deputies move them |
| Revocation | This device is lost |
| Closing | Period n is over, but on these channels its assignments go on |
| Stand | I am a deputy. One signs this by itself when it sees a revocation of its own device |

**The plan** is the set of deeds that a device holds. It only grows, and one function reads it with the office's notices. Nothing lasting follows from a deed: no bar, and no erasing. So the order of news cannot matter.

1. A deed is void if the office has revoked its deputy ([since 0.9.0, no revocation is](out-is-out.md)). But a void closing still ends assignments, or yesterday's people would be back.
2. A revocation is void if its subject has signed a Stand. No deputy voids another's deeds.
3. The current period is the first that no closing names. An assignment of an earlier one has ended, unless every closing since has kept its channel.
4. An *off* binds until a valid *on* of that device and channel names it, in whatever period. So it wins over whatever had not seen it. A closing lifts none: the command also signs an *on* for each whom it puts back on their card's channel.
5. A device is on a channel if it is not revoked, no *off* binds, and its card or an assignment that has not ended says so.
6. A deputy signs at most 32,768 moves, 1,024 revocations and 512 closings, in all. A holder refuses any more, and gives none up. Only a deputy past its limit can make two plans differ.

**The door.** An assignment's signature is also a *pass*, which voters check by the view alone. The step writes the deputy and the period into that seat's *line*. So each member can tell, with no word from that seat, whether a closing or a notice has ended it.

**The way out.** A device *excludes* a member who is revoked, off this channel, or whose line has ended. It sends that member nothing but deeds, at once, and refuses it at its door and, as leader, on its agenda.
It testifies that the member is silent, so a majority *drops* it. That needs no new change, and leaves no bar. An excluded member is unfit to lead. The tickets that it may know are cancelled, as a revoked device's are. An honest device hangs up before all that.

**How deeds travel.** Between pairs, as optional messages: in a call to the card holders in touch who are 1, 2, 4, 8... places on, and to the excluded, and both ways in each session with an introducer. A device with no deeds sends nothing.
One with news *stirs* the other until that has compared hashes and fetched what it lacks, revocations and closings first. A giver sends 100 kbit/s at most.

| Who | Holds |
| --- | --- |
| Every card holder | Revocations, closings, stands; moves of itself; moves off its channels, and those that lift one |
| Deputies, other cards with rights, and introducers that somebody relies on | All |

So a move reaches its subject through the old channel's call. A deputy *beckons* its neighbours, with a knock, and they then consult it as an introducer. So does a door that refuses somebody for the plan's sake: one of the two lacks a deed.

**A walk-in** makes a key, and shows it with its addresses and a random secret as a code. The deputy answers there with a card that it has signed for this period: a name, the organisation's secret, and no channel. The person sees who offers it, and agrees.
The card counts wherever the office's does, until its period ends or its deputy is revoked, and is always shown with who vouched. Channels come by moves.

**Its own revocation.** On a deputy's, a device hides texts, positions and replays. On the office's it also erases its card.

## Options that lost

All but the last three lost on paper.

| Option | Why |
| --- | --- |
| The deputy issues whole cards | It would hold the device's key, and the card must be carried by hand |
| One shared deputy's key | One lost tablet ends them all, and the log cannot say who acted |
| A numbered log for each deputy | An old disk or a spare tablet signs one number twice |
| The last writer wins | It needs clocks, and a late assignment would undo a withdrawal |
| Members of a channel hand over its secret | Two who are assigned could not talk until a third came into reach |
| Everybody holds every deed | Sixty on one radio would fetch 90 MB |
| A withdrawal is an expulsion | Its bar would need a vote to lift, at each change of shift |
| Past a deputy's limit, keep the lowest hashes | Order could not matter even then. But a thief could push out that deputy's honest revocations |
| A deputy's revocation ends the lost device's orders | That is lasting, so a thief's deed could not be made void |
| A hang-up waits a second for unsent texts | The text did not arrive: whoever holds the move refuses that author's notes. Its author is told instead |

## What two reviews found

A reviewer (a model) broke the first draft in eleven ways, by reading. **The wrong guess** behind most was that a no and the yes that goes with it may travel apart, and that a no may have effects that outlast it.

| Fault of the draft | Now |
| --- | --- |
| A closing ended a seat only through the pass that it showed, so a seat that showed none heard for ever | The view's line names its deputy and period |
| A deputy's revocation barred and erased. So a thief's could not be undone, and order mattered | It only excludes and hides |
| A withdrawal lost if its deputy had not heard of a closing | It binds until an assignment names it |
| The withdrawal came through the call, and the assignment through an introducer that was then out of reach | A move is one deed |
| A closing outran the next assignments | It names the channels that it keeps |
| Voiding a closing brought back yesterday's people | A void closing still ends assignments |
| All held all withdrawals | Only that channel's people do |

A tester (a model) then attacked the second draft. That brought a move's nonce, since off, on and off again would have had the first one's hash. It also brought the stir at each new seat, for an old disk, and the ring of only those in touch.
Three of its points stand:

- When a deputy's deeds become void, so do its honest revocations. Other deputies are told whom to revoke again. Countersigning by themselves would make a thief's revocations last.
- A closing that ends most of a call's seats, whose devices are switched off, leaves no majority to drop them. The rest regroup.
- A deputy that has missed a closing closes that period again, and the present one goes on.

## What went wrong

| Found by | Fault | Mend |
| --- | --- | --- |
| A directed test | A leader whose assignment had ended, and who had another, could not reseat itself. It cancelled tickets without end | The excluded are unfit to lead |
| Seed 1569, one of the first 860 | **Sound reached a device whose exclusion had just ended.** A speaker with no seat seals for its companions only when it sends or repairs, so up to 2 s of old frames went under the new key | When anybody is let back, what is not yet sealed is given up |
| The tester, with real processes | A device on an old disk waited 13 s for its move. The door and the deputy shared one backoff for its address | Each has its own, and a door ignores a session that may be stale |
| The same | The cancel of an alert claimed to reach a channel that its sender had left | It warns |
| The same | Orders knew only the cards' teams | They read the plan |
| Seed 2369 | A leader that holds no deeds cannot say that its ticket is kept from the excluded. The others cancel it ever less often, give no ticket meanwhile, and no merge ends. An honest guest can be that leader | On a channel, guests are then unfit to lead. The rest is open: deposing any leader after three cancels was not tried, since its heir might be deposed before it could draw |
| 6,000 moves | Each frame asked about every listener, and each answer read all that device's moves | The answers are kept for each view |

The wrong guess in the second row was that only the start of an exclusion needs care. A doubt or a suspicion can end too, and probably leaks the same 2 s to somebody who has just been cleared.
The mend acted only on a device that holds a deed, so that other runs stayed as they were. [It now acts on all](bugs/sound-after-a-doubt.md).

## Measured

| What | Result |
| --- | --- |
| Runs with no deputy, by `bench/same.py` | 71 of 71 the same, in 9.7 million lines, before the mends above |
| 6,000 moves over 500 kbit/s, in the simulator, one seed | 169 s. A revocation overtakes them in 1 s. The call's longest gap is 47 ms |
| `lab search --deputies`, seeds 0–59 and 1000–1799, before the mends | 1 leak, and 4 that did not settle. Those four pass now, partly because the lab gives people another address when their only introducer is revoked |
| Seeds 2000–3999, after all but the last mend | No leak and no lost deed. 3 did not settle: 2369, 3048 and 3506. In each a leader draws ticket after ticket in vain. In the first it was traced: that leader ignores deeds |
| From seed 4000, after all, stopped before 4400 | No leak so far. 4211 and 4269 did not settle, [for the same cause](bugs/leader-without-the-plan.md) |

The search reads what each device holds from the product, and judges only sound. Nobody has tried 6,000 moves with real processes, where the log's queue holds 4,096 rows.

## A move still leaves notes behind

Its text cannot follow: nobody can tell it from one that was written after the move. Its cancel could, since that is signed and only ends something. It would be an optional message to an introducer,
who passes it to its clients, and a receipt back, without which the sender's count would be untrue. That was not built. Meanwhile the alert stands, which is the safe side, and its sender is told.
