# A channel heard what was meant for a caller

Area: organisation. Status: fixed.

**Found by** the tester of the clients.

**How it showed.** Ana answered a ring with her microphone open on a channel, and the caller's device stalled. For 4.5 s the
screen said "Nobody hears you yet", and the channel heard her.

**Cause.** The microphone moved only once both were in the new call.

**Fix.** It closes when the ring starts to connect.

**Test.** `answering_a_ring_closes_a_microphone_that_is_open_on_another_call`.

**Cost.** If the ring then fails, she must open it again.
