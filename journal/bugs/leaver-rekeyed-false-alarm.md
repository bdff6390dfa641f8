# The checker took a leaver's new key for a seat that nobody had asked for

Area: testing. Status: fixed.

**Found by** `lab_seconds_from_both_sides` on seed 1, once a fix had changed its course.

**How it showed.** Peer 4 asked to join a call of one, was seated just as its host died, and hung up. Ten seconds later the host
came back. Peer 4 gave itself a key to record its leave, and left. The checker reported a break of `minority`, since peer 4 held
another call by then.

**Cause.** Every seat that a view gives was judged as an entry, even one that replaces the same incarnation's.

**Fix.** Such a seat is passed over if the one that it replaces was judged.

**Test.** That test.

**Cost.** None.
