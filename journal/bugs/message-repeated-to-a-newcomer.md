# A message went back for a newcomer

Area: voice. Status: fixed.

**Found by.** The test of [an earlier fix](said-to-nobody.md), in 3 of 20 runs under load.

**How it showed.** Somebody who rejoined heard 1.5 s of a message from while he was out.

**Cause.** Newcomers were looked for in the last view that had been saved and reported. They listen as soon as they have the key, which can be earlier.

**Fix.** It goes by the peer's newest view. A newcomer who comes during a repeat also ends that.

**Test.** `a_message_does_not_go_back_for_a_newcomer_whose_view_is_not_saved_yet` holds up the speaker's sync. The end of a repeat has no test.

**Cost.** None.
