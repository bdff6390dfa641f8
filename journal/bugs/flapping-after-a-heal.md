# A call flapped between Live and CutOff twice a second

Area: membership. Status: fixed.

**Found by** the tester of the core, with real processes.

**How it showed.** One of three had regrouped, and one had restarted. After the heal the third flapped for 15 s, and `regroup` could fail with "the call still has its majority".

**Cause.** The restarted member was the hub, and had never heard the regrouper. Each bulletin listed a blank status for it, which replaced the `Retired` that it had reported itself. So it counted as a voter until its next beat.

**Fix.** A hub's word of a status is dated from when it was last in touch with that member.

**Wrong guess.** That a resumed call's stale `CutOff` ended each merge at once. A grace for that changed nothing, since no merge was tried.

**Tests.** `a_call_that_needs_a_regroupers_vote_does_not_flap_after_the_heal` in `traps`. `an_offer_that_was_made_at_a_heal_can_be_taken` waited for the same flicker to withdraw an offer,
which it no longer does. It now also takes an offer that stands.

**Cost.** None.
