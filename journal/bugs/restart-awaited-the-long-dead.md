# One restart made a vote wait for the long dead

Area: membership. Status: fixed.

**Found by** a tester (a model), with real processes. It came with [the new rule of votes](../whose-answers-count.md), and no release had it.

**How it showed.** Two of five died. 45 s later a survivor restarted, and a new vote needed three yeses.

**Cause.** To spare a write, the record's count of recent absentees changed only with a view. So it went on calling them recent.

**Fix.** It is written when they lapse, too.

**Test.** `a_restart_makes_no_vote_wait_for_those_who_have_long_gone`.

**Cost.** One small write, 30 s after a drop.
