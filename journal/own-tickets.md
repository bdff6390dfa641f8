# Each member draws its own ticket

This is the third step of [the book](the-book.md). **It is not built.** Tickets still have shared secrets, so a merge can still strand a newcomer whose ticket was good.
This entry is from reading the code, and assumes [step 2](stays.md).

## The rules

- Each member draws its own ticket, and only its own step opens it. On a channel, guests give none.
- The door admits a card, a stay that the view lists, or a voucher from an open ticket. Nothing else that an entrant shows counts.
- In a merge a *guide*, whom the other's door admits, enters first, and brings the grants of the rest.

`Branch::{invite, admits, welcomes, learn}` are the reference, and the model checks them.

## Why it cannot land piece by piece

The shared secret does six jobs. Each needs its replacement in the same change.

| Job | Where | What replaces it |
| --- | --- | --- |
| Any member can invite at once | `commands.rs`: `invite`, `want_ticket`, `give_ticket`. The session prints a ticket at each new one, and the lab's people, a ring's callee and a scout all take one without waiting | An `Invite` act. The text can be given out at once, but the door must then say *wait* to a ticket that it has yet to see. Today that is refused as cancelled, for good |
| A view always has a ticket | `View::check`, `Step::ticket`, `Closing::ticket`, `Flag::NoTicket`. `Act::CancelTickets` names one against replays. The archive and `TicketBook` know a cancel by no ticket being left of the last view's | A count of cancels in the view. It is also the *round* of a member's ticket |
| A scout takes its branch along | `merging.rs`: `show_way` signs a voucher for each, with the winner's secret | The guide's `Learn` brings their lines. Until then the scout can open a ticket of its own in the winner, for one more view |
| Strangers of one call know each other | `vouching.rs`: every member keeps a voucher for every ticket, so an answer has one that the knocker knows | A line does not fit in an answer. The answer can name the stay, and a knocker that does not know it can fetch the line over the link. That is a round trip more, and **the risk of this step** |
| A laggard with no chain finds somebody who is in the call now | `fresh_voucher` | A line proves only that somebody once was. So that laggard needs a ticket, or a person's press |
| A revoked device's tickets close | `enrolment/tickets.rs` | Its own tickets close, since the view says whose each is. It may still know one that it came on, so the design cancels them all |

Two things are tied to the fourth step. The ages of cancels travel with the secret, in `TicketFact::Cancelled`, and `escorting.rs` judges by them. And `channel/hosts.rs` takes each guest's line from `channel/inviters.rs`.
With guests unable to invite, that line is one host, whom the view can name. **Building steps 3 and 4 as one may be less work** than keeping the ages alive without their carrier.

## What step 2 has shown

- **No step may need the rest of the book to be valid.** So a guide's `Learn` should turn each line that is good by its own book into a listing that the door admits, on its word as a member. Voters can check the signatures, but not the cuts.
- A voucher must name the stay, and not the device. `Purpose::Join` and `Purpose::Bring` fix the stay before the request is signed, so that costs no round trip. `Purpose::Return` with a voucher must become one of those.
- A ticket that derives from the device's key can be made from a stolen disk. No secret of a call was on disk before. The threat model must say so, or the ticket must not outlast a restart.
- Any new byte in a view rolls the dice of the lab's tests again, and [a few in a thousand then break `time`](stays.md#what-is-usual-takes-no-bytes). Allow time for those.

## An order of work

1. Count cancels in the view, and let a view have no ticket.
2. `Act::Invite`, with each open ticket's host in the view. The door waits for a ticket that is newer than its view.
3. Vouchers for stays. Members keep signed grants in `OwnBook`, and the first eight fetch them as they do hang-ups.
4. Lines in `Lesson`, and the listing that the door admits. Delete `show_way`'s vouchers.
5. Lines for strangers' answers. Delete the shared secret, and compare the time to be on the air with the parent's, also behind 500 kbit/s.
6. Convert old homes: root the stays of each saved view, and end the old tickets.
