# After a crash a gateway sent into a call that it had only listened to

Area: equipment. Status: fixed.

**Found by** the second tester of the clients.

**How it showed.** A gateway in two calls was killed and started with a bare `join`. In 5 tries of 10 the other call heard the
radio, and nobody was told.

**Cause.** The choice of call is not saved, and the first by id was taken. [The earlier fix](gateway-moves-to-a-saved-call.md)
covered only commands that name a call.

**Fix.** A gateway that goes back into several calls sends to none, and says *Muted* for each.

**Test.** `a_gateway_that_goes_back_into_two_calls_…`.

**Cost.** Such a gateway needs a `muster talk`, or its ticket or channel on the command line, after a restart.
