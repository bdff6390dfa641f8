# A crash took a scout's microphone into the other call

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A merge waited for people to vote on a bar. The scout crashed, and came back in the other call, where somebody whom her own had never admitted heard her.

**Cause.** A record did not say that its branch was only being tried. Of two, a restart kept the one with more closings behind it.

**Fix.** Until the person arrives, the branch is saved as one that they have hung up. A restart goes on in the other, and gives that seat up.

**Test.** `a_scout_that_restarts_is_back_in_its_own_call`, in `stuck`, failed on every seed.

**Cost.** No new format. Whoever crashes while following a Regroup, before they have arrived, must tap it again. Records that 0.4.0 wrote during a merge are chosen between as before.
