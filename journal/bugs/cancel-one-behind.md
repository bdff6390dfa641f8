# Open: a cancel by a member who is one cancel behind is lost

**Found by** the second tester of the core.

**How it showed.** Ben's link drops for 0.7 s. Ana cancels, which prints a new ticket. Ben cancels 0.2 s later, with status 0.
Ana's ticket still admits.

**Cause.** By reading: his act names the last ticket of his stale view, and Ana's view closes that one, which passes for his own
cancel.

**Fix.** None yet. The command should ask again unless a step has held its own act.

**Test.** `a_cancel_by_a_member_who_is_one_cancel_behind_…`, marked.

**Cost.** None.
