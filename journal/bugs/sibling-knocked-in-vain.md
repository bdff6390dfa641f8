# A frozen successor never found the sibling that knocked at it

Area: merging. Status: fixed.

**Found by** the fault search: seed 1000002014569.

**How it showed.** A member sat in a frozen call for good, and was offered nothing, though the others had regrouped within reach and knocked at it three times a second.

**Cause.** They had changed address, and so were only neighbours. A peer with no seat asks its neighbours at its own gate, and returned their knocks there too. A sibling does not answer at that gate.

**Fix.** Where another branch has knocked from or answered, a successor knocks at the gate that all share.

**Test.** `a_frozen_successor_is_offered_a_sibling_that_knocks_from_a_new_address` in `stuck` was seen to fail on every seed.

**Wrong guess.** That an abandoned trial on the other device swallowed the knocks. The sizes of the packets showed which gate they were for.

**Cost.** None: the number of knocks is the same.
