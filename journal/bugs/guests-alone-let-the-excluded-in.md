# Guests who were left alone let the excluded back in

Area: secrecy. Status: partly fixed.

**Found by** the model that wrote [what card holders tell their guests](excluded-hears-the-guests.md), by reading. The simulator showed it.

**How it showed.** A deputy takes a device off a channel, and it is dropped. It does not heed that. The last card holder hangs up. The device gets a seat among the guests.

**Cause.** Guests do not get the plan. What they were told of it was not saved, and kept a device from a new seat only while its teller had one. That was on purpose: a move can be undone, and [only the teller corrected a tip](guest-keeps-a-withdrawn-tip.md).

**Fix.** Any card holder can now correct one, so none needs to lapse. A tip is saved, goes with its guest through recoveries, regroups and merges, and outlasts its teller.
A guest who keeps such tips asks each member once for its list, and the first believed list of that organisation replaces them, even if it is empty. A tip about a move names the assignment that the device came by, and not its seat, so a new assignment gets past it with no card holder there.

| Option | Why not |
| --- | --- |
| Every card holder tells every guest, even of nobody | Messages in each call that has guests and any notice, for a rare case |
| Seat the device, and withhold sound until a guest lets it in | It would hold the key and a vote, and out is out at the door too |
| Guests pass tips to later guests | A guest cannot tell whose list is a card holder's, so stale ones would go round for ever |

**Tests.** `guests_who_are_left_alone_keep_the_excluded_out` plays a move and a revocation, each with no restart, restarts in turn, and a blackout. `guests_who_were_left_alone_take_the_next_card_holder_s_word` guards the way out.

**Cost.** Somebody whom a closing has put back on their card's channel is refused by guests who are alone there, until another card holder comes or a deputy assigns them.
A guest who came after the last card holder went [knows nothing](late-guest-lets-the-excluded-in.md), and a card holder who holds a plan without that change lifts the tip. A record gains about 110 bytes for each tip.

A tester then found that [a new assignment mostly did not get past](guests-refuse-a-new-assignment.md), and that [an old one could](second-assignment-gets-past-guests.md).
