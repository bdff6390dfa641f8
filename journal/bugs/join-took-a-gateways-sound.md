# `join --add` took a gateway's sound off its channel

Area: equipment. Status: fixed.

**Found by** the third tester of the clients.

**How it showed.** Beside `up --mic -`, the radio's sound went to the new call, or nowhere if that refused the ticket.

**Cause.** A peer that is up chooses the call that was asked for. That mutes a person, but a gateway has no mute.

**Fix.** A gateway whose sound has a call keeps it there until `talk`.

**Test.** `a_gateway_that_is_up_keeps_sending_to_its_channel_when_it_joins_a_call`.

**Cost.** None.

**What that broke,** as the tester who tried to break it found. A ticket that nobody answered held the sound too. Only a seat or a channel does now,
and a call that does not get the sound says so by `microphone` (`a_ticket_that_nobody_answers_…`).
