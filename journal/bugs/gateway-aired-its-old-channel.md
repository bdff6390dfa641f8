# After a crash a gateway played its earlier channel into the radio

Area: equipment. Status: fixed.

**Found by** a trial with real processes.

**How it showed.** A gateway on MED-1 lost power, and was started with `join SAR-1` on another radio. All 5 s of a message on MED-1 went into that radio.

**Cause.** A saved call comes back once it has company. [An earlier fix](gateway-moves-to-a-saved-call.md) kept the microphone from it, but not the loudspeaker.
A recorder mixed it into the other call's file in the same way, and so did an urgent press's siren.

**Fix.** On a gateway or recorder, a saved call that the command did not ask for is not played until a command names it, and the device does not count in its *Heard by*.
Hanging up such calls was the other choice. It would cost a gateway that serves two calls its second seat at each crash, and a saved call can be the only way to the one that was asked for.

**Test.** `after_a_crash_a_gateway_or_recorder_plays_only_the_call_that_it_is_asked_for`.

**Cost.** A device that serves several calls must name each again after a restart.
