# Another organisation's channel passed for the card's own

Area: organisation. Status: fixed.

**Found by** the third tester of the clients.

**How it showed.** A guest in another organisation's MED found that her own MED tile talked there. Hanging up there kept her off
her own for good.

**Cause.** A call's status gave the channel's bare name.

**Fix.** It gives none for another organisation than the card's. Only a channel on the card is stayed out of.

**Test.** `another_organisation_s_channel_of_the_same_name_is_not_the_card_s`.

**Cost.** `CallStatus::channel` is `None` for such a call.
