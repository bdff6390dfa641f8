# The end of a shift swallowed an alert, or a request to stop

Area: messages. Status: fixed.

**Found by** a tester (a model). Out of range, End shift takes 3 s to hang up. An alert in that time was said to go to the next call, and was then deleted with the card. After a SIGTERM in that time the program started again, and ran on.

**Cause.** Both decisions were made at the tap, and not looked at again.

**Fix.** Both are made once the peer has stopped. A standing alert calls the change off, so the device starts again as the same person, with the alert on its screen. After a signal the change is made, and nothing is started.

**Tests.** "an alert that is raised as a shift ends calls that off" and "a request to stop is not forgotten as a shift ends", in `web/tests/settings.test.js`.
