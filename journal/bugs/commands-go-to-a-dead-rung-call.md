# After a crash, texts and urgent presses went to a dead rung call

**Found by** a tester (a model). The person was back on a channel, and a bare `text` gave "0 of 0".

**Cause.** A command that names no call took any rung call first, also a saved one whose other end had gone.

**Fix.** A saved rung call comes last until it has seated the device again. The first try tested for the phase `returning`, and the test still failed.

**Test.** "after a crash in a rung call", in `outages.test.js`. **Cost.** None.
