# A home of 0.1.0 that was upgraded on a full disk was off the air

Area: storage. Status: fixed.

**Found by** the last tester of the operator's tools. The second release has it too.

**How it showed.** She heard nobody. If her call was the one to merge, it withdrew after 15 s, and she then needed a new ticket.

**Cause.** The successor of an old record has no saved view, so she counted as a newcomer, who waits for the disk.

**Fix.** She counts as a member, as after any other move.

**Test.** `a_home_of_format_1_that_is_upgraded_on_a_full_disk_stays_on_the_air`. Only the tester's script, which needs the old program,
goes on through the merge.

**Cost.** None. In one try with only one other member, she was still not seated while her disk was full.
