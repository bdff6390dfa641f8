# Stopping one `talk` ended another

Area: screens. Status: fixed.

**Found by** a tester (a model). The other had `--no-timeout`, and exited with 0.

**Cause.** Any stopped command closed its call's microphone.

**Fix.** It closes when all have been stopped. The limit of three minutes is still that of the latest command.

**Test.** "a talk goes on when a second one is stopped", in `outages.test.js`. **Cost.** None.
