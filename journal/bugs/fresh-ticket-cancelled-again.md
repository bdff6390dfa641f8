# A ticket from after a revocation was cancelled too

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes. It came with `6b13781e`. That a revoked leader drew the next secret was found by reading.

**How it showed.** In a call of mostly guests, each card holder who joined later cancelled the new ticket. `invite` straight after `notice` printed one that was about to be cancelled.

**Cause.** Each device cancelled once for each revoked device, whatever was open. So it also never cancelled a second time, though that device had drawn the new secret, or sat in a later call of the channel.

**Fix.** The fact is now about a ticket: it is kept from a device if its drawer knew of the revocation. That travels with the secret and is saved (`enrolment/tickets.rs`).
Any other open ticket is cancelled, after asking a member, and `invite` waits for that. A revoked device ranks last for the lead.

**Tests.** `a_ticket_from_after_the_revocation_stays_open` and `a_revoked_device_leads_no_longer_since_it_would_draw_the_next_ticket`.

**Cost.** A round trip before the cancel. One more cancel after the upgrade, or if the drawer did not know. A frozen call still gives out the old ticket, since it may need it to get its members back.

**What a second tester found.** Each has a test at the end of the same file.

- With this fix, every blackout cancelled the tickets while the device was listed. A successor's ticket was drawn before the call had been given the notices, and the others did not wait to ask about it.
- Two blackouts within seconds forgot who had left, and so kept its ticket open. A record that a restart finds superseded now leaves its names too.
- A guest who regrouped alone barred the revoked device, and then stayed apart until the others had voted. The bar of a revoked device now holds up no move, since a warning shuts it out anyway.
