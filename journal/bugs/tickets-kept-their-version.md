# Tickets kept version 5 beside wire 6

Area: storage. Status: fixed.

**Found by** a developer (a model), by reading, before the release.

**How it showed.** The changelog said that old tickets are refused. But a ticket of 0.6.0 was taken, and led to a peer that this release cannot talk to.

**Cause.** The two numbers are raised by hand, in two crates, and nothing compared them.

**Fix.** Tickets begin `muster6`. `its_version_is_that_of_the_wire` compares the two. It was written with the fix, and not seen to fail.
