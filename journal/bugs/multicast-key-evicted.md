# The multicast key in use was pushed out

Area: secrecy. Status: fixed.

**Found by** the review of secrecy and the guards.

**Seen.** After twelve staged proposals a member could neither open nor send multicast. Following a dozen older commits
did the same to a borrowed key.

**Cause.** The list of twelve keys dropped whichever had been added first.

**Fix.** It drops the oldest that is not in use.

**Tests.** `a_run_of_proposals_does_not_push_out_the_key_in_use`, and `the_keys_of_older_views_do_not_push_out_a_borrowed_one`.

**Cost.** None.
