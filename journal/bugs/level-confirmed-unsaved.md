# `listen --unmute` was confirmed before it was saved

Area: storage. Status: fixed.

**Found by** a tester (a model). The power was cut just after it exited with 0, and the channel came back muted.

**Cause.** Levels were saved at the next review, and the command did not wait.

**Fix.** A change is written at once, and the command waits for the disk, as `leave` does. It takes effect in any case.

**Test.** `a_level_is_confirmed_only_once_it_is_saved`.

**Cost.** One sync. On a failing disk the command exits with 23.
