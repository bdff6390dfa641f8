# A guest's junk displaced what was under way

Area: secrecy. Status: fixed.

**Found by** the review of endurance.

**Seen.** With 200 empty rolls a second, an expelled member kept a call of 12 from closing. Its false certificate also pushed
out a true one that had overtaken its proposal, which then had to be fetched.

**Cause.** A member gave up its own gathering before it looked at a roll or its sender, and then sent its offer to whichever
founder the roll named. There is one place for a certificate that cannot be checked yet, and the last to come took it.

**Fix.** A roll counts only if the view lists its sender and its founder. A certificate takes another's place only if its
sender `may_know_better`.

**Tests.** `an_expelled_member_cannot_keep_a_call_from_recovering_with_an_empty_roll`, and
`a_guests_false_certificate_does_not_push_out_one_that_waits_for_its_proposal`.

**Cost.** None.
