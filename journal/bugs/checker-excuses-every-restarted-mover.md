# The checker excuses every reader who restarts and moves

Area: testing. Status: open.

**Found by** [a reviewer](../judging-the-faster-heal.md#the-checkers-by-sabotage) (a model), by sabotage.

**How it shows.** With no restarted stay ever confirmed, two of five restart and all regroup. They decline a text that they are owed, and the checker is silent. So the search cannot find [such a loss](restarted-reader-declines-a-text.md), and testers did.

**Cause.** [The fix for old disks](leaver-on-an-old-disk-read-a-text.md) needs an excuse for a reader whom its branch has not confirmed. The checker gives it to any whose first seat after a restart is in another branch.

**No fix was tried.** A narrower rule must know whom the reader had heard, and at which view.

**Test.** None is marked, since the fault is not the product's. `a_restart_and_a_regroup_cost_no_text` guards the confirmed reader.
