# `org revoke` wrote to a later release's home

Area: organisation. Status: fixed.

**Found by** the tester who tried to break the fixes of the commands.

**How it showed.** It rewrote the register there, with status 0.

**Cause.** The organisation's commands never read the home's `format`.

**Fix.** They check it first.

**Test.** `the_register_in_a_later_version_s_home_is_left_as_it_is`.

**Cost.** None.
