# A member that learnt of its own revocation froze a small call

Area: secrecy. Status: fixed.

**Found by** the fault search. It was a known issue.

**How it showed.** A revoked member of a channel got its own notice, and the call of two or three that it was in had no majority any more, or could not recover.

**Cause.** It stopped at once, with its vote and its signature. The others also discarded its answers, though their recovery needed it.

**Fix.** It hangs up, as a person would, so it keeps its vote until its leave is recorded, and warns its guests meanwhile. It waits 5 s for that if it reaches nobody, and 30 s at most.
If its own branch has refused it or moved on, it still stops at once. Its answers are heeded while a recovery needs it.

**Tests.** `it_does_so_too_if_that_member_has_its_own_notice`, which has lost its mark, and `a_member_who_takes_its_own_notice_leaves_a_call_of_two_with_its_majority`.

**Cost.** Its person is told up to 30 s later. It is silent at once.
