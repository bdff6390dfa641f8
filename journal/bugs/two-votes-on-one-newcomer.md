# A newcomer who tried again could not be voted on for 10 s

Area: membership. Status: fixed.

**Found by** the tester of the core.

**How it showed.** With `--ask`, two votes about one device were open. `vote yes` could answer the dead one, and then refused to answer the
other.

**Cause.** The command took the first vote about that device, answered or not.

**Fix.** It answers all unanswered votes that ask the same about one device under one name.

**Tests.** `one_answer_is_enough_for_a_newcomer_who_has_tried_again`.

**Cost.** None. Both questions are still listed until they are answered.
