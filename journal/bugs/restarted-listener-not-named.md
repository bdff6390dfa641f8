# A listener who restarted at once was not named

Area: screens. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A listener was killed in a message, and was back in 0.5 s. The speaker got no `not_heard`.

**Cause.** The absence was too short to be noticed, and the new life answers no recap from before its seat.

**Fix.** The speaker names whoever turns up in another life during its talk, or within 1.5 s. That takes no packet.
The first fix compared only seats, and failed in a call of two: there the restart closes the call, and everybody's seat is new. A life that knocks at the old call counts too.

**Test.** `a_listener_who_restarts_at_once_in_a_message_is_named`.

**Cost.** Somebody who restarts just after hearing all of it is named too.
