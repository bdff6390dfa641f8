# A ticket for a frozen successor left its holder with no call to act on

Area: merging. Status: fixed.

**Found by** the tester who tried to break the fixes of merging.

**How it showed.** Somebody was off while the call closed. Its successor froze, and she joined with its ticket. She was never told
or offered anything, and `regroup` said that she was in no call. That was worse than the last release.

**Cause.** Her saved call learnt of its closing, and made the call that she had asked for its trial, which is hidden. The program
showed only that one.

**Fix.** The saved call is shown in its place.

**Test.** `a_ticket_for_the_frozen_successor_of_a_saved_call_is_told_and_can_regroup`. Its first form waited for an offer, which does not come if the saved
call is slower than the ticket. Its second asked only for the refusal, and passed without the fix.

**Cost.** `Peer::trying` is new. Until the move, events name the saved call.
