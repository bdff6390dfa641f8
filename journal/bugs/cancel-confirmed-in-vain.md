# `invite --cancel` printed the old ticket, and cancelled nothing

Area: secrecy. Status: fixed.

**Found by** the testers of the core and of the clients.

**How it showed.** Two of three died, and the third asked before it knew. The call closed, the command printed the successor's
ticket with status 0, and that was the old secret.

**Cause.** Any ticket ended the wait, and the request stayed behind in the closed call.

**Fix.** The peer remembers which tickets were open. It asks again in whatever call it is in, and prints none until a view has
none of them.

**Failed try.** Asking again at every look. The saved view lags the newest, so the new ticket was cancelled too.

**Test.** `tickets_that_are_cancelled_as_the_call_closes_are_cancelled_in_its_successor`.

**Cost.** None.
