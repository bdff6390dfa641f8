# `say` could exit with 12 if its listener hung up just after the message

Area: voice. Status: fixed.

**Found by** one of the suite's own tests, under load.

**How it showed.** `a_listener_may_hang_up_as_soon_as_it_has_heard_a_message` failed 12 of 60 runs under load.

**Cause.** A member stops listening before its leave is committed. A look in between took it for deaf, and so for having lost the end.

**Fix.** Whoever was missed only at the last frame is excused once it has left.

**Test.** That one, which has passed 96 of 96 since.
