# Two offices that wrote one file lost a revocation

Area: organisation. Status: fixed.

**Found by** a tester (a model). Two offices backed up to one file at once, or gave one to `revoke --out`. Both exited with 0, and the file lacked a revocation. No fault was needed.

**Cause.** The earlier fix looked whether the file's number had changed, and then renamed. Both could look before either renamed. And after two replacements the number was back, so a slow office saw no change.

**Fix.** The contents are compared, and the folder is locked from that look to the renaming. Windows, and a share whose folder locks stay on one machine, keep a race of that length.

**Test.** `offices_that_back_up_at_once_lose_no_revocation`, with sixty rounds.

**An option that lost.** A lock for the whole merge would let one stalled office hold up the rest.

**The first fix made a bug,** which the next tester found. A peer keeps its home's folder locked, so a backup into it hung. The wait now ends after 2 s: `a_backup_can_go_into_the_home_of_a_running_peer`.
An office that stalls for longer between its look and the renaming can still replace another's file.
