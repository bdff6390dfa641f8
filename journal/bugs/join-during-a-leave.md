# A join during a leave left a seat that was deaf

Area: membership. Status: fixed.

**Found by** the tester of the clients and the tester of the core.

**How it showed.** `join MED` soon after `leave MED` succeeded, and talkers counted the device. But it played nothing, and 2.7 s later said
that it had left. And the `leave` never returned.

**Cause.** The peer went back into the same call, whose entry in the session still said that it was leaving. Nothing answered the command
that waited for its end.

**Fix.** Both ways back in drop that entry, and fail the `leave` with 3. The test then showed that a join by ticket was confirmed by the
seat that was about to go, so it now waits for the new one.

**Tests.** `a_join_that_overtakes_a_leave_takes_it_back`.

**Cost.** None.
