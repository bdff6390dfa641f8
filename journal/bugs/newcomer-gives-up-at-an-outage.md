# A newcomer who had waited for a vote gave up at a short outage

Area: membership. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** After 35 s of waiting for the people of an `--ask` call, an outage of 3 s ended `join` with 12 or 13.

**Cause.** The 8 s and the 30 s both ran from the first knock.

**Fix.** The first runs from the last answer, and the second from when a quorum last had the request.

**Test.** `a_wait_for_the_people_uses_up_no_patience_with_an_outage`.

**Cost.** A newcomer waits longer at a call whose quorum comes and goes.
