# A guest kept a tip that had been withdrawn

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes, on the day that [tips](../out-is-out.md#guests) were added.

**How it showed.** A revocation was undone while a guest was out of range, or a card holder was restarting. The device came back, and got no sound from that guest for good.

**Cause.** A tip held while its teller had any seat. But a teller corrects only what it remembers telling, and forgot that at its own restart, or the guest's drop.

**Fix.** A tip outlasts its subject's seat only while teller and guest both keep the seats that they had. With a new seat for either, the teller tells again what still holds.

**Test.** `a_guest_who_was_away_when_a_tip_was_withdrawn_does_not_keep_it`.

**Cost.** For up to 250 ms after either's return, the guest's door does not refuse the excluded.
