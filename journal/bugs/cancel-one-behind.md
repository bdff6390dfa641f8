# A cancel by a member who was one cancel behind was lost

Area: messages. Status: fixed.

**Found by** the second tester of the core.

**How it showed.** Ben's link dropped for 0.7 s. Ana cancelled, which printed a new ticket. Ben cancelled 0.2 s later, with status
0. Ana's ticket still admitted.

**Cause.** His act named the last ticket of his stale view. Ana's view closed that one, which passed for his own cancel.

**Fix.** A person's cancel is signed again for each view until a step holds that member's own act, through a drop too. The command
waits for that view. The cancels that a merge asks for are as they were: a second one would void the vouchers.

**Test.** `traps/cancels.rs`.

**Cost.** Two who cancel at once can make two views, and the ticket that the first is given is then cancelled.
