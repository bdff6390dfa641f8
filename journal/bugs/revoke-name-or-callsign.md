# `org revoke Max` revoked the holder of the callsign MAX

Area: organisation. Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** With `Max,M7` and `Dan Hill,MAX` on the roster, it revoked Dan Hill, with status 0.

**Cause.** Callsigns were tried first, and names only if none fitted.

**Fix.** Both are searched at once, so two people are two fits, and the command refuses.

**Test.** `a_word_that_is_one_person_s_name_and_another_s_callsign_revokes_neither`.

**Cost.** Such a callsign takes a device id.
