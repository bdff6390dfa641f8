# A new card, or a handset's removal, left a roll call that nobody could end

**Found by** testers (models). The handset was a lead.

**Cause.** Only End shift thought of the roll call before it deleted the device's key.

**Fix.** A handset ends its roll call before it is removed. `init` has no running peer to do so, and refuses unless it is given `--discard-notes`.

**Tests.** `a_new_card_leaves_no_roll_call_that_nobody_can_end`, and "removing a handset ends its roll call" in web/tests/handset.test.js.

**Cost.** One more refusal of `init`.
