# A follower of a regroup could count twice

Area: merging. Status: fixed.

**Found by** a tester (a model), by reading. Its script was not finished, so only the simulator has shown it.

**How it showed.** Three of seven regrouped. One crashed, the other two had a closing, and the third came back. The call then passed for a majority, and its bar bound the other four at the merge.

**Cause.** A rump counts each returner who has had no seat in it. A successor lists all its absent in that way, so those who had followed already counted again. So did the followers of a second regroup.

**Fix.** A rump's successor takes back the count of all whom it does not seat. No format changes.
A list of the followers would be exact, but would change the size of every regroup's first view. As it is, a newcomer who drops out of a rump before its closing keeps it a rump for one follower more.

**Test.** `a_follower_who_comes_back_after_a_recovery_counts_once` failed before.

**Not covered.** A scout counts as a follower, since its request looks the same. A bar that is voted after that is judged by the sizes of the two calls.
