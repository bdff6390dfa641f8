# The log misreported two kinds of expulsion

Area: log. Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** Dan was voted out of "ann's call" on two days, and the second vote was put down to the devices. And somebody
who had left before the log began was expelled with no name.

**Cause.** The first came with [the fix of `approved_by`](approved-unasked.md), which took calls of one name for relatives. The
second: names were read from the seats alone.

**Fix.** Calls are related if they share an ancestor, as all of a channel's do. Names are read from the list of the absent too.

**Test.** `an_expulsion_from_an_unrelated_call_of_the_same_name_…` and `the_log_names_somebody_who_left_before_it_began_…`.

**Cost.** None.
