# One expulsion stood in two successors

Area: secrecy. Status: fixed.

**Found by** a tester (a model), who killed a peer in the first 50 ms of an upgrade: 7 of about 130 tries.

**Cause.** The log had one successor of the old call when the peer died, and the next start made another. Each carries out the expulsion that the old call left unfinished, and each got a row.

**Fix.** Such an expulsion belongs to the parent and the device, so it has a row only in the first successor that the log has.

**Test.** `an_expulsion_that_each_carries_out_is_one_row` puts the old call's record back between two starts. The same steps by hand gave two rows without the fix.

**Cost.** `muster log --call` with the second successor's id alone does not show the row.
