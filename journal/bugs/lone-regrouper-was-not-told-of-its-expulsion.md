# Somebody who had regrouped alone was never told that they were expelled

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes. 40 s after the heal the device was live in its call of one, in reach of all, and had said nothing.

**Cause.** Its scout was shown the view that bars it, and ended. Nobody asks for a merge, so only the refusals that a ticket mends were told. The simulator hid this at first: for 15 s the old branch is kept, and its end is an event that no screen shows.

**Fix.** The person is told `barred`, once for each relative. Their own call goes on, as on a channel: it may have other people, who have expelled nobody.

**Test.** `whoever_has_regrouped_alone_is_told_once_of_their_expulsion` failed before.
