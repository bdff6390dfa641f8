# Deputies change the plan in the field

## The problem

A tester (a model) ran a flood on 0.7.0 as its communications leader. A new division needed the office's key, and five secret cards carried to five devices.
Forty walk-ins could only be guests. Only the office could revoke a lost tablet.

## The design

**The kit.** A deputy's card file has one more paper: the office's signature that it is a deputy, the secrets of the office's channels, a secret from which that of any other name follows,
and the roster. For each device the roster has a *wrapping key*, a hash of that device's own seed. So old cards can be sent a secret, by AES key wrap.

**Deeds.** A deputy signs four kinds. Each is named by its hash, and bears the office's signature.

| Deed | Says |
| --- | --- |
| Move | This device is *off* these channels, and *on* this one in period n, in spite of these earlier moves. The secret is wrapped for the device |
| Revocation | This device is lost |
| Closing | Period n is over, but on these channels its assignments go on |
| Stand | I am a deputy. One signs this by itself when it sees a revocation of its own device |

**The plan** is the set of deeds that a device holds. It only grows, and one function reads it with the office's notices. Nothing lasting follows from a deed: no bar, and no erasing. So the order of news cannot matter.

1. A deed is void if the office has revoked its deputy. But a void closing still ends assignments, or yesterday's people would be back.
2. A revocation is void if its subject has signed a Stand. No deputy voids another's deeds.
3. The current period is the first that no closing names. An assignment of an earlier one has ended, unless every closing since has kept its channel.
4. An *off* binds until a valid *on* of that device and channel names it, in whatever period. So it wins over whatever had not seen it. A closing lifts none: the command also signs an *on* for each whom it puts back on their card's channel.
5. A device is on a channel if it is not revoked, no *off* binds, and its card or an assignment that has not ended says so.
6. A deputy signs at most 32,768 moves, 1,024 revocations and 512 closings, in all. Of more, a holder keeps the lowest hashes, or the earliest closings.

**The door.** An assignment's signature is also a *pass*, which voters check by the view alone. The step writes the deputy and the period into that seat's *line*. So each member can tell, with no word from that seat, whether a closing or a notice has ended it.

**The way out.** A device *excludes* a member who is revoked, off this channel, or whose line has ended. It sends that member nothing, at once, and refuses it at its door and, as leader, on its agenda.
It testifies that the member is silent, so a majority *drops* it. That needs no new change, and leaves no bar. The tickets that it may know are cancelled, as a revoked device's are. An honest device hangs up before all that.

**How deeds travel.** Between pairs, as optional messages: in a call to the members 1, 2, 4, 8... seats on, and both ways in each session with an introducer. A device with no deeds sends nothing.
One with news *stirs* the other until that has compared hashes and fetched what it lacks, revocations and closings first. A giver sends 100 kbit/s at most.

| Who | Holds |
| --- | --- |
| Every card holder | Revocations, closings, stands; moves of itself; moves off its channels, and those that lift one |
| Deputies, and introducers that somebody relies on | All |

So a move reaches its subject through the old channel's call. A deputy *beckons* its neighbours, with a knock, and they then consult it as an introducer. So does a door that refuses somebody for the plan's sake: one of the two lacks a deed.

**A walk-in** makes a key, and shows it with its addresses and a random secret as a code. The deputy answers there with a card that it has signed for this period: a name, the organisation's secret, and no channel. The person sees who offers it, and agrees.
The card counts wherever the office's does, until its period ends or its deputy is revoked, and is always shown with who vouched. Channels come by moves.

**Its own revocation.** On a deputy's, a device hides texts, positions and replays. On the office's it also erases its card.

## Limits

- A lost deputy's tablet gives away the roster and every channel's secret, later field channels' too. It can admit anybody until the office's notice has spread. Secrets find calls, and open no audio.
- Even then it can close periods, up to its limit, through a device that has not heard. Deputies assign again.
- When a deputy's deeds become void, whom it had shut out may knock again. Deputies are told who.
- Guests hold no deeds. The excluded hear them, and anybody else who has not heard, until they are dropped. A side with no majority of those who know drops nobody.
- An excluded leader with altered code keeps its seat, and hears nothing.
- Any card holder with altered code can read the plan.
