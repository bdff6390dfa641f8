# The checker took a successor's move for a minority's

**Found by** the fault search, at seed 120005492.

**How it showed.** It reported a break of `minority`: a peer had a seat in the original, though the call that it held had no
quorum.

**Cause.** From the timeline, the peer had closed that call, was the only member of the successor, and moved by its own vote. Its
syncs took 800 ms, so it had not yet reported the successor's first view. That the checker therefore missed the successor is a
guess.

**Fix.** None yet.

**Test.** `lab_unsaved_successor`, marked.

**Cost.** None.
