# A new card, or a handset's removal, left a roll call that nobody could end

**Found by** testers (models). The handset was a lead.

**Cause.** Only End shift thought of the roll call before it deleted the device's key.

**Fix.** A handset ends its roll call before it is removed. `init` has no running peer to do so, and refuses unless it is given `--discard-notes`.

**Tests.** `a_new_card_leaves_no_roll_call_that_nobody_can_end`, and "removing a handset ends its roll call" in web/tests/handset.test.js.

**Cost.** One more refusal of `init`.

**A lead.** A tester (a model) saw End shift in a dead spot leave the roll call standing at the others. Nobody can be told from there. The signed end outlasts the shift, and goes out when the device is next in that call.
`the_next_shift_hands_on_the_end_of_a_roll_call_that_nobody_was_told_of` shows that, and passed with no change.
