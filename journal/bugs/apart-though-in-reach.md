# A frozen call and its successor were told that the other was out of reach

Area: merging. Status: fixed.

**Found by** a tester (a model), with real processes and `--via`.

**Cause.** Two calls that an introducer kept listing were taken to be unable to reach each other, since they would have merged. A frozen call does not merge.

**Fix.** A call or person that has been in touch or answered a knock in the last 15 s is not out of reach.

**Test.** `nor_of_a_frozen_call_and_its_successor_that_reach_each_other`, in the node's `ringing`.

**Cost.** A true outage can be told up to 15 s later. In a large call a member's turn to knock may come more seldom than that: it was not tried. The tester also saw the word in two whole calls, which was not traced.
