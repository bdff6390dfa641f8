# A clean stop forgets a revocation

Area: storage. Status: fixed.

**Found by** a tester (a model). A member announced a deputy's second revocation, and got Ctrl-C within the second. After its next start the lost device heard it.

**Cause.** Deeds from others were saved once a second, since each write read both whole files. A stop did not wait for that timer.

**Fix.** The timer is gone. A deed goes to the writer in the pass that takes it, before anybody is told of it, and a stop waits for the writer.
A list of over 4,096 items is read once in a run, and then only appended to.

**Test.** `a_stop_forgets_no_revocation_that_has_been_announced`.

**Cost.** More syncs while a sheet arrives, which the writer gathers. Damage to one copy of a long list is mended at the first write of the next run, and no longer at the next write.
