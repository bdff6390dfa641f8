# Revoking a deputy let its lost devices back in

Area: secrecy. Status: fixed.

**Found by** a tester (a model) of the first design, and left as a stated limit. Another then showed that the stated remedy failed: a second `revoke` exited with 0 and signed nothing, if it came before the notice.

**Cause.** All deeds of a revoked deputy were void.

**Fix.** [A revocation binds until a deputy in good standing lifts it](../out-is-out.md#a-revocation-outlasts-its-deputy). That entry has the cost.

**Tests.** `a_revocation_outlasts_its_deputy_until_one_in_good_standing_lifts_it`, `by_that_of_a_deputy_whom_the_office_then_revokes` and `until_a_deputy_lifts_what_a_revoked_one_has_signed`.
