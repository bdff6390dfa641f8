# The upgrade judged guests anew, and wrongly both ways

Area: storage. Status: fixed.

**Found by** a tester (a model), with real processes. It came with [an earlier fix](guests-line-was-lost.md), and was never released.

**How it showed.** After the upgrade from 0.6.0, a guest whose host had since been expelled was shown as on the air, but got no text, and its alert reached nobody. So could one whose host had hung up.
And a guest's guest whom 0.6.0 had shut out heard the bar's holder, if its own host had gone.

**Cause.** A home of format 7 has only each guest's next host. Members took that for a line that had broken off, and put their new verdict in the place of the saved one.

**Fix.** A saved verdict stands until the guest has another ticket. A guest whose host has gone gives that host as its whole line, and says so if its own call has expelled them.

**Tests.** Two in `tests/commands/saved_homes.rs`, on `tests/saved/7-guests`, which 0.6.0 wrote. Each was seen to fail without its half of the fix. The tester's scripts cover the hosts who had hung up.

**Cost.** A guest from before the upgrade is judged no better than 0.6.0 judged it: a bar's holder who meets it for the first time can take it for innocent, if its host has gone.
