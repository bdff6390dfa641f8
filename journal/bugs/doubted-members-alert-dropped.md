# A doubted member's alert reached nobody

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A newcomer had a seat and was heard, but waited for a Let in. Its `alert` exited with 0, and no member was shown it.

**Cause.** One test, *may it hear us?*, decided both what a courier gives and what it takes. A doubt is only a reason to give nothing.

**Fix.** An alert and its cancel are taken from anybody who is seated and not banned, passed on, and acknowledged. The sender is marked *doubted*. Its texts still wait for the Let in, and its count says so.

**Test.** `the_alert_of_a_doubted_member_is_shown_acknowledged_and_cancelled_and_its_text_waits` and `those_who_doubt_its_sender_pass_an_alert_on`.

**Cost.** A stranger with a cancelled ticket can sound the siren, as it could already talk. It learns who has acknowledged.
