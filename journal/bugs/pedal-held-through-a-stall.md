# An alert button that was held during a stall raised nothing

Area: equipment. Status: fixed.

**Found by** a tester (a model), with a stand-in for the pedal.

**Cause.** The hold was timed from when its events were read. After a stall both are read at once, which looks like a bump.

**Fix.** A hold that has ended is judged by the system's own times for its events.

**Test.** The end of "a pedal talks while it is held", in `settings.test.js`. The change for Windows has not been built or run. **Cost.** None.
