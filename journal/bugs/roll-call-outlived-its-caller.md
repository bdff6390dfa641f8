# A new card, or a handset's removal, left a roll call that nobody could end

Area: messages. Status: fixed.

**Found by** testers (models). The handset was a lead.

**Cause.** Only End shift thought of the roll call before it deleted the device's key.

**Fix.** A handset ends its roll call before it is removed. `init` has no running peer to do so, and refuses unless it is given `--discard-notes`.

**Tests.** `a_new_card_leaves_no_roll_call_that_nobody_can_end`, and "removing a handset ends its roll call" in web/tests/handset.test.js.

**Cost.** One more refusal of `init`.

**In a dead spot.** Two testers (models) saw End shift there leave the roll call standing at the others, unsaid. Nobody can be told from there, so the page now says that it stands, and asks again, as `init` refuses.
`end_shift_asks_before_it_leaves_a_roll_call_that_nobody_can_be_told_is_over` shows both sides. It was not run without the fix.
The signed end outlasts the shift, and goes out when the device is next in that call. `the_next_shift_hands_on_the_end_of_a_roll_call_that_nobody_was_told_of` shows that, and passed with no change.

**Not done.** The page does not ask if a companion is in touch, who hands the end on, or if the roll call is of a call that has been left.
