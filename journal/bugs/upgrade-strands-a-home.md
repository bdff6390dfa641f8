# The upgrade could strand a home

Area: storage. Status: fixed.

**Found by** the review of the operating system's edge.

**How it showed.** A home of format 1 whose last notice was torn was refused, after `format` had become 2, so
neither release ran it. One ENOSPC during the upgrade made good settings read as damaged, and took the device off
all its channels. A saved rung call came back as an ordinary one, which never hangs up.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| A torn line is that format's usual state after a crash, but was accepted only if it had been repeated | A line that is the start of a notice is dropped, with `notice_lost` |
| `format` was raised before the notices were read | A home whose notices will be refused is not converted |
| Settings without a check were damage as soon as the new program ran | They are read for as long as the home is of format 1 |
| A failed read of a setting counted as its upgrade, and `format` was not synced | Both mended |
| A successor of one is never rung | A rung call is not carried over. It ends after a minute apart in any case |

Writing `format` after the notices are converted would be worse: the old release reads a converted list as empty.

"Shorter than its length says" does not tell a torn line from a rotten one, since a flipped bit in the length
looks the same. A line whose body ends where a whole notice's would is therefore still refused. The test flips
every bit.

**Tests.** `a_torn_append_of_format_1_costs_only_its_own_notice`, `an_upgrade_that_cannot_write_loses_no_setting`,
`a_home_of_format_1_whose_notices_are_refused_is_not_converted` and
`a_rung_call_ends_with_the_upgrade_and_any_other_goes_on`.

**Cost.** A file of format 1 that rot has cut inside a notice now gives a warning, where it was refused.
