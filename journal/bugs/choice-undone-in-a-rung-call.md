# A press went to another channel than the one just chosen

Area: screens. Status: fixed.

**Found by** a tester (a model).

**How it showed.** During a rung call, the channel that had had the button got a new id. The person chose another channel and talked, and the first one heard it. `talk --urgent` exited with 0, and sent nothing.

**Cause.** The desk learnt of a choice only by looking at the button afterwards. It could not tell a choice from a channel that had come back first after a restart, and undid it.

**Fix.** A choice is noted as it is made.

**Test.** "a channel that is chosen in a rung call keeps the button", in `stale.test.js`. **Cost.** None.
