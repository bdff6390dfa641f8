# An alert lost its sender's name with the call

Area: messages. Status: fixed.

**Found by.** A new browser test.

**How it showed.** After an urgent press in a rung call that had ended, the card said "ALERT from #9b56e10d".

**Cause.** Names were cached by device. The transmission, which bears no name, was looked up before the alert, which does.

**Fix.** The two are cached apart.

**Test.** The first in web/tests/kept.test.js.

**Cost.** None.
