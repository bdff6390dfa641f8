# A new ticket did nothing for a seated guest, until a restart made any ticket do

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes. A developer (a model) found the second half while writing its test.

**How it showed.** A guest whom a bar covered was given a new ticket by a member in good standing. `join` exited with 0, and the guest stayed shut out.
And if that ticket had been cancelled, a restart cleared the guest all the same.

**Cause.** Any ticket that a guest was given replaced its line. Members ask for a line once for each seat, and a guest who has a seat, or returns to one, shows no ticket at the door.

**Fix.** Such a ticket counts only if the guest's view has it open, and then the guest tells each member (`channel/inviters.rs`).

**Test.** `a_covered_guest_is_cleared_where_it_sits_by_an_open_ticket_and_not_by_a_cancelled_one`, which was seen to fail at the cancelled ticket.

**Cost.** One message to each member. [A later fix](guests-ticket-weighed-at-the-wrong-time.md) covers a guest who starts with the ticket, or whose list is out of date.
