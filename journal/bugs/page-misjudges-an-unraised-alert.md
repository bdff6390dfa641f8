# The page dropped an unraised alert, or raised a cancelled one

Area: screens. Status: fixed.

**Found by.** A tester (a model).

**How it showed.** A reload lost an alert that the page had promised to raise. One that a full disk had not saved, and that was cancelled in the terminal, was raised again at the next restart.

**Cause.** The page kept that duty in memory, and ended it only on a save or its own Cancel.

**Fix.** It is kept in the tab's storage, and ends when the peer stops showing the alert while the line is up.

**Test.** Two in web/tests/kept.test.js.

**Cost.** Closing the tab still loses it.
