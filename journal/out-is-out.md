# One answer to whether a device is out

Area: secrecy. Status: decided.

## The problem

A device can be out in three ways: by the office's notice, by a deputy's revocation, or because its walk-in's card has ended.
The door, rings, introducers, notes, orders, the board, four screens, `init`, `doctor` and the log each composed their own answer from `Notices::revokes`, `is_at_large`, `disowns`, `has_lapsed`, `Roll::revoked` and three methods of the session.
Testers (models) showed [two leaks of sound](bugs/walk-in-outlives-its-card.md) and [seven wrong answers](bugs/revoked-only-by-the-office.md) with no fault at all. Each was a place that had left one way out.

## The design

`Reading::out(device, issuer)`, in `crates/org/src/plan/out.rs`, gives the reason or none. The other helpers are deleted. `Membership::out` and `Peer::out` only find the arguments: who has signed the card that the device has shown, and for a guest what members have told it.

| Reason | Can it end? | So it leads to |
| --- | --- | --- |
| The office's notice | No | A bar, and the erasing of the card |
| A deputy's revocation | Yes | A drop |
| A walk-in's card has ended | No, but the person signs in again with a new key | A drop |

Those consequences are all that may ask for the reason. Screens and the log mark the first two `revoked`, and the third `lapsed`.

**A wrong guess** was that one mark would do. A tester (a model) read *ALERT from revoked Wes*, with no callsign, of a volunteer whose period had only ended.

### Who is a walk-in

An assignment's pass names its own deputy and period, and says nothing of the card. A door sees only that pass.

| Option | Why |
| --- | --- |
| Put the card's deputy and period in the pass, and in the seat's line | It is the only one with no window at all. But 0.8.0 has signed and saved assignments without them, which must go on counting, and a pass already fills a first packet |
| Have the closing sign an *off* for each walk-in | That was the old design. It misses those of whom its deputy has not heard, and does nothing when a deputy is revoked |
| Withhold sound from an assigned seat until it has shown its card | Every assigned person would wait 250 ms or more longer to be on the air |
| **Give everybody the enrolments, and believe a shown card before them** | Chosen. An enrolment is about 300 bytes |

A shown card of the office overrules an enrolment. Otherwise a thief with altered code could enrol anybody's device, and that would lapse when the office revoked the thief.

**The wrong guess** was that the lab could then judge a walk-in by its card alone. Seed 12 of the deputies' search showed the window: a speaker got the closing in a heal of 400 ms, and not the enrolment, and a walk-in on a kept channel heard it.
The leak lasts until the enrolment or the card comes, which both do once that walk-in has a seat. The lab now demands silence from whoever holds the enrolment. **That window is open,** and only the first option closes it: see [the bug](bugs/lapsed-walk-in-hears-a-moment.md).

### A revocation outlasts its deputy

The office's notice about a deputy voided its revocations too, so each lost tablet that it had revoked came back in by itself.

| Option | Why |
| --- | --- |
| Heed only the revocations that came before the notice | The order of news would matter. A device with an empty disk gets the notice first, and would let the tablet in |
| Other deputies countersign unasked | With one deputy in reach there is nobody to do it, and it makes a thief's revocations last all the same |
| **It binds, until a deputy in good standing lifts it by name** | Chosen. `muster revoke --undo` signs a *reinstatement*, which names one revocation, and counts only once the office has revoked that one's signer |

An assignment lifts nothing, or a sheet that still had the name would let the tablet in with nobody asked. A second deputy's `revoke` now signs, though the device is out already, so that nobody can lift its word with the first's.

**The cost.** Those whom a thief has revoked stay out until a deputy has typed each name, or they have new cards. With altered code, a revoked deputy can go on signing revocations through any device that lacks its notice.
That costs time, where the old rule cost secrecy. A home of 0.8.0 that holds a revoked deputy's revocations heeds them again.

### Guests

Guests hold no plan. So the excluded heard them until a majority that knew had dropped it, which in a call of mostly guests was never.

| Option | Why |
| --- | --- |
| Give guests the deeds | They would learn every walk-in's name and the period's moves, and in a call by ticket they do not know whose signature counts |
| A warning, as for a notice | That is saved and never ends. A move can be undone |
| **Tips** | Chosen. A card holder sends each guest its list of the excluded whom the call lists, again whenever that changes, until it is answered |

A guest keeps its sound from those, counts them as silent, and refuses them a seat while the teller has one. A tip is about one seat, so that it cannot mute somebody who is moved back after its teller has gone. In a large call the first five card holders tell.

**The wrong guess** was that guests need refuse only the revoked. A device that had been moved off, and did not heed that, was dropped, and then let in again by a guest who took over from the leader that refused it.

**Later** a tip was made to [outlast its teller and a restart](bugs/guests-alone-let-the-excluded-in.md), and to be about a pass and not a seat.

**What stays.** A guest who has just come can be heard for up to 250 ms and a trip, before its tips.

## Measured

`tests/commands/organisation/out.rs` plays five ways of being out against the call, texts, the lost, the log, the device's own status, rings, orders, the board, `doctor` and `init`.
A call with no notice and no deed sends nothing new. A card holder now also holds each enrolment.
