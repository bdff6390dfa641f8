# `say` exited with 0 though its only listener lost the message

Area: voice. Status: fixed.

**Found by** two testers (models), with real processes.

**How it showed.** A gateway dropped it 30 s later. Or a listener lost words, and a press came after.

**Cause.** The command ended 2 s after its last frame, and forgot what it knew at each pause.

**Fix.** A gateway names the frames that wait or are lost, and `say` waits while its status depends on that. A loss stands unless those frames go out again.

**Tests.** `a_message_fails_if_its_only_listener_is_a_gateway_that_drops_it_later` and `a_message_that_waits_at_a_gateway_is_said_once_it_is_aired`, seen to fail. The forgotten loss has only the tester's script, which passes.

**The fix caused a bug,** which CI found. A listener who was back within 0.25 s was looked at again for the part that had been repeated, and `say` exited with 12: 16 runs of 48 under load.

**Cost.** `say` lasts as long as the frequency is busy. Three tests that waited for its status 0 meanwhile now start it and go on.
