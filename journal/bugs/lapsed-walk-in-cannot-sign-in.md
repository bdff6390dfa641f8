# A walk-in whose card had ended could not sign in again

Area: organisation. Status: fixed.

**Found by** a tester (a model), with real processes. Their alert stood at the closing, and they cancelled it. Each `muster walk-in` then refused the new card, since nobody else had that cancel.

**Cause.** A card that has ended can send nothing, and only the page could accept a loss.

**Fix.** The command says what would be lost, and asks again. With `--yes` it says so and goes on.

**Test.** `a_walk_in_signs_in_again_though_the_cancel_of_their_alert_can_never_leave`. **Cost.** The alert stands for the others until one of them clears it, as its sender is told.
