# `doctor` passed a peer that reached nobody, or that hung

Area: networks. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Behind a firewall, a restarted peer got "2 of 2" and status 0. For a stopped one it said "A peer would listen".

**Cause.** With no view there were no paths, and so no check of the members. A silent peer was taken for none.

**Fix.** A saved call that the peer has not got back into fails the check of the members. A silent peer fails the command.

**Test.** `the_doctor_fails_a_peer_that_reaches_nobody_or_that_hangs`.

**Cost.** None.
