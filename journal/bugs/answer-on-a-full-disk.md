# Whoever answered a ring on a full disk was told that they had missed it

Area: organisation. Status: fixed.

**Found by** a tester (a model). The caller was told to try again.

**Cause.** The callee starts the call, and gives no ticket until its first view is saved. The ring ran out, and any such end was called a loss of contact.

**Fix.** The ring ends as soon as the write fails, and both ends are told of the disk. It still does not connect. That person can ring back, since the other device then starts the call.

**Test.** `an_answer_on_a_full_disk_fails_with_its_cause_at_both_ends`. **Cost.** `answer` gives 23 there, where it gave 12.
