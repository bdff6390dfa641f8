# Deputies change the plan in the field

**This is a first draft, and none of it is in the product.** A reviewer (a model) broke it in eleven ways. Build it only with [the cures at the end](#what-the-review-found), which overrule the draft.

## The problem

A tester (a model) ran a flood on 0.7.0 as its communications leader. A new division needed the office's key, and five secret cards carried to five devices.
Forty walk-ins could only be guests. Only the office could revoke a lost tablet.

## Papers

| Paper | Signed by | Says |
| --- | --- | --- |
| Warrant | The office | This device has these rights: `deputy`, `orders`, `watch` |
| Assignment | A deputy | This device is on this channel in this period, in spite of these withdrawals. The channel's secret is sealed to the device |
| Enrolment | A deputy | This device has this name and callsign in this period. The organisation's secret is sealed to it |
| Withdrawal | A deputy | This device is off this channel in this period, or off all |
| Revocation | A deputy | This device is lost. It holds for ever |
| Closing | A deputy | This period is over |

The warrant is a second paper in the card's file, so the card's own format stays. A deputy's file also has the secrets of the office's channels, and one more from which
the secret of any other name follows. So two deputies who each create DIV C create one channel. The last five papers are *deeds*. Each is named by its hash, and bears its deputy's warrant.

## The plan

A device's *plan* is the set of deeds that it holds. The set only grows, and one function reads it, with the office's notices. So the order of news cannot matter.

1. A deed is void if the office has revoked its deputy. A deputy's revocation is void if its subject has a deputy's warrant. No deputy voids another's deeds.
2. Periods are numbered from 0. The current one is the highest that a valid deed names, or the next if a valid closing names it. A deed of period n + 1 waits until a closing of n is held, valid or void.
3. A device is on a channel if its card or an assignment of the current period says so, and every withdrawal of that period is named by some such assignment. So a withdrawal wins over whatever had not seen it.
4. At a closing everybody is back on the channels of their card. A walk-in is nobody again.
5. The office's name for a device goes before any deputy's. Of two enrolments of one device the lower hash stands. A walk-in's name always shows who vouched for it, and its callsign never takes a ring from a card's.
6. A deputy signs at most 16,384 deeds in a period, and 1,024 revocations and closings in all. Of more, a holder keeps those with the lowest hashes, noes first. A device is on 16 channels at most.

The function gives each device a *working card*: the channels, secrets and passes that it has now. Membership, rings and introductions go on taking a card.

## The door, and the way out

A step must be valid or not by its view alone. So the door takes an assignment with its warrant as a pass, on the two signatures, and knows no periods. That is a right to knock.

Everything that ends a right is a *no*: a withdrawal, a revocation, a closing, or the office's notice about a deputy. A no is an opinion, as a notice is today. Whoever holds one refuses that device at its door,
sends it nothing, shows nothing of it, and votes it out. A seat's pass is shown with its credential, so each member can tell whom a closing ends. A seat that has yet to show one is treated as today's unchecked seats are.

A withdrawal or a closing **leaves no bar**, or nobody could be moved back. It cancels the tickets that the device gave. A device that learns that it is off a channel hangs up, which is the usual way out.
A revocation bars, as the office's does, and that bar outlasts the deputy's own revocation until people lift it.

## How deeds travel

| What | Who holds it | Way |
| --- | --- | --- |
| Noes | Every card holder. Guests get those about their call's seats | As notices do: in calls, and through introducers |
| Assignments and enrolments | Deputies, introducers, and their subject | The session with an introducer. An introducer tells a client at once that it has something for it |

A deputy is an introducer: its LAN shows it as it shows a carrier, and members of its calls consult it. It also consults the usual introducers, and leaves everything with them.
Names and channels in a deed are sealed to the deputies and its subject. An introducer sees the deputy, the period and an alias. A withdrawal is sealed under its channel's secret.
A site fetches only its own devices' deeds, of about 250 bytes each. A deputy that lacks all 6,000 fetches 1.5 MB, a page at a time, noes first.

New messages are pairs of a kind and bytes, and an unknown kind is skipped. The pass and the removal without a bar touch votes, so they are not optional.

## A walk-in

Its device makes a key, and shows that with its addresses and a random secret as a code. The deputy scans the code, types the name, and knocks at the gate of that secret with the deeds.
The walk-in's person sees the organisation's name and the deputy's, and agrees. Only a holder of the code can offer that.

## A deputy's disk

A deputy on an old or empty disk signs in an old period, or without having seen a withdrawal. Either deed then has no effect, and the deputy is told so when it learns.
A deed is on disk before the command says that it is done. The command also says who has it, and who is still out of reach.

## Limits

- A lost deputy's tablet gives away every channel's secret, and can admit anybody, until the office's notice has spread. Secrets find calls, and open no audio.
- A withdrawn device keeps the channel's secret, and can enter through members who have not heard.
- When a deputy's deeds become void, a tablet that it had revoked may knock again. Deputies are told which.
- If the office later makes a channel with the name of a field channel that it has not been told of, the two stay apart.

## Options that lost, on paper

| Option | Why |
| --- | --- |
| The deputy issues whole cards | It would hold the device's key, and the card must be carried by hand |
| One shared deputy's key | One lost tablet ends them all, and the log cannot say who acted |
| A numbered log for each deputy | An old disk or a spare tablet signs one number twice |
| The last writer wins | It needs clocks, and a late assignment would undo a withdrawal |
| Members of a channel hand over its secret | Two who are assigned could not talk until a third came into reach |
| Everybody holds every deed | Sixty on one radio would fetch 90 MB |
| A withdrawal is an expulsion | Its bar would need a vote to lift, at each change of shift |

## What the review found

All of this is on paper. The cures have not been reviewed in their turn.

| Fault of the draft | Cure |
| --- | --- |
| **The wrong person hears for ever.** A closing ends a seat only through the pass that it shows, and a seat that shows none is heard. In a crowd credentials take four minutes | The view's line for that seat names its deputy and period |
| **A thief's deeds cannot be voided.** A lost deputy revokes 1,024 devices. Each is barred and erases its card, and the office can undo neither | A deputy's revocation shuts out and hides. Only the office's bars and erases |
| Rule 1 depends on order: whoever has yet to see B's warrant takes A's revocation of B as valid, and bars B | The same, since nothing lasting follows from a deed. Withdrawals of a deputy are void too |
| A withdrawal loses if its deputy has not heard of a closing, and its command exits with 0 | It binds until an assignment or a closing *names* it |
| A move strands. The withdrawal travels in calls, and the assignment only through an introducer. Somebody behind a relay hangs up, and then nothing reaches them | A move is one deed, which travels in the old channel's call. A standing alert moves with its person |
| A closing outruns the next period's assignments, so all who stay are voted out in mid-talk. If they are a majority, the call can freeze | A closing names what is carried over |
| Voiding runs time backwards. If the deputy who closed a period is lost, yesterday's walk-ins are back | A void closing still ends grants. A deputy's tap restores them |
| Several assignments may share out the withdrawals, but a door sees one pass | One assignment names them all |
| Every move is a no, and all hold all noes: the 90 MB of the option that lost. A cap for each period allows 4 GB | Withdrawals go only to that channel's people. One cap holds for all periods, and one signature for a batch |
| With no bar, the removed device returns through any member who has not heard, or from the list of the dropped. Its own guests stay | End its stay in the book, and let voters refuse its entry |
| The lower hash wins a name, so a typo cannot always be corrected, and a thief can rename every walk-in | A later enrolment names the one that it replaces |

Smaller points: two walk-ins can get one callsign. A card's channels must be among the 16 that stay. `enrol` must say that a warrant outlasts the roster's change.
Introducers must save deeds, or a dead deputy loses confirmed ones. And a lost deputy can work out the secret of every *later* field channel, and read later deeds.

**The wrong guess** behind most of these was that a no and the yes that goes with it may travel apart, and that a no may have effects that outlast it.
