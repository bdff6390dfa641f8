# A handset's new window did not raise the alert that its old one owed

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes. It came of the fix in [older-window-took-a-handset-back.md](older-window-took-a-handset-back.md).

**How it showed.** The old window said that it would raise the alert, and never could.

**Cause.** Only the newest window acts, and the duty was kept for each window.

**Fix.** A handset keeps it for all of its browser's windows.

**Test.** `a newer window raises the alert that an older one could not`, which failed before.

**Cost.** It is raised even if the page was closed meanwhile, however long ago.
