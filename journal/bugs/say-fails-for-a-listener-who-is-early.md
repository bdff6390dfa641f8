# `say` exited with 12 though its listener had heard all

Area: voice. Status: fixed.

**Found by** two of the suite's own tests, under load: `a_message_pauses_beside_a_member_who_cannot_hear_…` failed 2 of 40 runs, and `a_message_does_not_go_back_for_somebody_who_had_left_…` 2 of 36.

**Cause.** A message goes on as soon as somebody listens, which is by the newest view. Who may have missed it was judged by the view that is shown, which comes a moment later.
So the listener seemed to arrive, or to restart, after the first frame.

**Wrong guesses.** Two earlier fixes excused such a listener for the part *before* the pause. They were needed, and made the failure rarer. A trace of each look showed that the blame was for the part after it.

**Fix.** A listener's seat is read from the newest view.

**Test.** The two above. They depend on a race, and no directed one was found.
