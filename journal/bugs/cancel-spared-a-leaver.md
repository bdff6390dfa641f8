# A cancel spared somebody who had hung up just after a regroup

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Three regrouped, one of them hung up, and another cancelled the tickets. The leaver joined the majority with its old ticket, and after the merge heard the canceller.

**Cause.** A cancel spares whoever any held branch lists. The branch that was left is held for 15 s, and still listed the leaver.

**Fix.** Another branch's list spares nobody who has hung up in the person's own. That holds for bans and notices too.

**Test.** `a_cancel_spares_nobody_who_has_hung_up_just_after_a_regroup`.

**Cost.** None.
