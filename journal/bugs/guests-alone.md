# A channel's guest who had regrouped stayed alone for good

Area: organisation. Status: fixed.

**Found by** the tester of the operator's tools, with real processes. The release has it too, and so did a guest's call after an upgrade from 0.1.0.

**Cause.** Guests follow where card holders lead, and card holders give way only to card holders. So a call of guests alone moved nowhere, and nobody was told.

**Fix.** A guest says that it is one in its status. A call of guests gives way to any relative for which a card holder answers, and two such calls go by the usual order.
If that relative's people are all strangers, the guests are told to get a ticket.

**Test.** `guests_who_have_regrouped_by_themselves_come_back_to_the_card_holders` in `channels`.

**Cost.** A guest's status is a byte longer. A guest on the release sets no such flag, so a call that seats one stays apart as before.
